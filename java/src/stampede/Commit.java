package stampede;

import java.util.Map;

/**
 * A committed transaction.
 *
 * <p>It is a replay if an earlier request committed under its idempotency key, and then has only
 * retained results. The id is null for a replay and for a read-only transaction.
 */
public record Commit(Results results, boolean isReplay, int attemptCount, String transactionId) {
  static Commit decodeResponse(Map<String, Object> response) {
    Map<String, Object> json = Json.asObject(response.get("commit"));
    return new Commit(
        new Results(json.get("results")),
        (Boolean) json.get("is_replay"),
        ((Long) json.get("attempt_count")).intValue(),
        (String) json.get("transaction_id"));
  }
}
