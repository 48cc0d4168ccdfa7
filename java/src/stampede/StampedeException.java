package stampede;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** A request failed. Its subclass says what the caller should do next. */
public class StampedeException extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Map<String, BiFunction<String, String, StampedeException>> CONSTRUCTORS =
      Map.ofEntries(
          Map.entry("outcome_unknown", OutcomeUnknownException::new),
          Map.entry("already_committed", AlreadyCommittedException::new),
          Map.entry("key_expired", KeyExpiredException::new),
          Map.entry("condition_failed", ConditionFailedException::new),
          Map.entry("retryable", RetryableException::new),
          Map.entry("invalid_request", InvalidRequestException::new),
          Map.entry("cancelled", TransactionCancelledException::new),
          Map.entry("function_failed", FunctionFailedException::new),
          Map.entry("access_denied", AccessDeniedException::new),
          Map.entry("cluster_changed", ClusterChangedException::new),
          Map.entry("feed_suspended", FeedSuspendedException::new));

  private final String code;
  private final HashMap<String, Object> details = new HashMap<>();

  public StampedeException(String code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns null for null. */
  static StampedeException decodeFailure(Object json) {
    Map<String, Object> details = Json.asObject(json);
    if (details == null) {
      return null;
    }
    StampedeException error =
        CONSTRUCTORS
            .getOrDefault(details.get("kind"), StampedeException::new)
            .apply((String) details.get("code"), (String) details.get("message"));
    error.details.putAll(details);
    error.details.put("rows", Json.decodeList(details.get("rows"), Json::decodeRow));
    return error;
  }

  /** Returns the stable error code, such as "condition_failed". */
  public String getCode() {
    return code;
  }

  /** Returns the index of one operation that failed, or null. */
  public Integer getOperationIndex() {
    var index = (Long) details.get("operation_index");
    return index == null ? null : index.intValue();
  }

  /** Returns the label of that operation, or null. */
  public String getLabel() {
    return (String) details.get("label");
  }

  /** With {@link Operation#returnOnFailure}, returns the row or null for each of its sort keys. */
  public List<Map<String, Object>> getRows() {
    return Json.decodeList(details.getOrDefault("rows", List.of()), row -> row);
  }

  public int getAttemptCount() {
    return ((Long) details.getOrDefault("attempt_count", 0L)).intValue();
  }

  /** Returns the id for a status query, or null if no single id covers the call. */
  public String getTransactionId() {
    return (String) details.get("transaction_id");
  }

  /** Returns the key of the request, a generated one too, or null. */
  public IdempotencyKey getIdempotencyKey() {
    Map<String, Object> key = Json.asObject(details.get("idempotency_key"));
    return key == null ? null : IdempotencyKey.decodeJson(key);
  }
}
