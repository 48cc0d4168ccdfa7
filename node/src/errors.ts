/** The errors, by what the caller should do next. */

import { type Row, decodeRow } from "./values.js";

/** An idempotency key with options. */
export interface IdempotencyKey {
  name: string;
  /**
   * Stores the key with the rows of this partition key. Every resend and every status query must repeat it.
   * In a query, "" states that the request had none.
   */
  scope?: string;
  retentionMs?: number;
}

/** A request failed. */
export class StampedeError extends Error {
  /** The index of one operation that failed, if any did. */
  operationIndex?: number;
  /** The label of that operation. */
  label?: string;
  /** With `returnOnFailure`, the committed row of that operation, or null if it is absent. */
  row?: Row | null;
  /** With `returnOnFailure`, that row for each sort key of a `firstOf`. */
  rows: (Row | null)[] = [];
  attemptCount = 0;
  /** The id of the last attempt, for a status query. Absent if several requests may have committed. */
  transactionId?: string;
  /** The key of the request, a generated one too, for a status query or a resend. */
  idempotencyKey?: IdempotencyKey;

  /** `code` is the stable error code, such as "condition_failed". */
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
    this.name = new.target.name;
  }
}

/** The transaction may have committed. Query its status, or resend it under the same key. */
export class OutcomeUnknownError extends StampedeError {}
/** Other operations have committed under the key. Under a new key, these would apply too. */
export class AlreadyCommittedError extends StampedeError {}
/** The request was not executed, but an earlier one under its key may have committed. */
export class KeyExpiredError extends StampedeError {}
/** The request did not and cannot commit. */
export class AbortedError extends StampedeError {}
/** A condition was false, or an inserted row existed. */
export class ConditionFailedError extends AbortedError {}
/** The request met a conflict, an outage or an overload, and is safe to run again. */
export class RetryableError extends AbortedError {}
/** The request is malformed, exceeds a limit, or does not apply to the types in a row. */
export class InvalidRequestError extends AbortedError {}
/** A status query settled the transaction id or the idempotency key first. */
export class TransactionCancelledError extends AbortedError {}
/** The function of an earlier transaction under the key failed. Use a new key. */
export class FunctionFailedError extends AbortedError {}
/** The credentials are missing or wrong, or do not allow the request. */
export class AccessDeniedError extends AbortedError {}
/** The addresses lead to another cluster. The client continues once it is restored. */
export class ClusterChangedError extends AbortedError {}
/** The cluster may have lost changes that the feed had delivered: see `Client.resumeFeed`. */
export class FeedSuspendedError extends AbortedError {}

const ERROR_CLASSES: Partial<Record<string, typeof StampedeError>> = {
  outcome_unknown: OutcomeUnknownError,
  already_committed: AlreadyCommittedError,
  key_expired: KeyExpiredError,
  condition_failed: ConditionFailedError,
  retryable: RetryableError,
  invalid_request: InvalidRequestError,
  cancelled: TransactionCancelledError,
  function_failed: FunctionFailedError,
  access_denied: AccessDeniedError,
  cluster_changed: ClusterChangedError,
  feed_suspended: FeedSuspendedError,
};

/** @internal */
export interface JsonFailure {
  code: string;
  kind: string;
  message: string;
  operation_index: number | null;
  label: string | null;
  rows: (Row | null)[];
  attempt_count: number;
  transaction_id: string | null;
  idempotency_key: { name: string; scope: string; retention_ms?: number } | null;
}

/** @internal */
export function decodeFailure(json: JsonFailure): StampedeError {
  const error = new (ERROR_CLASSES[json.kind] ?? StampedeError)(json.code, json.message);
  const key = json.idempotency_key;
  error.operationIndex = json.operation_index ?? undefined;
  error.label = json.label ?? undefined;
  error.rows = json.rows.map((row) => row && decodeRow(row));
  error.row = error.rows[0];
  error.attemptCount = json.attempt_count;
  error.transactionId = json.transaction_id ?? undefined;
  if (key)
    error.idempotencyKey = { name: key.name, scope: key.scope, retentionMs: key.retention_ms };
  return error;
}

const TRANSIENT_NAMES = new Set(["AbortError", "TimeoutError"]);
const TRANSIENT_CODES = new Set<unknown>([
  "EAI_AGAIN",
  "ECONNABORTED",
  "ECONNREFUSED",
  "ECONNRESET",
  "EHOSTUNREACH",
  "ENETDOWN",
  "ENETUNREACH",
  "ENOTFOUND",
  "EPIPE",
  "ETIMEDOUT",
  // Those of `fetch`.
  "UND_ERR_BODY_TIMEOUT",
  "UND_ERR_CONNECT_TIMEOUT",
  "UND_ERR_HEADERS_TIMEOUT",
  "UND_ERR_SOCKET",
]);

/**
 * Returns whether `outerError`, one of its causes, or a member of such an aggregate is transient.
 * @internal
 */
export function wrapsTransientError(outerError: unknown): boolean {
  const errors = new Set([outerError]);
  for (const error of errors) {
    if (!(error instanceof Error)) continue;
    if (error instanceof RetryableError || error instanceof OutcomeUnknownError) return true;
    if (TRANSIENT_NAMES.has(error.name) || ("code" in error && TRANSIENT_CODES.has(error.code)))
      return true;
    errors.add(error.cause);
    if (error instanceof AggregateError) error.errors.forEach((member) => errors.add(member));
  }
  return false;
}
