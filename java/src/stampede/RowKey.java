package stampede;

/** The address of a row. */
public record RowKey(String table, Key key, Key sortKey) {
  public static RowKey of(String table, String key) {
    return of(table, key, "");
  }

  public static RowKey of(String table, String key, String sortKey) {
    return new RowKey(table, Key.of(key), Key.of(sortKey));
  }
}
