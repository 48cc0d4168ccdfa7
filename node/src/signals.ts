/** Listens to abort signals. */

import events from "node:events";

const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls `listener` once `signal` is aborted, and returns the function that removes it. The listeners of a signal
 * share one of Node's, because it warns of more than ten.
 */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  const listeners = listenersBySignal.get(signal) ?? new Set();
  if (!listenersBySignal.has(signal)) {
    // This listener runs even if an earlier one calls `stopImmediatePropagation`.
    events.addAbortListener(signal, () => listeners.forEach((item) => item()));
    listenersBySignal.set(signal, listeners);
  }
  listeners.add(listener);
  if (signal.aborted) listener();
  return () => listeners.delete(listener);
}
