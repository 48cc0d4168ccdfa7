package stampede;

import java.time.Duration;
import java.util.Map;

/**
 * An idempotency key, whose scope and retention may be null.
 *
 * <p>A scope stores the key with the rows of that partition key. Every resend and every status
 * query must repeat it. In a query, "" states that the request had none.
 */
public record IdempotencyKey(String name, String scope, Duration retention) {
  public static IdempotencyKey of(String name) {
    return new IdempotencyKey(name, null, null);
  }

  static IdempotencyKey decodeJson(Map<String, Object> json) {
    Duration retention = Json.decodeDuration(json.get("retention_ms"));
    return new IdempotencyKey((String) json.get("name"), (String) json.get("scope"), retention);
  }

  RawJson encodeJson() {
    Long retentionMs = Json.encodeDuration(retention);
    return new RawJson(
        Json.encodeObject("name", name, "scope", scope, "retention_ms", retentionMs));
  }
}
