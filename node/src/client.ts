/** The client and its interactive transactions. */

import {
  type IdempotencyKey,
  type JsonFailure,
  RetryableError,
  StampedeError,
  decodeFailure,
  wrapsTransientError,
} from "./errors.js";
import {
  type Condition,
  type Consistency,
  type GetOptions,
  type ScanOptions,
  Transaction,
  WriteBuffer,
  encodeOperation,
  encodeOptions,
} from "./operations.js";
import { readNumber, readOptions, rejectUnknownOptions } from "./options.js";
import {
  Commit,
  type FeedPage,
  Results,
  type ScanResult,
  type Status,
  type TableRow,
  decodeChange,
  decodeResult,
  decodeTableRow,
} from "./results.js";
import { type Header, MAX_TIMER_DELAY_MS, Session } from "./session.js";
import { addAbortListener } from "./signals.js";
import type { Key, Row } from "./values.js";

export interface ClientOptions {
  /** The connection string, NAME@HOST:PORT,HOST:PORT. Defaults to $STAMPEDE_CLUSTER. */
  cluster?: string;
  /** The access token. Defaults to the content of $STAMPEDE_TOKEN_FILE, or else to $STAMPEDE_TOKEN. */
  token?: string;
  /** In place of `token`: a file that the client reads again if a server refuses its content. */
  tokenFile?: string;
  /** Enables TLS with this certificate authority. Defaults to $STAMPEDE_CA_FILE. */
  caFile?: string;
  /** The default timeout of a request, retries included. Defaults to 5,000. */
  timeoutMs?: number;
  /** How long undated idempotency keys are kept. Defaults to 24 hours. */
  keyRetentionMs?: number;
}

export interface Cancellable {
  /** Ends the call as its timeout would. A transaction that may still commit fails with `OutcomeUnknownError`. */
  signal?: AbortSignal;
}

export interface RequestOptions extends Cancellable {
  timeoutMs?: number;
}

export interface ReadOptions extends RequestOptions {
  consistency?: Consistency;
}

export interface CallOptions extends RequestOptions {
  /** At most one transaction commits under this key, and any process can query its outcome. */
  idempotencyKey?: string | IdempotencyKey;
  /**
   * Also resends after overloads, outages and lost responses, under `idempotencyKey` or a new key, for up to
   * `timeoutMs` or else half of the key's retention.
   */
  untilSettled?: boolean;
}

export interface ExecuteOptions extends CallOptions {
  /** Stores the results with the key, so that a replay returns them too. */
  retainResults?: boolean;
}

/** Takes an id or a key. `ageMs` is at least the time since an undated key was first sent. */
export interface StatusQuery extends RequestOptions {
  transactionId?: string;
  idempotencyKey?: string | IdempotencyKey;
  ageMs?: number;
}

export interface TableScanOptions extends Cancellable {
  conditions?: readonly Condition[];
  /** The number of requests in flight. Defaults to 8. */
  concurrency?: number;
  maxRowsPerSecond?: number;
}

/** `segmentCount` processes can share a feed, each with its own `segment`. */
export interface FeedOptions extends Cancellable {
  segment?: number;
  segmentCount?: number;
}

interface JsonCommit {
  results: Row[];
  is_replay: boolean;
  attempt_count: number;
  transaction_id: string | null;
}

interface JsonStep {
  commit?: JsonCommit;
  attempt_count?: number;
  function_timeout_ms?: number;
}

interface JsonStatus {
  outcome: Status["status"];
  error: JsonFailure | null;
  covered_period_ms: number | null;
}

interface JsonFeedPage {
  changes: Row[];
  lost_count: number;
  cursor: string;
  resolved_time_us: number | null;
}

function rejectAbortedSignal(signal?: AbortSignal): void {
  if (!signal?.aborted) return;
  const error = new RetryableError("timeout", "signal was aborted before the request was sent");
  throw Object.assign(error, { cause: signal.reason });
}

function encodeDuration(name: string, durationMs?: number): number | undefined {
  const number = readNumber(name, durationMs);
  return number && Math.ceil(Math.min(number, Number.MAX_SAFE_INTEGER));
}

function encodeKey(key?: string | IdempotencyKey): object | undefined {
  if (key === undefined) return undefined;
  if (typeof key === "string") return { name: key };
  const { name, scope, retentionMs, ...unknownOptions } = readOptions(key);
  rejectUnknownOptions(unknownOptions);
  return { name, scope, retention_ms: encodeDuration("retentionMs", retentionMs) };
}

