// Formats numbers and builds elements. Text is never parsed as markup.

const MAX_ENTRY_COUNT = 200;

const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatCompact = (number) => compactFormat.format(number);

export const formatInteger = (number) => number.toLocaleString("en");

export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatDuration = (ms) => (ms < 1000 ? `${formatCompact(ms)} ms` : `${formatCompact(ms / 1000)} s`);

export const formatName = (name) => name.replaceAll("_", " ");

export const formatKind = (kind) => (kind === "multi_partition" ? "multi partition (checkout)" : formatName(kind));

const escapeCharacter = (character) => `\\x${character.charCodeAt(0).toString(16).padStart(2, "0")}`;

export const formatRowName = (row) =>
  [row.table, row.key, row.sort_key].filter(Boolean).join(" / ").replace(/\p{Cc}/gu, escapeCharacter);

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${Number((byteCount / 1024 ** exponent).toPrecision(3))} ${unit}`;
}

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Makes the children of `parent` equal to `children`. It reuses nodes, which keeps the focus, a click and selected text. */
export function updateChildren(parent, ...children) {
  const nodes = [...createElement("div", {}, ...children).childNodes];
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(node);
    } else if (current.nodeName !== node.nodeName) {
      current.replaceWith(node);
    } else if (node instanceof Text) {
      if (current.data !== node.data) current.data = node.data;
    } else {
      for (const { name, value } of node.attributes) {
        // The content security policy forbids setting the attribute.
        if (name === "style") current.style.cssText = value;
        else current.setAttribute(name, value);
      }
      updateChildren(current, ...node.childNodes);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export const createCell = (content) => createElement("td", {}, content);

/** Creates a table row whose first cell takes the remaining width. */
export function createRow(name, ...values) {
  return createElement("tr", {}, createElement("td", { className: "wide" }, name), ...values.map(createCell));
}

/** Adds `entries` of `{severity, text}` to the top of the list `id`, with the current time. */
export function prependEntries(id, entries) {
  const list = getElement(id);
  for (const { severity, text } of entries) {
    const time = createElement("time", {}, new Date().toLocaleTimeString("en-GB"));
    list.prepend(createElement("li", { className: severity }, time, text));
  }
  while (list.children.length > MAX_ENTRY_COUNT) list.lastChild.remove();
}
