/** The scenarios of the conformance suite in TypeScript. `driver.py` describes them. */

import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import * as stampede from "stampede-client";
import { type InteractiveTransaction, StampedeError, Transaction } from "stampede-client";

const ERROR_KINDS = new Map<unknown, string>([
  [stampede.AccessDeniedError, "access_denied"],
  [stampede.ConditionFailedError, "condition_failed"],
  [stampede.FunctionFailedError, "function_failed"],
  [stampede.InvalidRequestError, "invalid_request"],
  [stampede.OutcomeUnknownError, "outcome_unknown"],
  [stampede.RetryableError, "retryable"],
  [RangeError, "own_error"],
  [TypeError, "type_error"],
]);
const IN_STOCK = [{ field: "available", gte: 1 }];

const [scenario, table, argument, defaultTimeoutMs] = process.argv.slice(2);
const client = new stampede.Client({ timeoutMs: Number(defaultTimeoutMs) });
const input = createInterface(process.stdin);
const lines = input[Symbol.asyncIterator]();

async function printOutcome(request: Promise<unknown>): Promise<StampedeError | undefined> {
  try {
    await request;
    console.log("ok");
  } catch (error) {
    console.log(ERROR_KINDS.get((error as Error).constructor) ?? error);
    if (error instanceof StampedeError) return error;
  }
}

async function synchronizeWithSuite(message: string): Promise<string | undefined> {
  console.log(message);
  return (await lines.next()).value;
}

function debitAccount<T extends stampede.WriteBuffer>(transaction: T): T {
  return transaction.update(table, "account", { add: { balance: -30 } });
}

async function bufferDebit(transaction: InteractiveTransaction): Promise<void> {
  debitAccount(transaction);
}

async function runTasks(runTask: (index: number) => Promise<unknown>): Promise<void> {
  await Promise.all(Array.from({ length: Number(argument) }, (_, index) => runTask(index)));
}

async function openConnections(): Promise<void> {
  await client.execute(new Transaction().delete(table, "absent"), { untilSettled: true });
  await client.scanTable(table, { conditions: IN_STOCK }).next();
}