function createHeader(method: string, options: CallOptions): Header {
  const { idempotencyKey, timeoutMs, untilSettled, signal, ...unknownOptions } =
    readOptions(options);
  rejectUnknownOptions(unknownOptions);
  // An aborted query would be read as an aborted transaction.
  if (method !== "get_status") rejectAbortedSignal(signal);
  return {
    method,
    idempotency_key: encodeKey(idempotencyKey),
    timeout_ms: encodeDuration("timeoutMs", timeoutMs),
    until_settled: untilSettled,
  };
}

function createFeedHeader(method: string, feed: string, allOptions: FeedOptions): Header {
  const { segment, segmentCount, ...options } = readOptions(allOptions);
  return {
    ...createHeader(method, options),
    feed,
    segment: readNumber("segment", segment),
    segment_count: readNumber("segmentCount", segmentCount),
  };
}

/** Returns text that is valid in a request, whatever `error` is. */
function describeError(error: unknown): string {
  try {
    // The round trip through UTF-8 replaces unpaired surrogates.
    return Buffer.from(error instanceof Error ? String(error) : typeof error).toString();
  } catch {
    return typeof error;
  }
}

/** The body of a generator or of another lazy iterator has not run yet, so its writes would be missing. */
function rejectGenerator(attempt: InteractiveTransaction, value: unknown): void {
  const object = Object(value);
  const isIterable = Symbol.iterator in object || Symbol.asyncIterator in object;
  if (!isIterable || typeof object.next !== "function") return;
  attempt.keepKeyOpen();
  throw new TypeError("logic returned a generator or another iterator: return an array");
}

