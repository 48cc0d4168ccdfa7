// Polls the API and renders the page.

import { HEAT_GRADIENT, HISTORY_MS, drawChart, drawHeatMap, findCellIndex, getHeatColor } from "./charts.js";
import { findEvents } from "./events.js";
import { createElement, formatBytes, formatCompact, formatCount, formatInteger, getElement } from "./format.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const MAX_EVENT_COUNT = 200;
const MAX_MIGRATION_COUNT = 10;
/** Above this number, a server's tile shows only its id. */
const MAX_DETAILED_SERVER_COUNT = 24;
const MAP_CAPTION = "by requests per second; point at one for details";

const samples = { throughput: [], latency: [] };
let latestStatus = null;

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, Math.ceil(durationMs) + 1));
const sumField = (items, field) => items.reduce((total, item) => total + item[field], 0);
const countState = (items, state) => items.filter((item) => item.state === state).length;

async function fetchJson(path) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  getElement("login").hidden = response.status !== 401;
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

function addSample(name, values) {
  const time = Date.now();
  samples[name] = [...samples[name].filter((sample) => sample.time >= time - HISTORY_MS), { time, values }];
  drawChart(getElement(`${name}-chart`), samples[name]);
}

function renderHealth(severity, text) {
  Object.assign(getElement("health"), { className: `badge ${severity}`, textContent: text });
}

function renderSummary({ servers, partitions, system_partition }) {
  const throughput = sumField(servers, "committed_per_s");
  addSample("throughput", [throughput]);
  const figures = {
    throughput: `${formatCompact(throughput)} tx/s`,
    "server-count": `${servers.length - countState(servers, "down")} / ${servers.length}`,
    "partition-count": `${countState(partitions, "healthy")} / ${partitions.length}`,
    "row-count": formatCompact(sumField(partitions, "row_count")),
    memory: formatBytes(sumField(servers, "byte_count")),
  };
  Object.entries(figures).forEach(([id, text]) => (getElement(id).textContent = text));
  const allPartitions = [...partitions, system_partition];
  const state = ["unavailable", "degraded"].find((state) => countState(allPartitions, state));
  if (!state) return renderHealth("healthy", "healthy");
  const count = countState(partitions, state);
  renderHealth(state, `${count ? formatCount(count, "partition") : "system partition"} ${state}`);
}

function createServerTile(server, isDense) {
  const load = server.is_out_of_memory ? "full" : `${Math.round(100 * server.busy_fraction)}% busy`;
  const lines = [
    ["span", `Server ${server.id} · ${server.zone}`],
    ["strong", server.state === "up" ? load : server.state],
    ["small", `${formatCompact(server.committed_per_s)} tx/s · ${formatBytes(server.byte_count)}`],
    ["small", `primary of ${server.primary_count} / ${server.replica_count}`],
  ];
  const title = [...lines.map(([, text]) => text), server.address].join("\n");
  const children = isDense ? [server.id] : lines.map(([tag, text]) => createElement(tag, {}, text));
  const tile = createElement("div", { className: `server ${server.state}`, title }, ...children);
  tile.classList.toggle("bright", server.busy_fraction > 0.55);
  tile.style.background = getHeatColor(server.busy_fraction);
  return tile;
}

function renderServers({ servers }) {
  const isDense = servers.length > MAX_DETAILED_SERVER_COUNT;
  getElement("servers").classList.toggle("dense", isDense);
  getElement("servers").replaceChildren(...servers.map((server) => createServerTile(server, isDense)));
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
  getElement("partition-peak").textContent = `${formatCompact(peakRate)}/s`;
}

function describePartition({ id, primary, replicas, requests_per_s, row_count, reason }) {
  const load = `${formatCompact(requests_per_s)} requests/s · ${formatCount(row_count, "row")}`;
  return `${id}: ${reason ?? "healthy"} · primary ${primary ?? "none"} of [${replicas.join(", ")}] · ${load}`;
}

const createCell = (content) => createElement("td", {}, content);

function createHotRow({ row, partition, requests_per_s }) {
  const name = [row.table, row.key, row.sort_key].filter(Boolean).join(" / ");
  const nameCell = createElement("td", { className: "wide", title: name }, name);
  return createElement("tr", {}, nameCell, createCell(partition), createCell(formatInteger(requests_per_s)));
}

function createMigrationRow({ partition, from, to, reason, phase, copied_bytes, total_bytes }) {
  const value = phase === "copying" ? copied_bytes / Math.max(total_bytes, 1) : Number(phase !== "starting");
  const bar = createElement("progress", { value });
  const progressCell = createElement("td", { className: "wide" }, phase.replace("_", " "), bar);
  return createElement("tr", {}, ...[partition, `${from} → ${to}`, reason].map(createCell), progressCell);
}

function renderEvents(events) {
  const list = getElement("events");
  for (const { severity, text } of events) {
    const time = createElement("time", {}, new Date().toLocaleTimeString("en-GB"));
    list.prepend(createElement("li", { className: severity }, time, text));
  }
  while (list.children.length > MAX_EVENT_COUNT) list.lastChild.remove();
}

async function refreshStatus() {
  const status = await fetchJson("v1/cluster");
  renderSummary(status);
  renderServers(status);
  renderPartitions(status);
  getElement("hot-rows").replaceChildren(...status.hot_rows.map(createHotRow));
  getElement("migrations").replaceChildren(...status.migrations.slice(0, MAX_MIGRATION_COUNT).map(createMigrationRow));
  renderEvents(findEvents(latestStatus ?? status, status));
  latestStatus = status;
}

async function refreshLatency() {
  const { median_ms, max_ms } = await fetchJson("v1/latency");
  getElement("latency").textContent = `${formatCompact(median_ms)} ms`;
  addSample("latency", [median_ms, max_ms]);
}

function renderError(error) {
  const textContent = `The status cannot be read: ${error?.message}`;
  Object.assign(getElement("error"), { hidden: !error, textContent });
  document.querySelector("main").classList.toggle("stale", Boolean(error));
  if (error) renderHealth("unavailable", "disconnected");
}

async function pollForever(refresh) {
  const start = performance.now();
  for (;;) {
    await refresh();
    await sleep(POLL_INTERVAL_MS - ((performance.now() - start) % POLL_INTERVAL_MS));
  }
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  event.target.reset();
});
getElement("partition-map").addEventListener("pointermove", (event) => {
  const partitions = latestStatus?.partitions ?? [];
  const partition = partitions[findCellIndex(event.target, partitions.length, event)];
  getElement("partition-detail").textContent = partition ? describePartition(partition) : MAP_CAPTION;
});
getElement("partition-map").addEventListener("pointerleave", () => {
  getElement("partition-detail").textContent = MAP_CAPTION;
});
getElement("partition-detail").textContent = MAP_CAPTION;
document.querySelector(".scale").style.background = HEAT_GRADIENT;

pollForever(() => refreshStatus().then(() => renderError(null), renderError));
// The probes run between two status requests, so that they do not wait behind one in the gateway.
await sleep(POLL_INTERVAL_MS / 2);
pollForever(() => refreshLatency().catch(() => (getElement("latency").textContent = "–")));
