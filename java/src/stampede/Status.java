package stampede;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;

/**
 * The definite outcome of a transaction.
 *
 * <p>The error is the cause of an abort, or null. An aborted undated key was not committed by a
 * request within the covered period.
 */
public record Status(Outcome outcome, StampedeException error, Duration coveredPeriod) {
  /** {@code EXPIRED} means that the outcome is no longer retained. */
  public enum Outcome {
    COMMITTED,
    ABORTED,
    EXPIRED
  }

  static Status decodeResponse(Map<String, Object> response) {
    Map<String, Object> json = Json.asObject(response.get("status"));
    return new Status(
        Outcome.valueOf(((String) json.get("outcome")).toUpperCase(Locale.ROOT)),
        StampedeException.decodeFailure(json.get("error")),
        Json.decodeDuration(json.get("covered_period_ms")));
  }
}
