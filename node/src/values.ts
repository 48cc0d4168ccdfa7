/** Keys, values and rows, and their JSON form. */

/** A partition key or a sort key. A returned key is a string if it is valid UTF-8. */
export type Key = string | Uint8Array;

/** A stored value. An integer is a `number` if that holds it exactly, and else a `bigint`. */
export type Value = null | boolean | number | bigint | string | Uint8Array | Value[] | Row;

export interface Row {
  [field: string]: Value;
}

/** A value to write. A `number` is stored as an integer if it is a safe one, and else as a float. */
export type WrittenValue = Value | Float | Placeholder | readonly WrittenValue[] | WrittenRow;

export interface WrittenRow {
  readonly [field: string]: WrittenValue;
}

/** A number that is stored as a float even if it has no fraction. */
export class Float {
  constructor(readonly value: number) {}
}

/** Stands for a value that the commit supplies, at any depth of a written value. */
export class Placeholder {
  /** @internal */
  constructor(readonly json: string) {}
}

/** The commit timestamp, as an integer in microseconds since 1970. */
export const COMMIT_TIME = new Placeholder('{"$commit_time":true}');

/** The sort key that the `firstOf` of the operation at `operationIndex` chooses. */
export class Chosen extends Placeholder {
  constructor(operationIndex: number) {
    super(JSON.stringify({ $chosen: operationIndex }));
  }
}

const TAGS = new Set(["$base64", "$float", "$map", "$chosen", "$commit_time"]);

function encodeFloat(value: number): string {
  if (!Number.isFinite(value)) return JSON.stringify({ $float: String(value) });
  return Object.is(value, -0) ? "-0.0" : value.toExponential();
}

/** @internal */
export function encodeValue(value: unknown): string {
  switch (typeof value) {
    case "string":
      return JSON.stringify(value);
    case "boolean":
    case "bigint":
      return String(value);
    case "number":
      // `-quantity` is -0 for a quantity of 0, which must stay an integer.
      return Number.isSafeInteger(value) ? String(value) : encodeFloat(value);
  }
  if (value === null) return "null";
  if (Array.isArray(value)) return `[${Array.from(value, encodeValue).join()}]`;
  if (value instanceof Uint8Array) return `{"$base64":"${Buffer.from(value).toString("base64")}"}`;
  if (value instanceof Float) return encodeFloat(value.value);
  if (value instanceof Placeholder) return value.json;
  const json = encodeRow(value);
  const names = Object.keys(value as object);
  return names.length === 1 && TAGS.has(names[0]) ? `{"$map":${json}}` : json;
}

/** @internal */
export function encodeRow(row: unknown): string {
  // A Date or a Map has no enumerable fields, and would be stored as an empty map.
  const type = Object.prototype.toString.call(row);
  if (type !== "[object Object]")
    throw new TypeError(`cannot store a value of type ${type.slice(8, -1)} here`);
  const prototype: object | null = Object.getPrototypeOf(row);
  // The test of a member also accepts the `Object.prototype` of another realm.
  if (prototype && prototype !== Object.prototype && !Object.hasOwn(prototype, "isPrototypeOf")) {
    const name = prototype.constructor?.name;
    throw new TypeError(
      `cannot store an instance of ${name}, whose private or inherited fields would be lost: pass a plain object`,
    );
  }
  let members = "";
  for (const name of Object.keys(row as Row)) {
    members += `${members && ","}${JSON.stringify(name)}:${encodeValue((row as Row)[name])}`;
  }
  return `{${members}}`;
}

/** @internal */
export function decodeValue(json: Value): Value {
  if (typeof json !== "object" || json === null) return json;
  if (Array.isArray(json)) return json.map(decodeValue);
  const map = json as Row;
  const names = Object.keys(map);
  switch (names.length === 1 && names[0]) {
    case "$base64":
      return Buffer.from(map.$base64 as string, "base64");
    case "$float": {
      // The native module also uses this tag for the integers that `JSON.parse` would round.
      const number = Number(map.$float);
      return Number.isFinite(number) ? BigInt(map.$float as string) : number;
    }
    case "$map":
      return decodeRow(map.$map as Row);
    default:
      return decodeRow(map);
  }
}

/**
 * Decodes the fields of `row` in place.
 * @internal
 */
export function decodeRow(row: Row): Row {
  for (const name of Object.keys(row)) row[name] = decodeValue(row[name]);
  return row;
}
