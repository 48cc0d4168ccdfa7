/** Reads the objects of options that an application passes. */

/**
 * Returns the options as a plain object. A spread would omit inherited ones, such as the getters of a class.
 * @internal
 */
export function readOptions<T extends object>(options: T): T {
  const type = Object.prototype.toString.call(options).slice(8, -1);
  if (type !== "Object")
    throw new TypeError(`options is a ${type}: expected an object, such as { sortKey }`);
  const copy: Record<string, unknown> = Object.create(null);
  for (let source = options; source; source = Object.getPrototypeOf(source)) {
    // The test of a member also finds the `Object.prototype` of another realm.
    if (source === Object.prototype || Object.hasOwn(source, "isPrototypeOf")) break;
    for (const name of Object.getOwnPropertyNames(source)) {
      if (name in copy) continue;
      const value = (options as Record<string, unknown>)[name];
      const isMethod = source !== options && typeof value === "function";
      if (!isMethod) copy[name] = value;
    }
  }
  return copy as T;
}

/**
 * A misspelled `idempotencyKey` would otherwise let a resend commit twice.
 * @internal
 */
export function rejectUnknownOptions(options: object): void {
  for (const name in options) throw new TypeError(`unknown option ${JSON.stringify(name)}`);
}

/**
 * Returns the option `name`, or undefined if it is absent or null. JSON would turn NaN into null.
 * @internal
 */
export function readNumber(name: string, value: unknown): number | undefined {
  if (value === undefined || value === null) return undefined;
  if (typeof value !== "number")
    throw new TypeError(`${name} is a ${typeof value}: expected a number`);
  if (!(value >= 0)) throw new RangeError(`${name} is ${value}: at least 0 is required`);
  return value;
}
