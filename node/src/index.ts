/** The Node.js client of Stampede. */

export * from "./client.js";
export {
  AbortedError,
  AccessDeniedError,
  AlreadyCommittedError,
  ClusterChangedError,
  ConditionFailedError,
  FeedSuspendedError,
  FunctionFailedError,
  type IdempotencyKey,
  InvalidRequestError,
  KeyExpiredError,
  OutcomeUnknownError,
  RetryableError,
  StampedeError,
  TransactionCancelledError,
} from "./errors.js";
export type * from "./operations.js";
export { Transaction, WriteBuffer } from "./operations.js";
export type * from "./results.js";
export { Commit, Results } from "./results.js";
export type * from "./values.js";
export { COMMIT_TIME, Chosen, Float } from "./values.js";
