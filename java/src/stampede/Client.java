package stampede;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * A connection to a cluster. Threads share it, and their requests are pipelined.
 *
 * <p>A future fails with a {@link CompletionException} whose cause is a {@link StampedeException}.
 * Cancelling it ends the resends. Its transaction may still commit, but not after a later write of
 * its rows by this client.
 */
public final class Client implements AutoCloseable {
  private final Session session;
  /** Runs the functions of interactive transactions. */
  private final Executor executor;

  /** Creates a client for a connection string, {@code NAME@HOST:PORT,HOST:PORT}. */
  public Client(String cluster) {
    this(ClientOptions.DEFAULT.withCluster(cluster));
  }

  /** Creates a client, which connects at its first request. */
  public Client(ClientOptions options) {
    executor = Objects.requireNonNullElse(options.executor(), ElasticExecutor.INSTANCE);
    session = new Session(options.encodeJson());
  }

  /** Waits until the client has reached the cluster. Other methods do so when they need to. */
  public CompletableFuture<Void> connect() {
    return sendRequest(Json.encodeObject("method", "connect"), response -> null);
  }

  public CompletableFuture<Commit> execute(List<Operation> operations) {
    return execute(operations, CallOptions.DEFAULT);
  }

  /** Runs a one-shot transaction. It is retried until its timeout, and applies at most once. */
  public CompletableFuture<Commit> execute(List<Operation> operations, CallOptions options) {
    return startExecution(operations, options, commit -> commit);
  }

  /** Reads a row, or null if it is absent. */
  public CompletableFuture<Map<String, Object>> get(RowKey key) {
    return startExecution(
        List.of(Operation.get(key)), CallOptions.DEFAULT, commit -> commit.results().getRow(0));
  }

  /** Runs one {@link Operation#scan}. */
  public CompletableFuture<ScanPage> scan(Operation scan) {
    return startExecution(
        List.of(scan), CallOptions.DEFAULT, commit -> commit.results().getPage(0));
  }

  public <T> CompletableFuture<T> transact(
      Function<InteractiveTransaction, ? extends CompletionStage<T>> logic) {
    return transact(logic, CallOptions.DEFAULT);
  }

  /**
   * Runs {@code logic} as an interactive transaction, and returns its value.
   *
   * <p>It runs again whenever a row that it read has changed, so it should have no other side
   * effects. Its exception is reported only if its reads were consistent. The value is null if an
   * earlier request committed under the idempotency key.
   */
  public <T> CompletableFuture<T> transact(
      Function<InteractiveTransaction, ? extends CompletionStage<T>> logic, CallOptions options) {
    if (options.retainResults() || options.consistency() != null) {
      throw new IllegalArgumentException("retainResults and consistency apply only to execute");
    }
    return new InteractiveCall<T>(session, executor, logic).startCall(options);
  }

  /**
   * Returns a new idempotency key. It is stored with the rows whose partition key is {@code scope},
   * such as the shopper, so it adds no partition to their transactions. "" is no scope.
   */
  public CompletableFuture<String> generateKey(String scope) {
    String message = Json.encodeObject("method", "generate_key", "scope", scope);
    return sendRequest(message, response -> (String) response.get("key"));
  }

  /**
   * Returns the definite outcome of a transaction. One that has none yet is cancelled. An undated
   * key needs its {@code age}, at least the time since its first request. Others take null.
   */
  public CompletableFuture<Status> getStatus(IdempotencyKey key, Duration age) {
    String message = Json.encodeObject(
        "method", "get_status",
        "idempotency_key", key.encodeJson(),
        "age_ms", Json.encodeDuration(age));
    return sendRequest(message, Status::decodeResponse);
  }

  /** Like {@link #getStatus}, for a transaction id. */
  public CompletableFuture<Status> getStatusById(String transactionId) {
    String message = Json.encodeObject("method", "get_status", "transaction_id", transactionId);
    return sendRequest(message, Status::decodeResponse);
  }

  /**
   * Scans a table, in no particular order. Each row that exists throughout the scan is returned
   * once. The scan takes no locks and is no snapshot.
   */
  public TableScan scanTable(String table, TableScanOptions options) {
    return new TableScan(session, table, options);
  }

  /** Acknowledges the page that returned {@code cursor}, unless null, and reads the next one. */
  public CompletableFuture<FeedPage> readFeed(String name, Segment segment, String cursor) {
    String message = encodeFeedRequest("read_feed", name, segment, cursor);
    return sendRequest(message, FeedPage::decodeResponse);
  }

  /**
   * Makes a feed readable again after a restore or a lossy recovery. Until then its reads fail with
   * {@link FeedSuspendedException}. Correct the consumer's data from a table scan first.
   */
  public CompletableFuture<Void> resumeFeed(String name, Segment segment) {
    return sendRequest(encodeFeedRequest("resume_feed", name, segment, null), response -> null);
  }

  /** Closes the connections. Running requests fail with {@link OutcomeUnknownException}. */
  @Override
  public void close() {
    session.close();
  }

  private static String encodeFeedRequest(
      String method, String name, Segment segment, String cursor) {
    return Json.encodeObject(
        "method", method,
        "feed", name,
        "segment", segment.index(),
        "segment_count", segment.count(),
        "cursor", cursor);
  }

  private <T> CompletableFuture<T> startExecution(
      List<Operation> operations, CallOptions options, Function<Commit, T> select) {
    String message = options.encodeHeader("execute") + "\n" + options.encodeBody(operations);
    return sendRequest(message, response -> select.apply(Commit.decodeResponse(response)));
  }

  private <T> CompletableFuture<T> sendRequest(
      String message, Function<Map<String, Object>, T> decodeResponse) {
    return session.sendRequest(session.allocateId(), message, decodeResponse);
  }
}
