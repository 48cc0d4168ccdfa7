/** Sends messages to the native module. The crate `stampede-binding` defines them. */

import { createRequire } from "node:module";

import { type JsonFailure, decodeFailure } from "./errors.js";
import { addAbortListener } from "./signals.js";

interface NativeSession {
  submitRequest(id: number, message: string): string | null;
  releaseRequest(id: number): void;
  close(): void;
}

const native: {
  Session: new (
    options: string,
    handleResponse: (id: number, response: string) => void,
  ) => NativeSession;
} = createRequire(__filename)("./stampede.node");

export const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

function parseResponse(text: string): { has_conflict?: boolean } {
  const response: { failure?: JsonFailure; has_conflict?: boolean } = JSON.parse(text);
  if (response.failure) throw decodeFailure(response.failure);
  return response;
}

/** The arguments of a request. */
export interface Header {
  method: string;
  [argument: string]: unknown;
}

export class Session {
  readonly #native: NativeSession;
  readonly #resolvers = new Map<number, (response: string) => void>();
  /** Keeps the event loop alive while requests run. */
  #timer?: NodeJS.Timeout;
  #lastId = 0;

  constructor(options: object) {
    const json = JSON.stringify(options);
    try {
      this.#native = new native.Session(json, (id, response) => this.#handleResponse(id, response));
    } catch (error) {
      throw decodeFailure(JSON.parse((error as Error).message).failure);
    }
  }

  allocateId(): number {
    return ++this.#lastId;
  }

  /** Buffers the operation `body` in the attempt `attemptId`. */
  bufferWrite(attemptId: number, body: string): void {
    parseResponse(
      this.#native.submitRequest(
        0,
        `{"method":"write","parent_id":${attemptId}}\n${body}`,
      ) as string,
    );
  }

  /** Makes the attempt `attemptId` fail, because the package could not encode one of its writes. */
  rejectWrite(attemptId: number, message: string): void {
    const header = { method: "write", parent_id: attemptId, error_message: message };
    this.#native.submitRequest(0, JSON.stringify(header));
  }

  /** Submits the request before it returns. If `signal` cancels it, its error has the reason as `cause`. */
  async sendRequest<T>(
    header: Header,
    body = "",
    signal?: AbortSignal,
    id = this.allocateId(),
  ): Promise<T> {
    // An invalid signal must throw before the request is sent.
    const removeListener = signal && addAbortListener(signal, () => this.cancelRequest(id));
    try {
      const headerJson = JSON.stringify(signal ? { ...header, is_cancellable: true } : header);
      const immediateText = this.#native.submitRequest(id, `${headerJson}\n${body}`);
      const immediate = immediateText === null ? undefined : parseResponse(immediateText);
      if (immediate && immediate.has_conflict === undefined) return immediate as T;
      if (this.#resolvers.size === 0) {
        this.#timer = setInterval(() => undefined, MAX_TIMER_DELAY_MS);
      }
      if (signal?.aborted) this.cancelRequest(id);
      // An abort listener may have started this write. Those of this session run before the next microtask,
      // also for a signal of `AbortSignal.any`.
      if (immediate?.has_conflict) queueMicrotask(() => this.#startWrite(id));
      else if (immediate) this.#startWrite(id);
      return parseResponse(await new Promise((resolve) => this.#resolvers.set(id, resolve))) as T;
    } catch (error) {
      if (signal?.aborted) (error as Error).cause = signal.reason;
      throw error;
    } finally {
      removeListener?.();
    }
  }

  /** Makes the request `id`, or the call of its attempt, end as at its timeout. */
  cancelRequest(id: number): void {
    this.#native.submitRequest(0, `{"method":"cancel","parent_id":${id}}`);
  }

  /** Discards the attempt or the scan of the request `id`. */
  releaseRequest(id: number): void {
    this.#native.releaseRequest(id);
  }

  close(): void {
    this.#native.close();
  }

  #startWrite(id: number): void {
    this.#native.submitRequest(0, `{"method":"start","parent_id":${id}}`);
  }

  #handleResponse(id: number, response: string): void {
    this.#resolvers.get(id)?.(response);
    this.#resolvers.delete(id);
    if (this.#resolvers.size === 0) clearInterval(this.#timer);
  }
}
