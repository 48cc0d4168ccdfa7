// Polls the API and renders the page.

import { HEAT_GRADIENT, HISTORY_MS, drawChart, drawHeatMap, findCellIndex, getHeatColor } from "./charts.js";
import { findEvents } from "./events.js";
import {
  createCell, createElement, createRow, formatBytes, formatCompact, formatCount, formatDuration, formatInteger,
  formatKind, formatName, formatRowName, getElement, prependEntries, updateChildren,
} from "./format.js";
import { renderTransactions } from "./transactions.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
/** The page is marked as outdated once a request has been unanswered for this long. */
const STALE_DELAY_MS = 1000;
/** The same without a planner, when a status takes up to 3 s longer. Probes then detect a frozen server. */
const NO_PLANNER_STALE_DELAY_MS = 4000;
const PROBE_INTERVAL_MS = 500;
const MAX_MIGRATION_COUNT = 10;
const MAX_LINKED_SERVER_COUNT = 5;
/** Above this number, a server's tile shows only its id. */
const MAX_DETAILED_SERVER_COUNT = 24;
/** The page counts as suspended if its timers have not run for this long. */
const SUSPENSION_DELAY_MS = 2 * POLL_INTERVAL_MS;
/** The headline shows the first of these kinds that occurred within `HISTORY_MS`. */
const HEADLINE_KINDS = ["multi_partition", "write", "read"];
const ACCESS_ERROR_STATUSES = [401, 403];
const ROLE_DESCRIPTIONS = {
  standby: "standby: refuses transactions until its promotion",
  fenced: "fenced for a switchover: refuses transactions",
};

const emptyMain = document.querySelector("main").cloneNode(true);
const lastTimesByKind = new Map();
const samples = { throughput: [], latency: [] };
const knownRowCounts = new Map();
const selection = { partitionIndex: null, serverId: null };
let latestStatus = null;
let latestStatusTime = null;
/** The median of the last probes, or NaN if they have failed. */
let probeMedianMs = NaN;
let lastActiveTime = Date.now();

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, Math.ceil(durationMs) + 1));
const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);
const countState = (items, state) => items.filter((item) => item.state === state).length;

/** Removes everything that was read with the current token. */
function clearPage() {
  updateChildren(document.querySelector("main"), ...emptyMain.cloneNode(true).childNodes);
  drawHeatMap(getElement("partition-map"), []);
  ["role", "balancing", "other-servers"].forEach((id) => (getElement(id).hidden = true));
  [knownRowCounts, lastTimesByKind].forEach((map) => map.clear());
  Object.keys(samples).forEach((name) => (samples[name] = []));
  [latestStatus, probeMedianMs] = [null, NaN];
  renderCharts();
}

async function fetchWithToken(path) {
  const token = sessionStorage.getItem("token");
  // `fetch` rejects such a header without a request, so no status 401 would show the form.
  if (token && /[^ -~]/.test(token)) {
    getElement("login").hidden = false;
    throw new Error("the token has a character outside printable ASCII, such as a curly quote");
  }
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  getElement("login").hidden = !ACCESS_ERROR_STATUSES.includes(response.status);
  if (!response.ok) throw Object.assign(new Error((await response.json()).error.message), { status: response.status });
  return response;
}

/** Opens a link in a new tab. The browser itself would send no token. */
async function openProtectedLink(event) {
  event.preventDefault();
  const tab = window.open();
  const text = await fetchWithToken(event.target.href).then((response) => response.text(), (error) => error.message);
  tab.location = URL.createObjectURL(new Blob([text], { type: "text/plain;charset=utf-8" }));
}

/** Interrupts the lines of the charts if the page was suspended since the previous call. */
function detectSuspension() {
  if (Date.now() - lastActiveTime > SUSPENSION_DELAY_MS) {
    Object.values(samples).forEach((series) => series.push({ time: lastActiveTime, values: [] }));
  }
  lastActiveTime = Date.now();
}

function addSample(name, values) {
  detectSuspension();
  samples[name].push({ time: Date.now(), values });
}

function renderCharts() {
  detectSuspension();
  for (const name of Object.keys(samples)) {
    samples[name] = samples[name].filter(({ time }) => time >= Date.now() - HISTORY_MS);
    drawChart(getElement(`${name}-chart`), samples[name]);
  }
}