const scenarios: Record<string, () => Promise<void>> = {
  async copy_values() {
    const key = Uint8Array.of(255, 0);
    const [{ sortKey, row, version }] = (await client.scan(table, key)).rows;
    const literals = {
      max: 2n ** 63n - 1n,
      min: -(2n ** 63n),
      odd: 2n ** 53n + 1n,
      float: new stampede.Float(2),
    };
    await client.execute(
      new Transaction()
        .check(table, key, { sortKey, conditions: [{ version }] })
        .put(table, "copy", { sortKey, row })
        .put(table, "literals", { row: literals }),
    );
  },

  async check_out() {
    const chosen = new stampede.Chosen(0);
    const checkout = new Transaction()
      .update(table, "lamp", {
        firstOf: ["east", "north"],
        add: { available: -1 },
        conditions: IN_STOCK,
        label: "sold_out",
        returnOnFailure: true,
      })
      .put(table, "lamp", {
        sortKey: "hold",
        row: { warehouse: chosen, time: stampede.COMMIT_TIME },
        ttlMs: 600_000,
        onExpire: [{ table, key: "lamp", sortKey: chosen, add: { available: 1 } }],
      })
      .update(table, "ada", {
        set: { name: "Ada" },
        remove: ["coupon"],
        append: { items: ["lamp"] },
        conditions: [{ field: "bought", lte: 1, default: 0 }],
      })
      .delete(table, "cart")
      .get(table, "ada");
    const idempotencyKey = await client.generateKey("ada");
    for (let index = 0; index < 2; index++) {
      const commit = await client.execute(checkout, { idempotencyKey, retainResults: true });
      console.log(commit.isReplay, commit.getSortKey(0), commit.getRow(4)?.name);
      const { transactionId } = commit;
      if (transactionId) console.log((await client.getStatus({ transactionId })).status);
    }
    console.log((await client.getStatus({ idempotencyKey })).status);
    const error = await printOutcome(client.execute(checkout, { untilSettled: true }));
    console.log(error?.code, error?.label, error?.operationIndex, error?.rows.length);
    console.log((await client.getStatus({ idempotencyKey: error?.idempotencyKey })).status);
  },

  async scan_pages() {
    let cursor: string | undefined;
    do {
      const options = { prefix: "order", limit: 2, reverse: true, cursor };
      const page = await client.scan(table, "ada", { ...options, consistency: "snapshot" });
      console.log(...page.rows.map((row) => row.sortKey));
      cursor = page.cursor;
    } while (cursor);
  },

  async scan_table() {
    for await (const { key, row } of client.scanTable(table, { conditions: IN_STOCK })) {
      console.log(`${key} ${row.available}`);
    }
  },

  async read_feed() {
    let page = await client.readFeed(table);
    while (page.changes.length > 0) {
      for (const { partition, position, kind, key, row } of page.changes) {
        const digits = position.toString(16).padStart(32, "0");
        console.log(`${partition} ${digits} ${kind} ${key} ${row?.available ?? 0}`);
      }
      page = await client.readFeed(table, { cursor: page.cursor });
    }
    await client.resumeFeed(table);
  },

  async put_row() {
    const row = { blob: new Uint8Array(Number(argument)) };
    await printOutcome(client.execute(new Transaction().put(table, "key", { row })));
  },

  async use_ended_attempt() {
    const attempts: InteractiveTransaction[] = [];
    await client.transact(async (transaction) => {
      await transaction.get(table, "coupon");
      if (attempts.length > 0) {
        await printOutcome(bufferDebit(attempts[0]));
        await printOutcome(attempts[0].get(table, "cart"));
      } else {
        await client.execute(new Transaction().put(table, "coupon", { row: {} }));
      }
      attempts.push(debitAccount(transaction));
    });
    console.log(attempts[1].attemptCount);
    await printOutcome(bufferDebit(attempts[1]));
  },

  async read_concurrently() {
    const rewriteAccount = async (transaction: InteractiveTransaction, shopper: string) => {
      transaction.update(table, shopper, { add: { balance: -30 } });
      const coupon = transaction.get(table, shopper, { sortKey: "coupon" });
      const [, account] = await Promise.all([coupon, transaction.get(table, shopper)]);
      transaction.put(table, shopper, { row: account ?? {} });
    };
    const { signal } = new AbortController();
    await runTasks((index) =>
      client.transact((attempt) => rewriteAccount(attempt, `${index}`), {
        untilSettled: true,
        signal,
      }),
    );
  },

  async cancel_read() {
    const runAttempt = async (transaction: InteractiveTransaction) => {
      debitAccount(transaction);
      await synchronizeWithSuite("ready");
      await transaction
        .get(table, "recommendation", { signal: AbortSignal.timeout(100) })
        .catch(() => synchronizeWithSuite("cancelled"));
      transaction.insert(table, "order", { row: {} });
    };
    await printOutcome(client.transact(runAttempt));
  },

  async fail_function() {
    const runAttempt = (transaction: InteractiveTransaction) => {
      debitAccount(transaction);
      const causes: Record<string, unknown> = {
        transient: new stampede.RetryableError("timeout", ""),
        timeout: new DOMException("", "TimeoutError"),
        connection: Object.assign(new Error(), { code: "EHOSTUNREACH" }),
      };
      throw new RangeError("unpaired \ud800", { cause: causes[argument] });
    };
    const idempotencyKey = await client.generateKey();
    await printOutcome(client.transact(runAttempt, { idempotencyKey, untilSettled: true }));
    await printOutcome(client.transact(bufferDebit, { idempotencyKey }));
    await printOutcome(client.transact(runAttempt, { idempotencyKey }));
  },

  async ignore_invalid_write() {
    const runAttempt = (transaction: InteractiveTransaction) => {
      try {
        debitAccount(transaction);
        if (argument === "value")
          transaction.put(table, "order", { row: { note: undefined as never } });
        else transaction.delete("$reserved", "key");
      } catch {
        return;
      }
    };
    await printOutcome(client.transact(runAttempt));
  },

  async cancel_write() {
    const addOrder = <T extends stampede.WriteBuffer>(transaction: T) =>
      transaction
        .put(table, "cart", { row: { quantity: 1 } })
        .put(table, "cancelled_order", { row: {} });
    await openConnections();
    await synchronizeWithSuite("ready");
    const controller = new AbortController();
    const { signal } = controller;
    const call =
      argument === "one_shot"
        ? client.execute(addOrder(new Transaction()), { signal })
        : client.transact(addOrder, { signal });
    await synchronizeWithSuite("started");
    controller.abort();
    await Promise.allSettled([call]);
    const query = client.getStatus({ idempotencyKey: `key-${table}`, signal });
    await Promise.allSettled([query]);
    await synchronizeWithSuite("cancelled");
    const transactionId = (await printOutcome(call))?.transactionId;
    await client.execute(new Transaction().put(table, "cart", { row: { quantity: 2 } }));
    await openConnections();
    await printOutcome(query);
    console.log(transactionId);
  },

  async overwrite_drafts() {
    await openConnections();
    for (let index = 0; index < 200; index++) {
      const controller = new AbortController();
      const { signal } = controller;
      let finalWrite: Promise<unknown> | undefined;
      const abortEvent = once(signal, "abort");
      signal.addEventListener("abort", (event) => {
        if (index % 4 === 0) event.stopImmediatePropagation();
        const cart = new Transaction().put(table, `${index}`, { row: { quantity: 2 } });
        finalWrite = client.execute(cart);
        // The client's own listener runs after this one.
        Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 5);
      });
      const addDraft = <T extends stampede.WriteBuffer>(transaction: T) => {
        setImmediate(() => controller.abort());
        return transaction
          .put(table, `draft-${index}`, { row: {} })
          .put(table, `${index}`, { row: {} });
      };
      const options = { signal: index % 2 ? AbortSignal.any([signal]) : signal };
      await Promise.allSettled([
        argument === "one_shot"
          ? client.execute(addDraft(new Transaction()), options)
          : client.transact(addDraft, options),
        abortEvent,
      ]);
      await finalWrite;
    }
  },

  async update_hot_row() {
    const changes = { add: { sold: 1 }, set: { is_updated: true } };
    let commitCount = 0;
    const updates = Array.from({ length: Number(argument) }, async () => {
      const { signal } = new AbortController();
      try {
        await client.execute(new Transaction().update(table, "stock", changes), { signal });
        commitCount++;
      } catch (error) {
        if ((error as stampede.StampedeError).code !== "overloaded") throw error;
      }
    });
    console.log(process.memoryUsage().heapUsed);
    await Promise.all(updates);
    console.log(commitCount);
  },

  /** Prints how many composite signals outlive their calls. */
  async drop_signals() {
    const shutdown = new AbortController();
    const references = await Promise.all(
      Array.from({ length: 100 }, async () => {
        const signal = AbortSignal.any([shutdown.signal]);
        await client.get(table, "absent", { signal });
        return new WeakRef(signal);
      }),
    );
    await setTimeout(10);
    setFlagsFromString("--expose-gc");
    (runInNewContext("gc") as () => void)();
    console.log(references.filter((reference) => reference.deref()).length);
    shutdown.abort();
  },

  async cancel_function() {
    const controller = new AbortController();
    const { signal } = controller;
    const runAttempt = () => {
      controller.abort(new RangeError("shutting down"));
      signal.throwIfAborted();
    };
    const idempotencyKey = await client.generateKey();
    await printOutcome(client.transact(runAttempt, { idempotencyKey, signal }));
    await printOutcome(client.transact(bufferDebit, { idempotencyKey }));
  },

  async pass_generator() {
    function* runAttempt(transaction: InteractiveTransaction) {
      yield debitAccount(transaction);
    }
    const functions: Record<string, (transaction: InteractiveTransaction) => unknown> = {
      function: runAttempt,
      expression: async (transaction) => runAttempt(transaction),
      // Like the result of `Iterator.prototype.map`, this is no generator.
      map: (transaction) => ({
        next: () => ({ value: debitAccount(transaction) }),
        [Symbol.iterator]() {
          return this;
        },
      }),
    };
    const idempotencyKey = await client.generateKey();
    await printOutcome(client.transact(functions[argument], { idempotencyKey }));
    await printOutcome(client.transact(bufferDebit, { idempotencyKey }));
  },

  async read_stale_reference() {
    const runAttempt = async (transaction: InteractiveTransaction) => {
      const cart = await transaction.get(table, "cart");
      if (cart?.order === 1) {
        const replacement = new Transaction()
          .put(table, "cart", { row: { order: 2 } })
          .delete(table, "1");
        await client.execute(replacement.put(table, "2", { row: {} }));
      }
      Object.keys((await transaction.get(table, `${cart?.order}`)) as object);
      debitAccount(transaction);
    };
    await printOutcome(client.transact(runAttempt));
  },

  async read_under_lock() {
    let lock: Promise<unknown> = Promise.resolve();
    const runAttempt = async (transaction: InteractiveTransaction) => {
      await (lock = lock.then(() => transaction.get(table, "price")));
      debitAccount(transaction);
    };
    await runTasks(() => client.transact(runAttempt));
  },

  async clear_expiry_updates() {
    const options = { sortKey: "hold", set: { quantity: 0 }, ttlMs: 600_000, onExpire: [] };
    await client.execute(new Transaction().update(table, "lamp", options));
  },

  async query_without_age() {
    const idempotencyKey = { name: `key-${table}`, scope: "" };
    console.log((await client.getStatus({ idempotencyKey, ageMs: null as never })).status);
  },

  async put_object() {
    class Money {
      readonly #cents = 999;
      get cents() {
        return this.#cents;
      }
    }
    try {
      await client.execute(
        new Transaction().put(table, "order", { row: { total: new Money() as never } }),
      );
    } catch (error) {
      if (error instanceof TypeError) console.log("rejected");
    }
  },

  /** Passes a condition and a key as getters of classes, and a key to the constructor of a transaction. */
  async pass_option_objects() {
    class Reservation {
      add = { balance: -30 };
      get conditions() {
        return IN_STOCK;
      }
    }
    class Checkout {
      get idempotencyKey() {
        return `key-${table}`;
      }
    }
    await printOutcome(
      client.execute(new Transaction().update(table, "account", new Reservation())),
    );
    await printOutcome(client.execute(debitAccount(new Transaction()), new Checkout()));
    await printOutcome(client.execute(debitAccount(new Transaction()), new Checkout()));
    const pay = async (options: object) => client.execute(debitAccount(new Transaction(options)));
    await printOutcome(pay({ idempotency_key: `key-${table}` }));
  },

  async outlast_timeout() {
    const runAttempt = async (transaction: InteractiveTransaction) => {
      await setTimeout(250);
      debitAccount(transaction);
    };
    await printOutcome(client.transact(runAttempt, { timeoutMs: 200 }));
  },

  async wait_in_function() {
    const runAttempt = async (transaction: InteractiveTransaction) => {
      debitAccount(transaction);
      await new Promise(() => undefined);
    };
    const idempotencyKey = await client.generateKey();
    const options =
      argument === "signal" ? { signal: AbortSignal.timeout(200) } : { timeoutMs: 200 };
    const untilSettled = argument === "until_settled";
    await printOutcome(client.transact(runAttempt, { idempotencyKey, untilSettled, ...options }));
    await printOutcome(client.transact(bufferDebit, { idempotencyKey }));
  },

  async pay_until_settled() {
    let runCount = 0;
    const runAttempt = (transaction: InteractiveTransaction) => {
      if (++runCount > 1 && argument === "failing") {
        transaction.keepKeyOpen();
        throw new RangeError();
      }
      if (runCount > 1 && argument === "unprintable") {
        transaction.keepKeyOpen();
        throw Object.assign(new RangeError(), { message: Symbol() });
      }
      debitAccount(transaction);
    };
    await openConnections();
    const controller = new AbortController();
    const timeoutMs = Number(await synchronizeWithSuite("ready"));
    const options = { timeoutMs, untilSettled: true, signal: controller.signal };
    const outcome = printOutcome(
      argument === "one_shot"
        ? client.execute(debitAccount(new Transaction()), options)
        : client.transact(runAttempt, options),
    );
    const command = await synchronizeWithSuite("started");
    if (command === "close") client.close();
    // The next attempt begins while the event loop is blocked.
    if (command === "block_and_cancel")
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1.5 * Number(defaultTimeoutMs));
    if (command?.endsWith("cancel")) controller.abort();
    const error = await outcome;
    if (error) console.log(error.idempotencyKey?.name);
  },

  async run_checkouts() {
    let orderCount = 0;
    const runShopper = async (checkoutCount: number) => {
      for (let index = 0; index < checkoutCount; index++) {
        const [shopper, sku] = [`shopper-${++orderCount}`, `sku-${orderCount % 100}`];
        const checkout = new Transaction()
          .update(table, sku, { add: { available: -1 }, conditions: IN_STOCK })
          .update(table, shopper, { add: { balance: -30 } })
          .insert(table, shopper, { sortKey: "order", row: { sku, price: 30 } });
        await client.execute(checkout, { untilSettled: true });
      }
    };
    let line: string | undefined;
    while ((line = await synchronizeWithSuite("ready")))
      await runTasks(() => runShopper(Number(line)));
  },
};

process.on("warning", () => (process.exitCode = 1));
// The client stays open: an idle one must not keep the process alive.
await scenarios[scenario]();
input.close();
