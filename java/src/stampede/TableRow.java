package stampede;

import java.time.Duration;
import java.util.Map;

/** One row of a table scan, with its remaining lifetime, or null if it does not expire. */
public record TableRow(Key key, Key sortKey, Map<String, Object> row, long version, Duration ttl) {
  static TableRow decodeJson(Map<String, Object> json) {
    return new TableRow(
        Key.decodeJson(json.get("key")),
        Key.decodeJson(json.get("sort_key")),
        Json.decodeRow(json.get("row")),
        (Long) json.get("version"),
        Json.decodeDuration(json.get("ttl_ms")));
  }
}
