package stampede;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** Completes the future of a request with its response, also during a shortage of heap memory. */
record PendingResponse<T>(
    RequestFuture<T> future, Runnable releaseRequest, Function<Map<String, Object>, T> decode) {
  /** A longer response fails if it does not fit the heap. A shorter one waits for memory. */
  static final int MAX_PREFIX_BYTES = 32 << 10;

  private static final long MEMORY_RETRY_INTERVAL_NS = 10_000_000;

  static void waitForMemory() {
    LockSupport.parkNanos(MEMORY_RETRY_INTERVAL_NS);
  }

  /** Returns the members of {@code json}, or throws its failure. */
  static Map<String, Object> parseResponse(byte[] json) {
    Map<String, Object> response = JsonParser.parseObject(json);
    if (response.containsKey("failure")) {
      throw StampedeException.decodeFailure(response.get("failure"));
    }
    return response;
  }

  /** Takes the response, or only its prefix if {@code shortage} has prevented a copy. */
  void completeFuture(byte[] json, OutOfMemoryError shortage) {
    while (true) {
      try {
        if (shortage == null) {
          decodeResponse(json);
        } else {
          releaseRequest.run();
          future.deliverFailure(createMemoryFailure(json, shortage));
        }
        return;
      } catch (OutOfMemoryError error) {
        shortage = json.length > MAX_PREFIX_BYTES ? error : shortage;
        waitForMemory();
      }
    }
  }

  private void decodeResponse(byte[] json) {
    try {
      future.deliverValue(decode.apply(parseResponse(json)));
    } catch (RuntimeException error) {
      future.deliverFailure(error);
    }
  }

  /** The results of a commit and the rows of a failure are the last member of their response. */
  private static StampedeException createMemoryFailure(byte[] json, OutOfMemoryError shortage) {
    var prefix = new String(json, 0, MAX_PREFIX_BYTES, StandardCharsets.UTF_8);
    Map<String, Object> failure = parsePrefix(prefix, "failure", "rows");
    Map<String, Object> commit = parsePrefix(prefix, "commit", "results");
    StampedeException error;
    if (failure != null) {
      error = StampedeException.decodeFailure(failure);
    } else if (commit != null
        && (commit.get("transaction_id") != null || (Boolean) commit.get("is_replay"))) {
      commit.putAll(Map.of("kind", "outcome_unknown", "code", "outcome_unknown"));
      commit.put("message", "the transaction has committed, but its results do not fit the heap");
      commit.put("rows", List.of());
      error = StampedeException.decodeFailure(commit);
    } else if (prefix.startsWith("{\"failure\":") || prefix.startsWith("{\"status\":")) {
      error = new OutcomeUnknownException("outcome_unknown", "the outcome does not fit the heap");
    } else {
      error = new RetryableException("out_of_memory", "the rows do not fit the heap");
    }
    error.initCause(shortage);
    return error;
  }

  /** Returns the object {@code name} with an empty array as its {@code lastMember}, or null. */
  private static Map<String, Object> parsePrefix(String prefix, String name, String lastMember) {
    String separator = ",\"" + lastMember + "\":";
    int end = prefix.indexOf(separator);
    if (!prefix.startsWith("{\"" + name + "\":") || end < 0) {
      return null;
    }
    byte[] json = (prefix.substring(0, end) + separator + "[]}}").getBytes(StandardCharsets.UTF_8);
    return Json.asObject(JsonParser.parseObject(json).get(name));
  }
}
