package stampede;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Sends messages to the native library. The crate {@code stampede-binding} defines them. */
final class Session {
  static {
    loadLibrary();
  }

  private final Map<Long, CompletableFuture<byte[]>> pendingResponses = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private final Executor executor;
  /** Calls hold the read lock, so that the session is not freed meanwhile. */
  private final ReadWriteLock lock = new StampedLock().asReadWriteLock();
  /** The native session, or 0 once it is freed. */
  private long address;

  Session(String options, Executor executor) {
    long[] output = new long[1];
    byte[] failure = openSession(options.getBytes(StandardCharsets.UTF_8), output);
    if (failure != null) {
      throw StampedeException.decodeFailure(JsonParser.parseObject(failure).get("failure"));
    }
    this.address = output[0];
    this.executor = executor;
    var thread = new Thread(this::dispatchResponses, "stampede-responses");
    thread.setDaemon(true);
    thread.start();
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  /** Submits the request before it returns. Any failure of the future cancels the request. */
  <T> CompletableFuture<T> sendRequest(
      long id, String message, Function<Map<String, Object>, T> decodeResponse) {
    var response = new CompletableFuture<byte[]>();
    CompletableFuture<T> result =
        response.thenApplyAsync(json -> decodeResponse.apply(parseResponse(json)), executor);
    pendingResponses.put(id, response);
    byte[] immediateResponse = submitMessage(id, message);
    if (immediateResponse != null) {
      pendingResponses.remove(id).complete(immediateResponse);
    }
    result.exceptionally(error -> {
      releaseId(id);
      return null;
    });
    return result;
  }

  /** Sends a request whose response is known at once, and throws its failure. */
  void sendImmediateRequest(String message) {
    parseResponse(submitMessage(0, message));
  }

  /** Cancels the request {@code id}, or discards its attempt or scan. */
  void releaseId(long id) {
    accessSession(session -> releaseRequest(session, id));
  }

  void close() {
    accessSession(Session::closeSession);
  }

  private byte[] submitMessage(long id, String message) {
    byte[] bytes = message.getBytes(StandardCharsets.UTF_8);
    lock.readLock().lock();
    try {
      return submitRequest(address, id, bytes);
    } finally {
      lock.readLock().unlock();
    }
  }

  private void accessSession(LongConsumer action) {
    lock.readLock().lock();
    try {
      if (address != 0) {
        action.accept(address);
      }
    } finally {
      lock.readLock().unlock();
    }
  }

  private void dispatchResponses() {
    for (byte[] batch; (batch = waitForResponses(address)).length > 0; ) {
      for (ByteBuffer input = ByteBuffer.wrap(batch); input.hasRemaining(); ) {
        long id = input.getLong();
        byte[] response = new byte[input.getInt()];
        input.get(response);
        pendingResponses.remove(id).complete(response);
      }
    }
    lock.writeLock().lock();
    freeSession(address);
    address = 0;
    lock.writeLock().unlock();
  }

  private static Map<String, Object> parseResponse(byte[] json) {
    Map<String, Object> response = JsonParser.parseObject(json);
    if (response.containsKey("failure")) {
      throw StampedeException.decodeFailure(response.get("failure"));
    }
    return response;
  }

  private static void loadLibrary() {
    String name = System.mapLibraryName("stampede_java");
    try (InputStream library = Session.class.getResourceAsStream(name)) {
      Objects.requireNonNull(library, "the jar has no " + name + ": build it on this platform");
      Path path = Files.createTempFile(null, name);
      try {
        System.load(Files.write(path, library.readAllBytes()).toAbsolutePath().toString());
      } finally {
        Files.delete(path);
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot extract " + name + " to java.io.tmpdir", error);
    }
  }

  private static native byte[] openSession(byte[] options, long[] output);

  /** The {@code address} 0 stands for a closed session. */
  private static native byte[] submitRequest(long address, long id, byte[] message);

  private static native byte[] waitForResponses(long address);

  private static native void releaseRequest(long address, long id);

  private static native void closeSession(long address);

  private static native void freeSession(long address);
}
