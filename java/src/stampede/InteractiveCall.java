package stampede;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;

/** Runs the function of an interactive transaction on each attempt that the library starts. */
final class InteractiveCall<T> {
  private final Session session;
  private final Executor executor;
  private final Function<InteractiveTransaction, ? extends CompletionStage<T>> logic;
  private final RequestFuture<T> result = new RequestFuture<>(this::cancelCall);
  /** The id of the running request, and then of its attempt. */
  private long id;
  /** The end of the last attempt. Its timer keeps this call reachable until it is complete. */
  private CompletableFuture<Runnable> lastEnd;

  InteractiveCall(
      Session session,
      Executor executor,
      Function<InteractiveTransaction, ? extends CompletionStage<T>> logic) {
    this.session = session;
    this.executor = executor;
    this.logic = logic;
  }

  CompletableFuture<T> startCall(CallOptions options) {
    sendStep(options.encodeHeader("begin"), null, null);
    return result;
  }

  private synchronized void cancelCall() {
    session.releaseId(id);
    if (lastEnd != null) {
      lastEnd.complete(() -> { });
    }
  }

  /** Sends {@code message}, after a function that ended with {@code value} or {@code error}. */
  private void sendStep(String message, T value, Throwable error) {
    long stepId = session.allocateId();
    CompletableFuture<Map<String, Object>> response;
    synchronized (this) {
      if (result.isReleased()) {
        return;
      }
      id = stepId;
      response = session.sendRequest(stepId, message, step -> step);
    }
    response.handle((step, failure) -> {
      if (failure != null) {
        result.deliverFailure(failure);
      } else if (step.containsKey("commit")) {
        result.deliverValue(Commit.decodeResponse(step).isReplay() ? null : value);
      } else if (step.containsKey("attempt_count")) {
        int attemptCount = ((Long) step.get("attempt_count")).intValue();
        var attempt = new InteractiveTransaction(session, stepId, attemptCount);
        var end = createEnd(attempt, (Long) step.get("function_timeout_ms"));
        scheduleAttempt(attempt, end, (Long) step.get("timeout_ms"));
      } else {
        result.deliverFailure(error);
      }
      return null;
    }).exceptionally(this::abandonCall);
  }

  /** Returns a future that takes the first action that ends {@code attempt}, and runs it. */
  private synchronized CompletableFuture<Runnable> createEnd(
      InteractiveTransaction attempt, long timeoutMs) {
    var end = new CompletableFuture<Runnable>();
    lastEnd = end;
    if (result.isReleased()) {
      cancelCall();
    }
    end.thenAccept(Runnable::run).exceptionally(this::abandonCall);
    Runnable reportTimeout = () -> endAttempt(
        attempt, null, new RetryableException("timeout", "the call ended while its function ran"));
    return end.completeOnTimeout(reportTimeout, timeoutMs, TimeUnit.MILLISECONDS);
  }

  /** Runs the function on the executor, unless that refuses it or takes over {@code timeoutMs}. */
  private void scheduleAttempt(
      InteractiveTransaction attempt, CompletableFuture<Runnable> end, long timeoutMs) {
    var start = new CompletableFuture<Void>();
    start.exceptionally(error -> {
      attempt.keepKeyOpen();
      end.complete(() -> endAttempt(attempt, null, createStartFailure(error)));
      return null;
    }).exceptionally(this::abandonCall);
    if (executor != ElasticExecutor.INSTANCE) {
      start.orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }
    try {
      executor.execute(() -> {
        if (start.complete(null)) {
          runAttempt(attempt, end);
        }
      });
    } catch (RuntimeException | OutOfMemoryError error) {
      start.completeExceptionally(error);
    }
  }

  private Throwable createStartFailure(Throwable cause) {
    StampedeException failure;
    if (executor instanceof ExecutorService service && service.isShutdown()) {
      failure = new InvalidRequestException("invalid_request", "the executor is shut down");
    } else if (cause instanceof TimeoutException) {
      failure = new RetryableException("timeout", "the executor did not run the function in time");
    } else {
      failure = new RetryableException("overloaded", "the executor rejected the function");
    }
    return failure.initCause(cause);
  }

  private void runAttempt(InteractiveTransaction attempt, CompletableFuture<Runnable> end) {
    CompletionStage<T> stage;
    try {
      stage = Objects.requireNonNull(logic.apply(attempt), "the function returned null");
    } catch (Throwable error) {
      stage = CompletableFuture.failedFuture(error);
    }
    stage.handle((value, wrapper) -> {
      Throwable error = wrapper;
      while (error instanceof CompletionException && error.getCause() != null) {
        error = error.getCause();
      }
      Throwable cause = error;
      return end.complete(() -> endAttempt(attempt, value, cause));
    }).exceptionally(this::abandonCall);
  }

  private void endAttempt(InteractiveTransaction attempt, T value, Throwable error) {
    sendStep(attempt.encodeEnd(error), value, error);
  }

  /** Ends the call after an error of the client itself, such as an {@link OutOfMemoryError}. */
  private <V> V abandonCall(Throwable cause) {
    cancelCall();
    var failure = new OutcomeUnknownException("outcome_unknown", "the client cannot continue");
    result.deliverFailure(failure.initCause(cause));
    return null;
  }
}