/** Returns the value of `logicResult`, unless `signal` is aborted or `timeoutMs` passes first. */
async function waitForLogic<T>(
  logicResult: T | Promise<T>,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<T> {
  let timer: NodeJS.Timeout | undefined;
  let removeListener: (() => void) | undefined;
  try {
    return await new Promise<T>((resolve, reject) => {
      const startTimer = (delayMs: number) => {
        clearTimeout(timer);
        timer = setTimeout(() => {
          const error = new RetryableError("timeout", "the call ended while its function ran");
          reject(signal?.aborted ? Object.assign(error, { cause: signal.reason }) : error);
        }, delayMs);
      };
      Promise.resolve(logicResult).then(resolve, reject);
      if (timeoutMs <= MAX_TIMER_DELAY_MS) startTimer(timeoutMs);
      // A function that reacts to the signal at once still reports its own error.
      if (signal) removeListener = addAbortListener(signal, () => startTimer(0));
    });
  } finally {
    clearTimeout(timer);
    removeListener?.();
  }
}

/**
 * One attempt of an interactive transaction. Writes are buffered, and each read sees those that precede its
 * start. Once the function has ended, reads and writes fail with `InvalidRequestError`.
 */
export class InteractiveTransaction extends WriteBuffer {
  /** The number of this attempt, from 1. */
  readonly attemptCount: number;
  readonly #session: Session;
  readonly #id: number;
  readonly #signal?: AbortSignal;
  #keepsKeyOpen = false;

  /** @internal */
  constructor(session: Session, id: number, attemptCount: number, signal?: AbortSignal) {
    super();
    this.attemptCount = attemptCount;
    this.#session = session;
    this.#id = id;
    this.#signal = signal;
  }

  /** Runs any number of `get` and `scan` operations in one request. The attempt continues without a cancelled read. */
  async read(reads: Transaction, { signal = this.#signal }: Cancellable = {}): Promise<Results> {
    const header = { method: "read", parent_id: this.#id };
    const { results } = await this.#session.sendRequest<{ results: Row[] }>(
      header,
      reads.encodeBody(),
      signal,
    );
    return new Results(results.map(decodeResult));
  }

  /** Reads a row, or null if it is absent. */
  async get(
    table: string,
    key: Key,
    allOptions: GetOptions & Cancellable = {},
  ): Promise<Row | null> {
    const { signal, ...options } = readOptions(allOptions);
    return (await this.read(new Transaction().get(table, key, options), { signal })).getRow(0);
  }

  /** Reads one page of the rows of `table` with the partition key `key`. */
  async scan(
    table: string,
    key: Key,
    allOptions: ScanOptions & Cancellable = {},
  ): Promise<ScanResult> {
    const { signal, ...options } = readOptions(allOptions);
    return (await this.read(new Transaction().scan(table, key, options), { signal })).getPage(0);
  }

  /**
   * Declares the error with which this attempt is about to fail transient, so that the transaction can run
   * again under the same key. That is the default for `RetryableError`, `OutcomeUnknownError`, an aborted
   * signal, and a connection that was refused, was reset or timed out.
   */
  keepKeyOpen(): void {
    this.#keepsKeyOpen = true;
  }

  protected addOperation(name: string, table: string, key: Key, options: object): this {
    let json: string;
    try {
      json = encodeOperation(name, table, key, options);
    } catch (error) {
      this.#session.rejectWrite(this.#id, describeError(error));
      throw error;
    }
    this.#session.bufferWrite(this.#id, json);
    return this;
  }

  /** @internal */
  createAbortHeader(error: unknown): Header {
    return {
      method: "abort",
      parent_id: this.#id,
      is_transient: this.#keepsKeyOpen || wrapsTransientError(error),
      error_code: error instanceof StampedeError ? error.code : undefined,
      error_message: describeError(error),
    };
  }
}

/** A connection to a cluster. Create one for each process: concurrent requests are pipelined. */
export class Client {
  readonly #session: Session;

  /** Creates a client, which connects at its first request. An idle client does not keep the process alive. */
  constructor(options: string | ClientOptions = {}) {
    const {
      cluster,
      token,
      tokenFile,
      caFile,
      timeoutMs,
      keyRetentionMs,
      ...unknownOptions
    }: ClientOptions = typeof options === "string" ? { cluster: options } : readOptions(options);
    rejectUnknownOptions(unknownOptions);
    this.#session = new Session({
      cluster,
      token,
      token_file: tokenFile,
      ca_file: caFile,
      timeout_ms: encodeDuration("timeoutMs", timeoutMs),
      key_retention_ms: encodeDuration("keyRetentionMs", keyRetentionMs),
    });
  }

  /** Waits until the client has reached the cluster. Other methods do so when they need to. */
  async connect(options: RequestOptions = {}): Promise<void> {
    await this.#session.sendRequest(createHeader("connect", options), "", options.signal);
  }

  /** Closes the connections. Running requests fail with `OutcomeUnknownError`. */
  close(): void {
    this.#session.close();
  }

  /** Runs a one-shot transaction. It is retried until its timeout, and applies at most once. */
  async execute(transaction: Transaction, allOptions: ExecuteOptions = {}): Promise<Commit> {
    const { retainResults, ...options } = readOptions(allOptions);
    const { commit } = await this.#session.sendRequest<{ commit: JsonCommit }>(
      createHeader("execute", options),
      transaction.encodeBody(retainResults),
      options.signal,
    );
    return new Commit(
      commit.results.map(decodeResult),
      commit.is_replay,
      commit.attempt_count,
      commit.transaction_id,
    );
  }

  /** Reads a row, or null if it is absent. */
  async get(table: string, key: Key, options: GetOptions & ReadOptions = {}): Promise<Row | null> {
    const { consistency, signal, timeoutMs, ...getOptions } = readOptions(options);
    const read = new Transaction({ consistency }).get(table, key, getOptions);
    return (await this.execute(read, { signal, timeoutMs })).getRow(0);
  }

  /** Reads one page of the rows of `table` with the partition key `key`. */
  async scan(
    table: string,
    key: Key,
    options: ScanOptions & ReadOptions = {},
  ): Promise<ScanResult> {
    const { consistency, signal, timeoutMs, ...scanOptions } = readOptions(options);
    const read = new Transaction({ consistency }).scan(table, key, scanOptions);
    return (await this.execute(read, { signal, timeoutMs })).getPage(0);
  }

  /**
   * Runs `logic` as an interactive transaction, and returns its value.
   *
   * `logic` runs again whenever a row that it read has changed, so it should have no other side effects. Its
   * error propagates only if its reads were consistent. The value is undefined if an earlier request
   * committed under the idempotency key. The signal or the timeout ends the call even while `logic` waits.
   */
  transact<T>(
    logic: (transaction: InteractiveTransaction) => T | Promise<T>,
    options?: RequestOptions & { idempotencyKey?: undefined; untilSettled?: false },
  ): Promise<T>;
  transact<T>(
    logic: (transaction: InteractiveTransaction) => T | Promise<T>,
    options: CallOptions,
  ): Promise<T | undefined>;
  async transact<T>(
    logic: (transaction: InteractiveTransaction) => T | Promise<T>,
    options: CallOptions = {},
  ): Promise<T | undefined> {
    const { signal } = options;
    let header = createHeader("begin", options);
    let value: T | undefined;
    let logicError: unknown;
    let id = 0;
    try {
      for (;;) {
        id = this.#session.allocateId();
        const step = await this.#session.sendRequest<JsonStep>(header, "", signal, id);
        if (step.commit) return step.commit.is_replay ? undefined : value;
        if (!step.attempt_count) throw logicError;
        const attempt = new InteractiveTransaction(this.#session, id, step.attempt_count, signal);
        try {
          value = await waitForLogic(logic(attempt), step.function_timeout_ms ?? Infinity, signal);
          rejectGenerator(attempt, value);
          rejectAbortedSignal(signal);
          header = { method: "commit", parent_id: id };
        } catch (error) {
          logicError = error;
          header = attempt.createAbortHeader(error);
          if (signal?.aborted) this.#session.cancelRequest(id);
        }
      }
    } finally {
      this.#session.releaseRequest(id);
    }
  }

  /**
   * Returns a new idempotency key. It is stored with the rows whose partition key is `scope`, such as the
   * shopper, so it adds no partition to their transactions. A connected client sends no request.
   */
  async generateKey(scope = "", options: RequestOptions = {}): Promise<string> {
    const header = Object.assign(createHeader("generate_key", options), { scope });
    return (await this.#session.sendRequest<{ key: string }>(header, "", options.signal)).key;
  }

  /** Returns the definite outcome of a transaction. One that has none yet is cancelled. */
  async getStatus(query: StatusQuery): Promise<Status> {
    const { transactionId, ageMs, ...options } = readOptions(query);
    const header = {
      ...createHeader("get_status", options),
      transaction_id: transactionId,
      age_ms: encodeDuration("ageMs", ageMs),
    };
    const { status } = await this.#session.sendRequest<{ status: JsonStatus }>(
      header,
      "",
      options.signal,
    );
    return {
      status: status.outcome,
      error: status.error ? decodeFailure(status.error) : undefined,
      coveredPeriodMs: status.covered_period_ms ?? undefined,
    };
  }

  /**
   * Iterates over the rows of `table` for which all `conditions` hold, in no particular order. Each row that
   * exists throughout the scan is returned once. The scan takes no locks and is no snapshot.
   */
  async *scanTable(
    table: string,
    allOptions: TableScanOptions = {},
  ): AsyncGenerator<TableRow, void> {
    const { conditions, concurrency, maxRowsPerSecond, ...options } = readOptions(allOptions);
    let header: Header = {
      ...createHeader("scan_table", options),
      concurrency: readNumber("concurrency", concurrency),
      max_rows_per_s: readNumber("maxRowsPerSecond", maxRowsPerSecond),
    };
    let body = `{"table":${JSON.stringify(table)}${encodeOptions({ conditions })}}`;
    let id = 0;
    try {
      for (;;) {
        rejectAbortedSignal(options.signal);
        id = this.#session.allocateId();
        const { rows } = await this.#session.sendRequest<{ rows: Row[] }>(
          header,
          body,
          options.signal,
          id,
        );
        if (rows.length === 0) return;
        for (const row of rows) yield decodeTableRow(row);
        [header, body] = [{ method: "read_rows", parent_id: id }, ""];
      }
    } finally {
      this.#session.releaseRequest(id);
    }
  }

  /** Acknowledges the page that returned `cursor`, if any, and reads the next one of the feed `name`. */
  async readFeed(
    name: string,
    allOptions: FeedOptions & { cursor?: string } = {},
  ): Promise<FeedPage> {
    const { cursor, ...options } = readOptions(allOptions);
    const header = { ...createFeedHeader("read_feed", name, options), cursor };
    const page = await this.#session.sendRequest<JsonFeedPage>(header, "", options.signal);
    return {
      changes: page.changes.map(decodeChange),
      lostCount: page.lost_count,
      cursor: page.cursor,
      resolvedTimeUs: page.resolved_time_us,
    };
  }

  /**
   * Makes the feed `name` readable again after a restore or a lossy recovery. Until then `readFeed` fails with
   * `FeedSuspendedError`. Correct the consumer's data from `scanTable` first.
   */
  async resumeFeed(name: string, options: FeedOptions = {}): Promise<void> {
    await this.#session.sendRequest(
      createFeedHeader("resume_feed", name, options),
      "",
      options.signal,
    );
  }
}
