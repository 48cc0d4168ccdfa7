/** The operations of a transaction. */

import { readOptions, rejectUnknownOptions } from "./options.js";
import {
  type Key,
  type Placeholder,
  type WrittenRow,
  type WrittenValue,
  encodeRow,
  encodeValue,
} from "./values.js";

/**
 * A read level. "strict" is one serial order with all writes, which respects real time. "snapshot" is a
 * prefix of timestamp order. "stale" is such a prefix from any copy, which may lack recent writes.
 */
export type Consistency = "strict" | "snapshot" | "stale";

type Comparison = {
  [Name in "eq" | "ne" | "lt" | "lte" | "gt" | "gte"]: Record<Name, WrittenValue>;
};

/** A comparison with an absent field is false, unless `default` gives that a value. */
export type Condition =
  | { exists: boolean }
  | { version: bigint | number }
  | ({ field: string; default?: WrittenValue } & Comparison[keyof Comparison]);

export type Additions = Readonly<Record<string, number | bigint>>;

/** An item of `onExpire`: additions to another row with the `key` of the expiring row. */
export interface ExpiryUpdate {
  table: string;
  key: Key;
  sortKey?: Key | Placeholder;
  add: Additions;
}

export interface GetOptions {
  sortKey?: Key;
}

/** The range of a scan. `start` is inclusive and `end` is exclusive. */
export interface ScanOptions {
  prefix?: Key;
  start?: Key;
  end?: Key;
  limit?: number;
  reverse?: boolean;
  cursor?: string;
}

export interface CheckOptions extends GetOptions {
  conditions?: readonly Condition[];
  /** Becomes the `label` of the error if this is the first operation that fails. */
  label?: string;
  /** Whether the error of a false condition has the `row`. */
  returnOnFailure?: boolean;
}

export interface WriteOptions extends CheckOptions {
  /** The lifetime of the row. */
  ttlMs?: number;
  /** Applies atomically with the expiry of the row, and needs `ttlMs`. */
  onExpire?: readonly ExpiryUpdate[];
}

export interface PutOptions extends WriteOptions {
  row: WrittenRow;
}

export interface UpdateOptions extends WriteOptions {
  /** Sort keys in place of `sortKey`. The update applies to the first row whose conditions hold. */
  firstOf?: readonly Key[];
  set?: WrittenRow;
  add?: Additions;
  remove?: readonly string[];
  append?: Readonly<Record<string, readonly WrittenValue[]>>;
}

function encodeList<T>(name: string, items: unknown, encodeItem: (item: T) => string): string {
  if (!Array.isArray(items)) throw new TypeError(`${name} is not an array`);
  // Unlike `map`, it visits the holes of a sparse array.
  return `[${Array.from(items, encodeItem).join()}]`;
}

function encodeConditions(conditions: unknown): string {
  const encodeCondition = (condition: Condition) => encodeRow(readOptions(condition));
  return encodeList("conditions", conditions, encodeCondition);
}

function encodeExpiryUpdates(updates: unknown): string {
  return encodeList("onExpire", updates, (update: ExpiryUpdate) => {
    const { table, key, ...options } = readOptions(update);
    return encodeOperation("update", table, key, options);
  });
}

const OPTION_FORMATS = new Map<string, [string, (value: unknown) => string]>([
  ["sortKey", ['"sort_key"', encodeValue]],
  ["firstOf", ['"first_of"', encodeValue]],
  ["returnOnFailure", ['"return_on_failure"', encodeValue]],
  ["ttlMs", ['"ttl_ms"', encodeValue]],
  ["conditions", ['"if"', encodeConditions]],
  ["onExpire", ['"on_expire"', encodeExpiryUpdates]],
  ["row", ['"row"', encodeRow]],
  ["set", ['"set"', encodeRow]],
  ["add", ['"add"', encodeRow]],
  ["append", ['"append"', encodeRow]],
]);

/**
 * Returns one JSON member for each of `options`, each after a comma. The native module rejects unknown ones.
 * @internal
 */
export function encodeOptions(options: object): string {
  let members = "";
  for (const [name, value] of Object.entries(readOptions(options))) {
    if (value === undefined) continue;
    const [jsonName, encodeOption] = OPTION_FORMATS.get(name) ?? [
      JSON.stringify(name),
      encodeValue,
    ];
    members += `,${jsonName}:${encodeOption(value)}`;
  }
  return members;
}

/** @internal */
export function encodeOperation(name: string, table: string, key: Key, options: object): string {
  return `{"op":"${name}","table":${encodeValue(table)},"key":${encodeValue(key)}${encodeOptions(options)}}`;
}

/** The operations without a result. Each method copies its arguments, and returns `this`. */
export abstract class WriteBuffer {
  protected abstract addOperation(name: string, table: string, key: Key, options: object): this;

  /** Requires that `conditions` hold for a row. */
  check(table: string, key: Key, options: CheckOptions): this {
    return this.addOperation("check", table, key, options);
  }

  /** Creates or replaces a row. */
  put(table: string, key: Key, options: PutOptions): this {
    return this.addOperation("put", table, key, options);
  }

  /** Creates a row, which must be absent. */
  insert(table: string, key: Key, options: Omit<PutOptions, "conditions">): this {
    return this.addOperation("insert", table, key, options);
  }

  /** Changes fields, and creates the row if it is absent. */
  update(table: string, key: Key, options: UpdateOptions): this {
    return this.addOperation("update", table, key, options);
  }

  /** Deletes a row if it exists. */
  delete(table: string, key: Key, options: CheckOptions = {}): this {
    return this.addOperation("delete", table, key, options);
  }
}

/** A list of operations that apply in order, atomically. */
export class Transaction extends WriteBuffer {
  readonly #operations: string[] = [];
  readonly #options: string;

  /** A `consistency` other than "strict" requires that the transaction only reads. */
  constructor(options: { consistency?: Consistency } = {}) {
    super();
    const { consistency, ...unknownOptions } = readOptions(options);
    rejectUnknownOptions(unknownOptions);
    this.#options = encodeOptions({ consistency });
  }

  /** The number of operations, which is the index of the next one. */
  get length(): number {
    return this.#operations.length;
  }

  /** Reads a row and its version. */
  get(table: string, key: Key, options: GetOptions = {}): this {
    return this.addOperation("get", table, key, options);
  }

  /** Reads one page of the rows of `table` with the partition key `key`. */
  scan(table: string, key: Key, options: ScanOptions = {}): this {
    return this.addOperation("scan", table, key, options);
  }

  protected addOperation(name: string, table: string, key: Key, options: object): this {
    this.#operations.push(encodeOperation(name, table, key, options));
    return this;
  }

  /** @internal */
  encodeBody(retainResults = false): string {
    const retention = retainResults ? ',"retain_results":true' : "";
    return `{"operations":[${this.#operations.join()}]${this.#options}${retention}}`;
  }
}
