package stampede;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * The future of a request. If the application completes it, as {@code cancel} and {@code orTimeout}
 * do, it cancels the request before any dependent action can start a later write.
 */
final class RequestFuture<T> extends CompletableFuture<T> {
  private final Runnable releaseRequest;
  private volatile boolean isReleased;

  RequestFuture(Runnable releaseRequest) {
    this.releaseRequest = releaseRequest;
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    releaseUnlessDone();
    return super.cancel(mayInterruptIfRunning);
  }

  @Override
  public boolean complete(T value) {
    releaseUnlessDone();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    releaseUnlessDone();
    return super.completeExceptionally(error);
  }

  boolean isReleased() {
    return isReleased;
  }

  /** The response to a released request is not the outcome of its call, and is ignored. */
  void deliverValue(T value) {
    if (!isReleased) {
      super.complete(value);
    }
  }

  void deliverFailure(Throwable error) {
    if (!isReleased) {
      super.completeExceptionally(error instanceof CompletionException
          ? error
          : new CompletionException(describeError(error), error));
    }
  }

  /** Returns the text of {@code error}, whose {@code getMessage} may throw. */
  static String describeError(Throwable error) {
    try {
      return String.valueOf(error.toString());
    } catch (RuntimeException | StackOverflowError ignored) {
      return error.getClass().getName();
    }
  }

  private void releaseUnlessDone() {
    if (!isDone()) {
      isReleased = true;
      releaseRequest.run();
    }
  }
}
