/** What requests return. */

import type { StampedeError } from "./errors.js";
import { type Key, type Row, type Value, decodeRow, decodeValue } from "./values.js";

/** The result of a `get`. An absent row is null and has version 0. */
export interface GetResult {
  row: Row | null;
  version: bigint;
}

/** The result of an `update` with `firstOf`. */
export interface ChosenResult {
  sortKey: Key;
}

export interface ScannedRow {
  sortKey: Key;
  row: Row;
  version: bigint;
}

/** One page of a scan. `cursor` continues it, and is absent if no rows remain. */
export interface ScanResult {
  rows: ScannedRow[];
  cursor?: string;
}

/** Null for all operations but `get`, `scan` and `firstOf`. */
export type OperationResult = GetResult | ScanResult | ChosenResult | null;

/** One row of a table scan. `ttlMs` is its remaining lifetime, if it expires. */
export interface TableRow extends ScannedRow {
  key: Key;
  ttlMs?: number;
}

/** One committed change of a row. */
export interface Change {
  kind: "write" | "delete" | "expire";
  table: string;
  key: Key;
  sortKey: Key;
  /** The row after a write. */
  row: Row | null;
  /** The new version of the row, or 0 if it is gone. */
  version: bigint;
  /** Null for an expiry, or if the transaction began before the feed existed. */
  transactionId: string | null;
  partition: number;
  /** Increases within `partition`, so a change without a higher one is a repeat. */
  position: bigint;
  /** Microseconds since 1970. */
  commitTimeUs: number | null;
}

/** The next changes of a feed. */
export interface FeedPage {
  /** Empty if the consumer has caught up. */
  changes: Change[];
  /** The number of earlier changes that were dropped as the consumer fell behind. */
  lostCount: number;
  /** Passing it to the next `readFeed` acknowledges this page. */
  cursor: string;
  /** Every change of the segment up to this `commitTimeUs` has been returned, or counted as lost. */
  resolvedTimeUs: number | null;
}

/** The definite outcome of a transaction. */
export interface Status {
  /** "expired" means that the outcome is no longer retained. */
  status: "committed" | "aborted" | "expired";
  /** Why the transaction was aborted. */
  error?: StampedeError;
  /** An aborted key was not committed by a request within this period. */
  coveredPeriodMs?: number;
}

/** One result for each operation of a transaction. */
export class Results {
  constructor(readonly results: readonly OperationResult[]) {}

  /** Returns the row that the `get` at `operationIndex` found. */
  getRow(operationIndex: number): Row | null {
    return this.#getResult<GetResult>(operationIndex, "row").row;
  }

  /** Returns the version that the `get` at `operationIndex` found. */
  getVersion(operationIndex: number): bigint {
    return this.#getResult<GetResult>(operationIndex, "version").version;
  }

  /** Returns the page of the `scan` at `operationIndex`. */
  getPage(operationIndex: number): ScanResult {
    return this.#getResult<ScanResult>(operationIndex, "rows");
  }

  /** Returns the sort key that the `firstOf` at `operationIndex` chose. */
  getSortKey(operationIndex: number): Key {
    return this.#getResult<ChosenResult>(operationIndex, "sortKey").sortKey;
  }

  #getResult<T>(operationIndex: number, field: keyof T & string): T {
    const result = this.results[operationIndex];
    if (result && field in result) return result as T;
    throw new TypeError(`operation ${operationIndex} has no result with ${field}`);
  }
}

/** A committed transaction. A replay has no results, unless `retainResults` has stored them. */
export class Commit extends Results {
  constructor(
    results: readonly OperationResult[],
    /** Whether an earlier request committed under the idempotency key. */
    readonly isReplay: boolean,
    readonly attemptCount: number,
    /** The id that committed. Null for a read-only transaction or a replay. */
    readonly transactionId: string | null,
  ) {
    super(results);
  }
}

function decodeVersion(json: Value): bigint {
  return BigInt(decodeValue(json) as number | bigint);
}

function decodeGetResult(json: Row): GetResult {
  return {
    row: json.row === null ? null : decodeRow(json.row as Row),
    version: decodeVersion(json.version),
  };
}

function decodeScannedRow(json: Row): ScannedRow {
  return {
    sortKey: decodeValue(json.sort_key) as Key,
    row: decodeRow(json.row as Row),
    version: decodeVersion(json.version),
  };
}

/** @internal */
export function decodeResult(json: Row): OperationResult {
  if ("row" in json) return decodeGetResult(json);
  if ("rows" in json)
    return {
      rows: (json.rows as Row[]).map(decodeScannedRow),
      cursor: json.cursor as string | undefined,
    };
  return "sort_key" in json ? { sortKey: decodeValue(json.sort_key) as Key } : null;
}

/** @internal */
export function decodeTableRow(json: Row): TableRow {
  const { sortKey, row, version } = decodeScannedRow(json);
  const ttlMs = "ttl_ms" in json ? Number(decodeValue(json.ttl_ms)) : undefined;
  return { key: decodeValue(json.key) as Key, sortKey, row, version, ttlMs };
}

/** @internal */
export function decodeChange(json: Row): Change {
  const { row, version } = decodeGetResult(json);
  return {
    kind: json.kind as Change["kind"],
    table: json.table as string,
    key: decodeValue(json.key) as Key,
    sortKey: decodeValue(json.sort_key) as Key,
    row,
    version,
    transactionId: json.transaction_id as string | null,
    partition: json.partition as number,
    position: BigInt(`0x${json.position as string}`),
    commitTimeUs: json.commit_time_us as number | null,
  };
}
