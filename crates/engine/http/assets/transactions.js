// Renders the latencies, the failures and the slow transactions.

import {
  createRow, formatCompact, formatDuration, formatKind, formatName, formatRowName, getElement, prependEntries, updateChildren,
} from "./format.js";

/** The last entry of the list. Two successive statuses can include the same report. */
let lastSlowText = null;

function describeSlowTransaction({ kind, partition, duration_ms, stage, stage_ms, row }) {
  const location = row ? `${formatRowName(row)} in partition ${partition}` : `partition ${partition}`;
  return `${formatName(kind)}, ${formatDuration(duration_ms)} (${formatName(stage)} ${formatDuration(stage_ms)}): ${location}`;
}

export function renderTransactions({ latencies, stages, failures, slow_transactions }) {
  const createLatencyRow = ({ kind, p50_ms, p99_ms }) => createRow(formatKind(kind), p50_ms.toFixed(2), p99_ms.toFixed(2));
  updateChildren(getElement("latencies"), ...latencies.map(createLatencyRow));
  const stageTimes = stages.map(({ stage, mean_ms }) => `${formatName(stage)} ${mean_ms.toFixed(2)}`);
  updateChildren(getElement("stages"), stages.length ? `Mean by stage: ${stageTimes.join(" · ")}` : "");
  updateChildren(getElement("failures"), ...failures.map(({ code, per_s }) => createRow(code, formatCompact(per_s))));
  const [text] = slow_transactions.map(describeSlowTransaction);
  if (text && text !== lastSlowText) prependEntries("slow-transactions", [{ severity: "", text }]);
  lastSlowText = text;
}