function renderHealth(severity, text) {
  Object.assign(getElement("health"), { className: `badge ${severity}`, textContent: text });
}

function renderProblems({ problems: allProblems, passive_role, standby_lag_seconds, servers }) {
  // A passive cluster answers every transaction with `unavailable`. An unavailable partition is a separate problem.
  const problems = allProblems.filter(({ summary }) => !(passive_role && summary.endsWith("fail with unavailable")));
  getElement("role").hidden = !passive_role;
  const lag = standby_lag_seconds === null ? "" : ` · lag ${formatDuration(1000 * standby_lag_seconds)}`;
  updateChildren(getElement("role"), passive_role ? ROLE_DESCRIPTIONS[passive_role] + lag : "");
  const createItem = ({ severity, summary, advice }) =>
    createElement("li", { className: severity }, createElement("strong", {}, summary), createElement("span", {}, advice));
  updateChildren(getElement("problems"), ...problems.map(createItem));
  getElement("problems").hidden = problems.length === 0;
  const downCount = countState(servers, "down");
  if (problems.length > 0) renderHealth(problems[0].severity, problems[0].summary);
  else if (downCount > 0) renderHealth("warning", `${formatCount(downCount, "server")} down; all partitions have three copies`);
  else renderHealth(passive_role ? "" : "healthy", passive_role ? "no faults" : "healthy");
}

/** An unavailable partition keeps its rows, although the status may not know their number. */
function describeRowCount(partitions) {
  for (const { id, state, row_count } of partitions) {
    if (state !== "unavailable" || row_count > 0) knownRowCounts.set(id, row_count);
  }
  if (knownRowCounts.size === 0) return "unknown";
  const rowCount = formatCompact([...knownRowCounts.values()].reduce((total, count) => total + count));
  return knownRowCounts.size < partitions.length ? `≥ ${rowCount}` : rowCount;
}

function selectHeadlineKind(latencies) {
  latencies.forEach(({ kind }) => lastTimesByKind.set(kind, Date.now()));
  return HEADLINE_KINDS.find((kind) => lastTimesByKind.get(kind) >= Date.now() - HISTORY_MS);
}

function renderSummary({ servers, partitions, transactions, committed_per_s: throughput }) {
  const [slowest] = transactions.latencies.toSorted((first, second) => second.p50_ms - first.p50_ms);
  const headlineKind = selectHeadlineKind(transactions.latencies);
  const headline = transactions.latencies.find(({ kind }) => kind === headlineKind);
  addSample("throughput", [throughput]);
  addSample("latency", [slowest?.p50_ms ?? NaN, slowest?.p99_ms ?? NaN, probeMedianMs]);
  const unavailablePercent = (100 * countState(partitions, "unavailable")) / partitions.length;
  const figures = {
    "uncounted-failures": unavailablePercent
      ? `Not counted: requests that fail in their clients. All that involve the unavailable ${formatCompact(unavailablePercent)}% of the partitions fail.`
      : "",
    throughput: `${formatCompact(throughput)} tx/s`,
    "latency-title": headlineKind ? `Median ${formatKind(headlineKind)}` : "Latency",
    latency: headline ? formatDuration(headline.p50_ms) : "–",
    "server-count": `${servers.length - countState(servers, "down")} / ${servers.length}`,
    "partition-count": `${countState(partitions, "healthy")} / ${partitions.length}`,
    "row-count-title": countState(partitions, "unavailable") ? "Rows, as last known" : "Rows",
    "row-count": describeRowCount(partitions),
    memory: formatBytes(sumField(servers, "resident_bytes")),
  };
  Object.entries(figures).forEach(([id, text]) => updateChildren(getElement(id), text));
}

/** Returns the tag and the text of each line that describes `server`. */
function describeServer(server) {
  const load = server.is_out_of_memory ? "full" : `${Math.round(100 * server.busy_fraction)}% busy`;
  return [
    ["span", `Server ${server.id} · ${server.zone}`],
    ["strong", server.state === "up" ? load : server.state],
    ["small", `${formatCompact(server.committed_per_s)} tx/s · ${formatBytes(server.resident_bytes)}`],
    ["small", server.is_demoted ? "demoted as slow" : `primary of ${server.primary_count} / ${server.replica_count}`],
  ];
}

