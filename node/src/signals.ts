/** Listens to abort signals. */

const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls `listener` once `signal` is aborted, and returns the function that removes it. The listeners of a signal
 * share one of Node's, because it warns of more than ten.
 */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  const listeners = listenersBySignal.get(signal) ?? new Set();
  if (!listenersBySignal.has(signal)) {
    signal.addEventListener("abort", () => listeners.forEach((item) => item()), { once: true });
    listenersBySignal.set(signal, listeners);
  }
  listeners.add(listener);
  if (signal.aborted) listener();
  return () => listeners.delete(listener);
}
