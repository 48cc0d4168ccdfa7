package stampede;

import java.util.Map;

/** One row of a scan. */
public record ScannedRow(Key sortKey, Map<String, Object> row, long version) {
  static ScannedRow decodeJson(Map<String, Object> json) {
    Key sortKey = Key.decodeJson(json.get("sort_key"));
    return new ScannedRow(sortKey, Json.decodeRow(json.get("row")), (Long) json.get("version"));
  }
}
