package stampede;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Starts every task, however many others are blocked.
 *
 * <p>The application's callbacks may wait for a response, or for a lock whose holder does. That
 * deadlocks a bounded pool, and a cached pool alone would start a thread for each task of a burst.
 * This one wakes one more worker at a time, for as long as tasks are queued.
 */
final class ElasticExecutor implements Executor {
  static final ElasticExecutor INSTANCE = new ElasticExecutor();

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  /** Whether a worker is about to poll {@link #tasks}. */
  private final AtomicBoolean isWorkerStarting = new AtomicBoolean();
  private final Runnable worker = this::runTasks;
  private final Executor threads = Executors.newCachedThreadPool(task -> {
    var thread = new Thread(task, "stampede-worker");
    thread.setDaemon(true);
    return thread;
  });

  private ElasticExecutor() {}

  /** If this throws an {@link OutOfMemoryError}, {@code task} may still run. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    startWorker();
  }

  private void startWorker() {
    if (!tasks.isEmpty() && isWorkerStarting.compareAndSet(false, true)) {
      try {
        threads.execute(worker);
      } catch (OutOfMemoryError error) {
        isWorkerStarting.set(false);
        throw error;
      }
    }
  }

  private void runTasks() {
    isWorkerStarting.set(false);
    for (Runnable task; (task = tasks.poll()) != null; ) {
      try {
        startWorker();
      } catch (OutOfMemoryError error) {
        // This worker runs the remaining tasks.
      }
      task.run();
      // A task that restores the interrupt status would otherwise interrupt the next one.
      Thread.interrupted();
    }
  }
}
