// Derives failovers and moves from two successive statuses of the cluster.

import { formatCount } from "./format.js";

const SERVER_SEVERITIES = { up: "healthy", down: "unavailable" };

/** The last known primary of each partition, which outlasts a period without one. */
const lastPrimaries = new Map();

function countUnavailable(status) {
  return status.partitions.filter((partition) => partition.state === "unavailable").length;
}

function findServerEvents(previous, current) {
  const previousStates = new Map(previous.servers.map((server) => [server.id, server.state]));
  return current.servers
    .filter((server) => server.state !== previousStates.get(server.id))
    .map(({ id, state }) => ({ severity: SERVER_SEVERITIES[state] ?? "", text: `Server ${id} is ${state}` }));
}

function findPrimaryEvents(previous, current) {
  for (const { id, primary } of previous.partitions) {
    if (primary !== null) lastPrimaries.set(id, primary);
  }
  const changed = current.partitions.filter(
    ({ id, primary }) => primary !== null && primary !== (lastPrimaries.get(id) ?? primary),
  );
  return Array.from(Map.groupBy(changed, ({ id }) => lastPrimaries.get(id)), ([source, partitions]) => {
    const text = partitions.length === 1
      ? `Partition ${partitions[0].id} moved from server ${source} to ${partitions[0].primary}`
      : `${formatCount(partitions.length, "partition")} moved from server ${source}`;
    return { severity: "", text };
  });
}

/** Only a new primary knows whether it got its role by a handover, so each server counts the others. */
function findFailoverEvents(previous, current) {
  const running = previous.servers.filter(({ state }) => state !== "down");
  const previousCounts = new Map(running.map(({ id, failover_count }) => [id, failover_count]));
  return current.servers
    .map(({ id, failover_count }) => ({ id, count: failover_count - (previousCounts.get(id) ?? failover_count) }))
    .filter(({ count }) => count > 0)
    .map(({ id, count }) => ({ severity: "degraded", text: `${formatCount(count, "partition")} failed over to server ${id}` }));
}

function findAvailabilityEvents(previous, current) {
  const count = countUnavailable(current);
  if (count === countUnavailable(previous)) return [];
  if (count === 0) return [{ severity: "healthy", text: "Every partition is available" }];
  return [{ severity: "unavailable", text: `${formatCount(count, "partition")} unavailable` }];
}

function findDemotionEvents(previous, current) {
  const demotedIds = new Set(previous.servers.filter(({ is_demoted }) => is_demoted).map(({ id }) => id));
  return current.servers
    .filter(({ id, is_demoted }) => is_demoted && !demotedIds.has(id))
    .map(({ id }) => ({ severity: "degraded", text: `Server ${id} is slow, and is demoted` }));
}

function findRepairEvents(previous, current) {
  const isHealthy = ({ partitions }) => partitions.every(({ state }) => state === "healthy");
  const isRepaired = isHealthy(current) && !isHealthy(previous);
  return isRepaired ? [{ severity: "healthy", text: "Every partition has three current copies again" }] : [];
}

/** Returns the changes from `previous` to `current` as `{severity, text}`. */
export function findEvents(previous, current) {
  const finders = [
    findServerEvents, findDemotionEvents, findPrimaryEvents, findFailoverEvents, findAvailabilityEvents, findRepairEvents,
  ];
  return finders.flatMap((find) => find(previous, current));
}
