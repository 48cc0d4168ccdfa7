package stampede;

import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/**
 * One attempt of an interactive transaction, which threads can share.
 *
 * <p>Writes are buffered, and each read sees those that precede its start. The attempt continues
 * without a read whose future is cancelled or has timed out. Once the function has ended, reads and
 * writes fail with {@link InvalidRequestException}.
 */
public final class InteractiveTransaction {
  private static final List<Class<?>> TRANSIENT_CLASSES =
      List.of(
          RetryableException.class,
          OutcomeUnknownException.class,
          CancellationException.class,
          TimeoutException.class,
          SocketException.class,
          SocketTimeoutException.class,
          UnknownHostException.class);
  /** They are named, because a runtime may lack their module. */
  private static final List<String> TRANSIENT_CLASS_NAMES =
      List.of("java.net.http.HttpTimeoutException", "java.net.http.HttpConnectTimeoutException");

  private final Session session;
  private final long id;
  private final int attemptCount;
  private volatile boolean keepsKeyOpen;

  InteractiveTransaction(Session session, long id, int attemptCount) {
    this.session = session;
    this.id = id;
    this.attemptCount = attemptCount;
  }

  /** Returns the number of this attempt, from 1. */
  public int getAttemptCount() {
    return attemptCount;
  }

  /** Runs any number of {@code get} and {@code scan} operations in one request. */
  public CompletableFuture<Results> read(List<Operation> reads) {
    return startRead(reads, results -> results);
  }

  /** Reads a row, or null if it is absent. */
  public CompletableFuture<Map<String, Object>> get(RowKey key) {
    return startRead(List.of(Operation.get(key)), results -> results.getRow(0));
  }

  /** Runs one {@link Operation#scan}. */
  public CompletableFuture<ScanPage> scan(Operation scan) {
    return startRead(List.of(scan), results -> results.getPage(0));
  }

  /** Buffers a write or a check. After an invalid one, the attempt cannot commit. */
  public InteractiveTransaction write(Operation operation) {
    session.sendImmediateRequest(encodeHeader("write") + "\n" + operation.encodeJson());
    return this;
  }

  /**
   * Declares the exception with which this attempt is about to fail transient, so that the
   * transaction can run again under the same key. That is the default if it is or wraps a {@link
   * RetryableException}, an {@link OutcomeUnknownException}, a cancellation, a timeout or a {@link
   * SocketException}.
   */
  public void keepKeyOpen() {
    keepsKeyOpen = true;
  }

  /** Returns the request that follows the function, which failed unless {@code error} is null. */
  String encodeEnd(Throwable error) {
    if (error == null) {
      return encodeHeader("commit");
    }
    // The encoding replaces unpaired surrogates, which would make the request invalid.
    byte[] message = RequestFuture.describeError(error).getBytes(StandardCharsets.UTF_8);
    return Json.encodeObject(
        "method", "abort",
        "parent_id", id,
        "is_transient", keepsKeyOpen || wrapsTransientError(error),
        "error_code",
        error instanceof StampedeException ? ((StampedeException) error).getCode() : null,
        "error_message", new String(message, StandardCharsets.UTF_8));
  }

  private static boolean wrapsTransientError(Throwable outerError) {
    var errors = new HashSet<Throwable>();
    Throwable error = outerError;
    while (error != null && errors.add(error)) {
      error = error.getCause();
    }
    return errors.stream().anyMatch(InteractiveTransaction::isTransient);
  }

  private static boolean isTransient(Throwable error) {
    return TRANSIENT_CLASS_NAMES.contains(error.getClass().getName())
        || TRANSIENT_CLASSES.stream().anyMatch(type -> type.isInstance(error));
  }

  private String encodeHeader(String method) {
    return Json.encodeObject("method", method, "parent_id", id);
  }

  private <T> CompletableFuture<T> startRead(List<Operation> reads, Function<Results, T> select) {
    return session.sendRequest(
        session.allocateId(),
        encodeHeader("read") + "\n" + CallOptions.DEFAULT.encodeBody(reads),
        response -> select.apply(new Results(response.get("results"))));
  }
}
