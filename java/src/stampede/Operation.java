package stampede;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One operation of a transaction. Each method copies its arguments, and returns this operation. An
 * option that the operation does not take fails its request with {@link InvalidRequestException}.
 *
 * <p>A value is null, a {@code Boolean}, {@code Long}, {@code Double}, {@code String}, {@code
 * byte[]}, {@code List} or {@code Map}. A written one may also be a narrower number or a {@link
 * Placeholder}.
 */
public final class Operation {
  private final Map<String, Object> members = new LinkedHashMap<>();
  /** The unfinished arrays and objects, by their member name. */
  private final Map<String, StringBuilder> collections = new HashMap<>(4);

  private Operation(String name, String table, Key key) {
    setMember("op", name).setMember("table", table).setMember("key", key);
  }

  private Operation(String name, RowKey key) {
    this(name, key.table(), key.key());
    setMember("sort_key", key.sortKey());
  }

  /** Reads a row and its version. */
  public static Operation get(RowKey key) {
    return new Operation("get", key);
  }

  /** Reads one page of the rows of {@code table} with the partition key {@code key}. */
  public static Operation scan(String table, Key key) {
    return new Operation("scan", table, key);
  }

  /** Requires that {@code condition} holds for a row. */
  public static Operation check(RowKey key, Condition condition) {
    return new Operation("check", key).addCondition(condition);
  }

  /** Creates or replaces a row. */
  public static Operation put(RowKey key, Map<String, ?> row) {
    return new Operation("put", key).setMember("row", Json.encodeRow(row));
  }

  /** Creates a row, which must be absent. */
  public static Operation insert(RowKey key, Map<String, ?> row) {
    return new Operation("insert", key).setMember("row", Json.encodeRow(row));
  }

  /** Changes fields, and creates the row if it is absent. */
  public static Operation update(RowKey key) {
    return new Operation("update", key);
  }

  /** Updates the first row for which the conditions hold. Its sort key is the result. */
  public static Operation updateFirstOf(String table, Key key, List<Key> sortKeys) {
    return new Operation("update", table, key).setMember("first_of", List.copyOf(sortKeys));
  }

  /** Deletes a row if it exists. */
  public static Operation delete(RowKey key) {
    return new Operation("delete", key);
  }

  public Operation set(String field, Object value) {
    return addChange("set", field, value);
  }

  /** Adds to an integer. An absent field counts as 0. */
  public Operation add(String field, long delta) {
    return addChange("add", field, delta);
  }

  /** Appends to a list. An absent field counts as empty. */
  public Operation append(String field, List<?> items) {
    return addChange("append", field, items);
  }

  public Operation remove(String field) {
    return addItem("remove", field);
  }

  public Operation addCondition(Condition condition) {
    return addItem("if", condition);
  }

  /** Sets the label of the exception if this is the first operation that fails. */
  public Operation setLabel(String label) {
    return setMember("label", label);
  }

  /** Makes the exception of a false condition hold the row. */
  public Operation returnOnFailure() {
    return setMember("return_on_failure", true);
  }

  /** Sets the lifetime of the written row. */
  public Operation setTtl(Duration ttl) {
    return setMember("ttl_ms", Json.encodeDuration(ttl));
  }

  /** Adds additions to a row with the same partition key, which apply with the expiry. */
  public Operation addExpiryUpdate(RowKey key, Map<String, Long> additions) {
    return addExpiryItem(key.table(), key.key(), key.sortKey(), additions);
  }

  /** The same for the row with a {@linkplain Placeholder#chosenBy chosen} sort key. */
  public Operation addExpiryUpdate(
      String table, Key key, Placeholder sortKey, Map<String, Long> additions) {
    return addExpiryItem(table, key, sortKey, additions);
  }

  /** Makes an update remove the row's expiry updates, which it would otherwise keep. */
  public Operation clearExpiryUpdates() {
    collections.put("on_expire", new StringBuilder("["));
    return this;
  }

  /** Limits a scan to the sort keys with this prefix. */
  public Operation setPrefix(Key prefix) {
    return setMember("prefix", prefix);
  }

  /** Limits a scan to the sort keys from {@code start} to before {@code end}, which may be null. */
  public Operation setRange(Key start, Key end) {
    return setMember("start", start).setMember("end", end);
  }

  public Operation setLimit(int rowCount) {
    return setMember("limit", rowCount);
  }

  public Operation setReverse(boolean isReverse) {
    return setMember("reverse", isReverse);
  }

  /** Continues a scan after the page that returned {@code cursor}, unless that is null. */
  public Operation setCursor(String cursor) {
    return setMember("cursor", cursor);
  }

  @Override
  public String toString() {
    return encodeJson().text;
  }

  RawJson encodeJson() {
    var output = new StringBuilder(256).append('{');
    members.forEach((name, value) -> Json.appendMember(output, name, value));
    collections.forEach((name, content) -> {
      output.append(",\"").append(name).append("\":").append(content);
      output.append(content.charAt(0) == '{' ? '}' : ']');
    });
    return new RawJson(output.append('}').toString());
  }

  /** Sets a member to an immutable {@code value}. */
  private Operation setMember(String name, Object value) {
    members.put(name, value);
    return this;
  }

  private Operation addChange(String name, String field, Object value) {
    // An invalid value must not leave half a member.
    var member = new StringBuilder("{");
    Json.appendMember(member, field, value);
    return extendCollection(name, member);
  }

  private Operation addItem(String name, Object item) {
    var array = new StringBuilder("[");
    Json.appendValue(array, item);
    return extendCollection(name, array);
  }

  /** Merges {@code content}, an unfinished array or object, into the member {@code name}. */
  private Operation extendCollection(String name, StringBuilder content) {
    collections.merge(name, content, (first, second) ->
        first.length() == 1 ? second : first.append(',').append(second, 1, second.length()));
    return this;
  }

  private Operation addExpiryItem(String table, Key key, Object sortKey, Map<String, Long> adds) {
    Operation update = new Operation("update", table, key).setMember("sort_key", sortKey);
    return addItem("on_expire", update.setMember("add", Json.encodeRow(adds)).encodeJson());
  }
}