function createServerTile(server, isDense) {
  const children = isDense ? [server.id] : describeServer(server).map(([tag, text]) => createElement(tag, {}, text));
  // `updateChildren` reuses a tile for another server, and copies only its attributes.
  const tile = createElement("button", { className: `server ${server.state}`, value: server.id }, ...children);
  tile.classList.toggle("demoted", server.is_demoted);
  tile.classList.toggle("bright", server.busy_fraction > 0.55);
  tile.style.background = getHeatColor(server.busy_fraction);
  return tile;
}

function renderServers({ servers }) {
  const isDense = servers.length > MAX_DETAILED_SERVER_COUNT;
  getElement("servers").classList.toggle("dense", isDense);
  updateChildren(getElement("servers"), ...servers.map((server) => createServerTile(server, isDense)));
}

function renderPartitions({ partitions, migrations }) {
  const peakRate = partitions.reduce((peak, partition) => Math.max(peak, partition.requests_per_s), 100);
  const movingIds = new Set(migrations.map((migration) => migration.partition));
  const cells = partitions.map(({ id, state, requests_per_s }) => ({
    // The cube root keeps ordinary partitions distinguishable beside a hot spot.
    heat: Math.cbrt(requests_per_s / peakRate),
    marker: state !== "unavailable" && movingIds.has(id) ? "moving" : state !== "healthy" && state,
  }));
  drawHeatMap(getElement("partition-map"), cells);
  updateChildren(getElement("partition-peak"), `${formatCompact(peakRate)}/s`);
}

function describePartition({ id, primary, replicas, requests_per_s, row_count, reason }) {
  if (replicas.length === 0) return `Partition ${id}: ${reason}`;
  const load = `${formatCompact(requests_per_s)} requests/s · ${formatCount(row_count, "row")}`;
  return `Partition ${id}: ${reason ?? "healthy"} · primary ${primary ?? "none"} of [${replicas.join(", ")}] · ${load}`;
}

/** Applies `change` to the selection, and shows the latest details of what is selected. */
function updateSelection(change) {
  const { partitionIndex, serverId } = Object.assign(selection, change);
  const partition = latestStatus?.partitions[partitionIndex];
  updateChildren(getElement("partition-detail"), partition ? describePartition(partition) : "");
  const server = latestStatus?.servers.find(({ id }) => id === serverId);
  const lines = server ? [...describeServer(server).map(([, text]) => text), server.address] : [];
  updateChildren(getElement("server-detail"), lines.join(" · "));
}

function createHotRow({ row, partition, requests_per_s }, partitions) {
  return createRow(formatRowName(row), partition, partitions[partition].primary ?? "none", formatInteger(requests_per_s));
}

function createMigrationRow({ partition, from, to, reason, phase, copied_bytes, total_bytes }) {
  const value = phase === "copying" ? copied_bytes / Math.max(total_bytes, 1) : Number(phase !== "starting");
  const bar = createElement("progress", { value });
  const progressCell = createElement("td", { className: "wide" }, formatName(phase), bar);
  return createElement("tr", {}, ...[partition, `${from} → ${to}`, reason].map(createCell), progressCell);
}

function renderStatus(status) {
  // Only an available partition reports the role, and only such a one can change it.
  if (countState(status.partitions, "unavailable") === status.partitions.length) status.passive_role ??= latestStatus?.passive_role ?? null;
  renderProblems(status);
  renderSummary(status);
  renderServers(status);
  renderPartitions(status);
  renderTransactions(status.transactions);
  updateChildren(getElement("hot-rows"), ...status.hot_rows.map((row) => createHotRow(row, status.partitions)));
  updateChildren(getElement("migrations"), ...status.migrations.slice(0, MAX_MIGRATION_COUNT).map(createMigrationRow));
  prependEntries("events", findEvents(latestStatus ?? status, status));
  // Only the planner reports this setting, and only the planner can change it.
  if (status.planner !== null) getElement("balancing").hidden = !status.is_balancing_paused;
  [latestStatus, latestStatusTime] = [status, new Date()];
  updateSelection({});
}

