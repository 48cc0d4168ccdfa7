package stampede;

import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The options of a transaction. Null stands for the default. */
public record CallOptions(
    Duration timeout,
    boolean untilSettled,
    boolean retainResults,
    Consistency consistency,
    IdempotencyKey idempotencyKey) {
  public static final CallOptions DEFAULT =
      new CallOptions(null, false, false, null, null);

  /** Overrides the timeout of the client. */
  public CallOptions withTimeout(Duration timeout) {
    return new CallOptions(timeout, untilSettled, retainResults, consistency, idempotencyKey);
  }

  /** Also resends after overloads, outages and lost responses, under the key or a new one. */
  public CallOptions withUntilSettled(boolean untilSettled) {
    return new CallOptions(timeout, untilSettled, retainResults, consistency, idempotencyKey);
  }

  /** Stores the results of a one-shot transaction with its key, for a replay. */
  public CallOptions withRetainResults(boolean retainResults) {
    return new CallOptions(timeout, untilSettled, retainResults, consistency, idempotencyKey);
  }

  /** Sets the read level of a one-shot transaction that only reads. */
  public CallOptions withConsistency(Consistency consistency) {
    return new CallOptions(timeout, untilSettled, retainResults, consistency, idempotencyKey);
  }

  /** At most one transaction commits under this key, and any process can query its outcome. */
  public CallOptions withIdempotencyKey(IdempotencyKey idempotencyKey) {
    return new CallOptions(timeout, untilSettled, retainResults, consistency, idempotencyKey);
  }

  public CallOptions withIdempotencyKey(String name) {
    return withIdempotencyKey(IdempotencyKey.of(name));
  }

  String encodeHeader(String method) {
    return Json.encodeObject(
        "method", method,
        "idempotency_key", idempotencyKey == null ? null : idempotencyKey.encodeJson(),
        "timeout_ms", Json.encodeDuration(timeout),
        "until_settled", untilSettled);
  }

  String encodeBody(List<Operation> operations) {
    return Json.encodeObject(
        "operations", operations.stream().map(Operation::encodeJson).toList(),
        "consistency", consistency == null ? null : consistency.name().toLowerCase(Locale.ROOT),
        "retain_results", retainResults);
  }
}
