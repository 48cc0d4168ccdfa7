package stampede;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/** Runs the function of an interactive transaction on each attempt that the library starts. */
final class InteractiveCall<T> {
  private final Session session;
  private final Function<InteractiveTransaction, ? extends CompletionStage<T>> logic;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  /** The id of the running request, and then of its attempt. */
  private long id;

  InteractiveCall(
      Session session, Function<InteractiveTransaction, ? extends CompletionStage<T>> logic) {
    this.session = session;
    this.logic = logic;
  }

  CompletableFuture<T> startCall(CallOptions options) {
    sendStep(options.encodeHeader("begin"), null, null);
    result.exceptionally(error -> cancelCall());
    return result;
  }

  private synchronized T cancelCall() {
    session.releaseId(id);
    return null;
  }

  /** Sends {@code message}, after a function that ended with {@code value} or {@code error}. */
  private void sendStep(String message, T value, Throwable error) {
    long stepId = session.allocateId();
    CompletableFuture<Map<String, Object>> response;
    synchronized (this) {
      if (result.isDone()) {
        cancelCall();
        return;
      }
      id = stepId;
      response = session.sendRequest(stepId, message, step -> step);
    }
    response.whenComplete((step, failure) -> {
      if (failure != null) {
        result.completeExceptionally(failure);
      } else if (step.containsKey("commit")) {
        result.complete(Commit.decodeResponse(step).isReplay() ? null : value);
      } else if (step.containsKey("attempt_count")) {
        int attemptCount = ((Long) step.get("attempt_count")).intValue();
        runAttempt(new InteractiveTransaction(session, stepId, attemptCount));
      } else {
        result.completeExceptionally(new CompletionException(error));
      }
    });
  }

  private void runAttempt(InteractiveTransaction attempt) {
    CompletableFuture.completedFuture(attempt).thenCompose(logic).whenComplete((value, wrapper) -> {
      Throwable error = wrapper;
      while (error instanceof CompletionException && error.getCause() != null) {
        error = error.getCause();
      }
      sendStep(attempt.encodeEnd(error), value, error);
    });
  }
}