/** Links to the dashboards of the other servers that ran at the last status. */
function renderOtherServers() {
  const servers = (latestStatus?.servers ?? []).filter(({ state, http_address }) => state !== "down" && http_address !== location.host);
  const createLink = ({ http_address }) => createElement("a", { href: `${location.protocol}//${http_address}/` }, http_address);
  updateChildren(getElement("other-servers"), "Other servers: ", ...servers.slice(0, MAX_LINKED_SERVER_COUNT).map(createLink));
  getElement("other-servers").hidden = servers.length === 0;
}

function markStale(severity, text) {
  renderOtherServers();
  document.querySelector("main").classList.add("stale");
  // A sample without values interrupts the lines.
  Object.keys(samples).forEach((name) => addSample(name, []));
  renderHealth(severity, latestStatus ? `${text}; the figures are from ${latestStatusTime.toLocaleTimeString("en-GB")}` : text);
}

function markOutdated() {
  markStale("warning", "outdated: waiting for the server");
}

async function probeServer() {
  const status = latestStatus;
  if (status?.planner !== null) return;
  try {
    await (await fetch("healthz", { cache: "no-store", signal: AbortSignal.timeout(STALE_DELAY_MS) })).text();
  } catch (error) {
    if (error.name === "TimeoutError" && latestStatus === status) markOutdated();
  }
}

async function refreshStatus() {
  const staleDelayMs = latestStatus?.planner === null ? NO_PLANNER_STALE_DELAY_MS : STALE_DELAY_MS;
  const staleTimer = setTimeout(markOutdated, staleDelayMs);
  const token = sessionStorage.getItem("token");
  getElement("sign-out").hidden = !token;
  try {
    const status = await (await fetchWithToken("v1/cluster")).json();
    if (token === sessionStorage.getItem("token")) renderStatus(status);
    document.querySelector("main").classList.remove("stale");
    ["error", "other-servers"].forEach((id) => (getElement(id).hidden = true));
  } catch (error) {
    const needsToken = ACCESS_ERROR_STATUSES.includes(error.status);
    if (needsToken) clearPage();
    Object.assign(getElement("error"), { hidden: needsToken && !token, textContent: `The status cannot be read: ${error.message}` });
    markStale(needsToken ? "" : "critical", needsToken ? "sign in to see the cluster" : "disconnected");
  }
  clearTimeout(staleTimer);
  renderCharts();
}

/** The servers' own latencies omit the time that a request waits in the socket of a stalled one. */
async function refreshProbeLatency() {
  // A passive cluster would refuse the probes, and count them as failed requests.
  const isServing = () => latestStatus !== null && !latestStatus.passive_role;
  const result = isServing() ? await fetchWithToken("v1/latency").then((response) => response.json()).catch(() => null) : null;
  const latency = isServing() ? result : null;
  probeMedianMs = latency?.median_ms ?? NaN;
  const describeLatency = ({ median_ms, max_ms, failed_count, probe_count }) =>
    `Reads as a client sees them: median ${formatDuration(median_ms)}, slowest ${formatDuration(max_ms)}, ${failed_count} of ${probe_count} failed`;
  updateChildren(getElement("probe-latency"), latency ? describeLatency(latency) : "");
}

async function pollForever(refresh) {
  for (const start = performance.now(); ; ) {
    await refresh();
    await sleep(POLL_INTERVAL_MS - ((performance.now() - start) % POLL_INTERVAL_MS));
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
  clearPage();
});
getElement("sign-out").addEventListener("click", (event) => {
  event.preventDefault();
  sessionStorage.removeItem("token");
  location.reload();
});
getElement("servers").addEventListener("click", (event) => {
  const tile = event.target.closest("button");
  if (tile) updateSelection({ serverId: Number(tile.value) });
});
for (const type of ["pointermove", "pointerdown"]) {
  getElement("partition-map").addEventListener(type, (event) => {
    updateSelection({ partitionIndex: findCellIndex(event.target, latestStatus?.partitions.length, event) });
  });
}
document.querySelectorAll("a.protected").forEach((link) => link.addEventListener("click", openProtectedLink));
document.querySelector(".scale").style.background = HEAT_GRADIENT;

setInterval(probeServer, PROBE_INTERVAL_MS);
setInterval(renderCharts, POLL_INTERVAL_MS);
[refreshStatus, refreshProbeLatency].forEach(pollForever);
