package stampede;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;

/**
 * One committed change of a row.
 *
 * <p>The row is null and the version 0 unless it is a write. The position increases within the
 * partition, so a change without a higher one is a repeat. The transaction id is null for an
 * expiry, and the commit time is in microseconds since 1970.
 */
public record Change(
    Kind kind,
    RowKey key,
    Map<String, Object> row,
    long version,
    String transactionId,
    int partition,
    BigInteger position,
    Long commitTimeUs) {
  /** What happened to the row. */
  public enum Kind {
    WRITE,
    DELETE,
    EXPIRE
  }

  static Change decodeJson(Map<String, Object> json) {
    Key sortKey = Key.decodeJson(json.get("sort_key"));
    return new Change(
        Kind.valueOf(((String) json.get("kind")).toUpperCase(Locale.ROOT)),
        new RowKey((String) json.get("table"), Key.decodeJson(json.get("key")), sortKey),
        Json.decodeRow(json.get("row")),
        (Long) json.get("version"),
        (String) json.get("transaction_id"),
        ((Long) json.get("partition")).intValue(),
        new BigInteger(1, HexFormat.of().parseHex((String) json.get("position"))),
        (Long) json.get("commit_time_us"));
  }
}
