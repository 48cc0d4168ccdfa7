package stampede;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A scan of a whole table, which starts with its first read. Close it to end it early. */
public final class TableScan implements AutoCloseable {
  private final Session session;
  private String nextMessage;
  private long id;

  TableScan(Session session, String table, TableScanOptions options) {
    this.session = session;
    String header = Json.encodeObject(
        "method", "scan_table",
        "concurrency", options.concurrency(),
        "max_rows_per_s", options.maxRowsPerSecond());
    nextMessage = header + "\n" + Json.encodeObject("table", table, "if", options.conditions());
  }

  /** Returns the next rows, or none at the end. Call it again only once it has returned rows. */
  public synchronized CompletableFuture<List<TableRow>> readRows() {
    String message = nextMessage;
    id = session.allocateId();
    nextMessage = Json.encodeObject("method", "read_rows", "parent_id", id);
    return session.sendRequest(
        id, message, response -> Json.decodeList(response.get("rows"), TableRow::decodeJson));
  }

  @Override
  public synchronized void close() {
    session.releaseId(id);
  }
}
