package stampede;

import java.util.List;
import java.util.Map;

/** The results of a transaction, by the index of their operation. */
public final class Results {
  private final List<Map<String, Object>> results;

  Results(Object json) {
    results = Json.decodeList(json, result -> {
      result.computeIfPresent("row", (name, row) -> Json.decodeRow(row));
      result.computeIfPresent(
          "rows", (name, rows) -> Json.decodeList(rows, ScannedRow::decodeJson));
      return result;
    });
  }

  /** Returns the row that a {@code get} found, or null. */
  public Map<String, Object> getRow(int operationIndex) {
    return Json.asObject(getField(operationIndex, "row"));
  }

  /** Returns the version that a {@code get} found, which is 0 for an absent row. */
  public long getVersion(int operationIndex) {
    return (Long) getField(operationIndex, "version");
  }

  /** Returns the page of a {@code scan}. */
  @SuppressWarnings("unchecked")
  public ScanPage getPage(int operationIndex) {
    var rows = (List<ScannedRow>) getField(operationIndex, "rows");
    return new ScanPage(rows, (String) results.get(operationIndex).get("cursor"));
  }

  /** Returns the sort key that an {@code updateFirstOf} chose. */
  public Key getSortKey(int operationIndex) {
    return Key.decodeJson(getField(operationIndex, "sort_key"));
  }

  @Override
  public String toString() {
    return results.toString();
  }

  private Object getField(int index, String name) {
    if (index >= results.size() || !results.get(index).containsKey(name)) {
      throw new IllegalArgumentException("operation " + index + " has no result with " + name);
    }
    return results.get(index).get(name);
  }
}
