package stampede;

import java.util.List;

/** The rows that a table scan selects, and its load. Null stands for the default. */
public record TableScanOptions(
    List<Condition> conditions,
    Integer concurrency,
    Integer maxRowsPerSecond) {
  public static final TableScanOptions DEFAULT =
      new TableScanOptions(null, null, null);

  /** Selects the rows for which all of these hold. */
  public TableScanOptions withConditions(List<Condition> conditions) {
    return new TableScanOptions(conditions, concurrency, maxRowsPerSecond);
  }

  /** Sets the number of requests in flight. Defaults to 8. */
  public TableScanOptions withConcurrency(Integer concurrency) {
    return new TableScanOptions(conditions, concurrency, maxRowsPerSecond);
  }

  public TableScanOptions withMaxRowsPerSecond(Integer maxRowsPerSecond) {
    return new TableScanOptions(conditions, concurrency, maxRowsPerSecond);
  }
}
