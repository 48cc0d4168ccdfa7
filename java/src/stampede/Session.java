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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** Sends messages to the native library. The crate {@code stampede-binding} defines them. */
final class Session {
  /** A response follows its id and its length. */
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

  static {
    loadLibrary();
  }

  private final Map<Long, PendingResponse<?>> pendingResponses = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  /** Calls hold the read lock, so that the session is not freed meanwhile. */
  private final ReadWriteLock lock = new StampedLock().asReadWriteLock();
  /** The native session, or 0 once it is freed. */
  private long address;

  Session(String options) {
    long[] output = new long[1];
    byte[] failure = openSession(options.getBytes(StandardCharsets.UTF_8), output);
    if (failure != null) {
      throw StampedeException.decodeFailure(JsonParser.parseObject(failure).get("failure"));
    }
    this.address = output[0];
    var thread = new Thread(this::dispatchResponses, "stampede-responses");
    thread.setDaemon(true);
    thread.start();
  }

  long allocateId() {
    return lastId.incrementAndGet();
  }

  /** Submits the request before it returns. Completing the future cancels the request. */
  <T> CompletableFuture<T> sendRequest(
      long id, String message, Function<Map<String, Object>, T> decodeResponse) {
    Runnable release = () -> releaseId(id);
    var response = new PendingResponse<T>(new RequestFuture<>(release), release, decodeResponse);
    pendingResponses.put(id, response);
    byte[] immediateResponse = submitMessage(id, message);
    if (immediateResponse != null) {
      pendingResponses.remove(id).completeFuture(immediateResponse, null);
    }
    return response.future();
  }

  /** Sends a request whose response is known at once, and throws its failure. */
  void sendImmediateRequest(String message) {
    PendingResponse.parseResponse(submitMessage(0, message));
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
    for (long batch; (batch = waitForResponses(address)) != 0; freeBatch(batch)) {
      while (!tryDispatchBatch(batch)) {
        PendingResponse.waitForMemory();
      }
    }
    lock.writeLock().lock();
    freeSession(address);
    address = 0;
    lock.writeLock().unlock();
  }

  /** Returns false if the heap is exhausted. A repetition skips the dispatched responses. */
  private boolean tryDispatchBatch(long batch) {
    try {
      ByteBuffer input = wrapBatch(batch);
      for (int offset = 0; offset < input.limit(); ) {
        Long id = input.getLong(offset);
        int length = input.getInt(offset + Long.BYTES);
        PendingResponse<?> response = pendingResponses.get(id);
        if (response != null) {
          dispatchResponse(response, input.slice(offset + HEADER_BYTES, length));
          pendingResponses.remove(id);
        }
        offset += HEADER_BYTES + length;
      }
      return true;
    } catch (OutOfMemoryError error) {
      return false;
    }
  }

  private static void dispatchResponse(PendingResponse<?> response, ByteBuffer input) {
    Runnable task;
    try {
      byte[] json = copyBytes(input, input.limit());
      task = () -> response.completeFuture(json, null);
    } catch (OutOfMemoryError error) {
      if (input.limit() <= PendingResponse.MAX_PREFIX_BYTES) {
        throw error;
      }
      byte[] prefix = copyBytes(input, PendingResponse.MAX_PREFIX_BYTES);
      task = () -> response.completeFuture(prefix, error);
    }
    ElasticExecutor.INSTANCE.execute(task);
  }

  private static byte[] copyBytes(ByteBuffer input, int length) {
    byte[] bytes = new byte[length];
    input.get(0, bytes);
    return bytes;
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

  /** Returns the address of a batch, or 0 once the session is closed and has no requests. */
  private static native long waitForResponses(long address);

  /** The buffer is valid until the batch is freed. */
  private static native ByteBuffer wrapBatch(long batch);

  private static native void freeBatch(long batch);

  private static native void releaseRequest(long address, long id);

  private static native void closeSession(long address);

  private static native void freeSession(long address);
}
