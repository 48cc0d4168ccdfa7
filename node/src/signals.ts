/** Listens to abort signals. */

import events from "node:events";

const registrations = new WeakMap<
  AbortSignal,
  { listeners: Set<() => void>; shared: Disposable }
>();

/**
 * Calls `listener` once `signal` is aborted, and returns the function that removes it. The listeners of a signal
 * share one of Node's, because it warns of more than ten.
 */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  let registration = registrations.get(signal);
  if (!registration) {
    const listeners = new Set<() => void>();
    // This listener runs even if an earlier one calls `stopImmediatePropagation`.
    const shared = events.addAbortListener(signal, () => listeners.forEach((item) => item()));
    registrations.set(signal, (registration = { listeners, shared }));
  }
  const { listeners, shared } = registration;
  listeners.add(listener);
  if (signal.aborted) listener();
  return () => {
    if (!listeners.delete(listener) || listeners.size > 0) return;
    // Node retains a signal of `AbortSignal.any` or `AbortSignal.timeout` while it has a listener.
    shared[Symbol.dispose]();
    registrations.delete(signal);
  };
}
