import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Scanner;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import stampede.AccessDeniedException;
import stampede.CallOptions;
import stampede.Change;
import stampede.Client;
import stampede.ClientOptions;
import stampede.Commit;
import stampede.Condition;
import stampede.ConditionFailedException;
import stampede.Consistency;
import stampede.FeedPage;
import stampede.FunctionFailedException;
import stampede.IdempotencyKey;
import stampede.InteractiveTransaction;
import stampede.InvalidRequestException;
import stampede.Key;
import stampede.Operation;
import stampede.OutcomeUnknownException;
import stampede.Placeholder;
import stampede.Results;
import stampede.RetryableException;
import stampede.RowKey;
import stampede.ScanPage;
import stampede.ScannedRow;
import stampede.Segment;
import stampede.StampedeException;
import stampede.Status;
import stampede.TableRow;
import stampede.TableScan;
import stampede.TableScanOptions;

/** The scenarios of the conformance suite in Java. driver.py describes them. */
public final class Driver {
  private static final Map<Class<?>, String> ERROR_KINDS =
      Map.of(
          AccessDeniedException.class, "access_denied",
          ConditionFailedException.class, "condition_failed",
          FunctionFailedException.class, "function_failed",
          InvalidRequestException.class, "invalid_request",
          OutcomeUnknownException.class, "outcome_unknown",
          RetryableException.class, "retryable",
          IllegalStateException.class, "own_error");
  private static final Condition IN_STOCK = Condition.gte("available", 1);
  private static final CallOptions UNTIL_SETTLED = CallOptions.DEFAULT.withUntilSettled(true);
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
  private final AtomicInteger counter = new AtomicInteger();
  private final Client client;
  private final String table;
  private final String argument;

  private Driver(Client client, String table, String argument) {
    this.client = client;
    this.table = table;
    this.argument = argument;
  }

  /** Takes the scenario, the table, the argument and the default timeout in milliseconds. */
  public static void main(String[] arguments) {
    var timeout = Duration.ofMillis(Long.parseLong(arguments[3]));
    try (var client = new Client(ClientOptions.DEFAULT.withTimeout(timeout))) {
      Map<String, Consumer<Driver>> scenarios =
          Map.ofEntries(
              Map.entry("copy_values", Driver::copyValues),
              Map.entry("check_out", Driver::checkOut),
              Map.entry("scan_pages", Driver::scanPages),
              Map.entry("scan_table", Driver::scanTable),
              Map.entry("read_feed", Driver::readFeed),
              Map.entry("put_row", Driver::putRow),
              Map.entry("use_ended_attempt", Driver::useEndedAttempt),
              Map.entry("read_concurrently", Driver::readConcurrently),
              Map.entry("cancel_read", Driver::cancelRead),
              Map.entry("fail_function", Driver::failFunction),
              Map.entry("ignore_invalid_write", Driver::ignoreInvalidWrite),
              Map.entry("cancel_write", Driver::cancelWrite),
              Map.entry("wait_in_function", Driver::waitInFunction),
              Map.entry("overwrite_drafts", Driver::overwriteDrafts),
              Map.entry("read_stale_reference", Driver::readStaleReference),
              Map.entry("read_under_lock", Driver::readUnderLock),
              Map.entry("clear_expiry_updates", Driver::clearExpiryUpdates),
              Map.entry("query_without_age", Driver::queryWithoutAge),
              Map.entry("put_object", Driver::putObject),
              Map.entry("use_small_executor", Driver::useSmallExecutor),
              Map.entry("exhaust_heap", Driver::exhaustHeap),
              Map.entry("drop_cancelled_call", Driver::dropCancelledCall),
              Map.entry("outlast_timeout", Driver::outlastTimeout),
              Map.entry("pay_until_settled", Driver::payUntilSettled),
              Map.entry("run_checkouts", Driver::runCheckouts));
      scenarios.get(arguments[0]).accept(new Driver(client, arguments[1], arguments[2]));
    }
  }

  private static void printLine(Object... words) {
    System.out.println(Stream.of(words).map(String::valueOf).collect(Collectors.joining(" ")));
  }

  private static void printStatus(CompletableFuture<Status> status) {
    printLine(status.join().outcome().name().toLowerCase(Locale.ROOT));
  }

  private static Throwable printOutcome(CompletableFuture<?> request) {
    try {
      request.join();
      printLine("ok");
      return null;
    } catch (CompletionException wrapper) {
      printLine(ERROR_KINDS.getOrDefault(wrapper.getCause().getClass(), wrapper.toString()));
      return wrapper.getCause();
    }
  }

  private String synchronizeWithSuite(String message) {
    printLine(message);
    return input.hasNextLine() ? input.nextLine() : null;
  }

  private RowKey locateRow(String key) {
    return RowKey.of(table, key);
  }

  private Operation createDebit(String key) {
    return Operation.update(locateRow(key)).add("balance", -30);
  }

  private CompletableFuture<Void> bufferDebit(InteractiveTransaction transaction) {
    return DONE.thenRun(() -> transaction.write(createDebit("account")));
  }

  private void runTasks(Function<Integer, CompletableFuture<?>> startTask) {
    var tasks = IntStream.range(0, Integer.parseInt(argument)).boxed().map(startTask).toList();
    tasks.forEach(CompletableFuture::join);
  }

  private void copyValues() {
    Key key = Key.of(new byte[] {-1, 0});
    ScannedRow scanned = client.scan(Operation.scan(table, key)).join().rows().get(0);
    Condition isUnchanged = Condition.hasVersion(scanned.version());
    var literals =
        Map.of("max", Long.MAX_VALUE, "min", Long.MIN_VALUE, "odd", (1L << 53) + 1, "float", 2.0);
    var operations = List.of(
        Operation.check(new RowKey(table, key, scanned.sortKey()), isUnchanged),
        Operation.put(new RowKey(table, Key.of("copy"), scanned.sortKey()), scanned.row()),
        Operation.put(locateRow("literals"), literals));
    client.execute(operations).join();
  }

  private void checkOut() {
    Placeholder chosen = Placeholder.chosenBy(0);
    var hold = Map.of("warehouse", chosen, "time", Placeholder.COMMIT_TIME);
    var checkout = List.of(
        Operation.updateFirstOf(table, Key.of("lamp"), List.of(Key.of("east"), Key.of("north")))
            .add("available", -1).addCondition(IN_STOCK).setLabel("sold_out").returnOnFailure(),
        Operation.put(RowKey.of(table, "lamp", "hold"), hold).setTtl(Duration.ofMinutes(10))
            .addExpiryUpdate(table, Key.of("lamp"), chosen, Map.of("available", 1L)),
        Operation.update(locateRow("ada"))
            .set("name", "Ada").remove("coupon").append("items", List.of("lamp"))
            .addCondition(Condition.lte("bought", 1).withDefault(0)),
        Operation.delete(locateRow("cart")),
        Operation.get(locateRow("ada")));
    String key = client.generateKey("ada").join();
    CallOptions options = CallOptions.DEFAULT.withIdempotencyKey(key).withRetainResults(true);
    for (int index = 0; index < 2; index++) {
      Commit commit = client.execute(checkout, options).join();
      Results results = commit.results();
      printLine(commit.isReplay(), results.getSortKey(0), results.getRow(4).get("name"));
      if (commit.transactionId() != null) {
        printStatus(client.getStatusById(commit.transactionId()));
      }
    }
    printStatus(client.getStatus(IdempotencyKey.of(key), null));
    var error = (StampedeException) printOutcome(client.execute(checkout, UNTIL_SETTLED));
    printLine(error.getCode(), error.getLabel(), error.getOperationIndex(), error.getRows().size());
    printStatus(client.getStatus(error.getIdempotencyKey(), null));
  }

  private void scanPages() {
    Operation scan = Operation.scan(table, Key.of("ada"));
    scan.setPrefix(Key.of("order")).setLimit(2).setReverse(true);
    CallOptions options = CallOptions.DEFAULT.withConsistency(Consistency.SNAPSHOT);
    ScanPage page;
    do {
      page = client.execute(List.of(scan), options).join().results().getPage(0);
      printLine(page.rows().stream().map(ScannedRow::sortKey).toArray());
      scan.setCursor(page.cursor());
    } while (page.cursor() != null);
  }

  private void scanTable() {
    var options = TableScanOptions.DEFAULT.withConditions(List.of(IN_STOCK));
    try (TableScan scan = client.scanTable(table, options)) {
      for (List<TableRow> rows; !(rows = scan.readRows().join()).isEmpty(); ) {
        rows.forEach(row -> printLine(row.key(), row.row().get("available")));
      }
    }
  }

  private void readFeed() {
    FeedPage page = client.readFeed(table, Segment.ALL, null).join();
    while (!page.changes().isEmpty()) {
      for (Change change : page.changes()) {
        printLine(
            change.partition(),
            String.format("%032x", change.position()),
            change.kind().name().toLowerCase(Locale.ROOT),
            change.key().key(),
            change.row() == null ? 0 : change.row().get("available"));
      }
      page = client.readFeed(table, Segment.ALL, page.cursor()).join();
    }
    client.resumeFeed(table, Segment.ALL).join();
  }

  private void putRow() {
    var row = Map.of("blob", new byte[Integer.parseInt(argument)]);
    printOutcome(client.execute(List.of(Operation.put(locateRow("key"), row))));
  }

  private void useEndedAttempt() {
    var attempts = new ArrayList<InteractiveTransaction>();
    client.transact(transaction -> {
      transaction.get(locateRow("coupon")).join();
      if (attempts.isEmpty()) {
        client.execute(List.of(Operation.put(locateRow("coupon"), Map.of()))).join();
      } else {
        printOutcome(bufferDebit(attempts.get(0)));
        printOutcome(attempts.get(0).get(locateRow("cart")));
      }
      attempts.add(transaction);
      return bufferDebit(transaction);
    }).join();
    printLine(attempts.get(1).getAttemptCount());
    printOutcome(bufferDebit(attempts.get(1)));
  }

  private void readConcurrently() {
    runTasks(index -> client.transact(transaction -> {
      String shopper = index.toString();
      var coupon = transaction.write(createDebit(shopper)).get(RowKey.of(table, shopper, "coupon"));
      // More functions block here at once than the common pool allows.
      var account = transaction.get(locateRow(shopper)).join();
      return coupon.thenRun(() -> transaction.write(Operation.put(locateRow(shopper), account)));
    }, UNTIL_SETTLED));
  }

  private void cancelRead() {
    printOutcome(client.transact(transaction -> {
      transaction.write(createDebit("account"));
      synchronizeWithSuite("ready");
      return transaction.get(locateRow("recommendation"))
          .orTimeout(100, TimeUnit.MILLISECONDS)
          .handle((row, error) -> error == null ? null : synchronizeWithSuite("cancelled"))
          .thenRun(() -> transaction.write(Operation.insert(locateRow("order"), Map.of())));
    }));
  }

  private void failFunction() {
    Function<InteractiveTransaction, CompletableFuture<Void>> runAttempt = transaction -> {
      transaction.write(createDebit("account"));
      Exception cause = Map.of(
          "transient", new RetryableException("timeout", ""),
          "timeout", new HttpTimeoutException(""),
          "connection", new UnknownHostException()).get(argument);
      throw new IllegalStateException("unpaired " + Character.MIN_SURROGATE, cause);
    };
    CallOptions options = CallOptions.DEFAULT.withIdempotencyKey(client.generateKey("").join());
    printOutcome(client.transact(runAttempt, options.withUntilSettled(true)));
    printOutcome(client.transact(this::bufferDebit, options));
    printOutcome(client.transact(runAttempt, options));
  }

  private void ignoreInvalidWrite() {
    Operation write = argument.equals("value")
        ? Operation.put(locateRow("order"), Map.of("note", "" + Character.MIN_SURROGATE))
        : Operation.delete(RowKey.of("$reserved", "key"));
    printOutcome(client.transact(transaction -> bufferDebit(transaction)
        .thenRun(() -> transaction.write(write))
        .exceptionally(error -> null)));
  }

  private Operation createCart(int quantity) {
    return Operation.put(locateRow("cart"), Map.of("quantity", quantity));
  }

  private void cancelWrite() {
    var order = List.of(createCart(1), Operation.put(locateRow("cancelled_order"), Map.of()));
    client.execute(List.of(Operation.delete(locateRow("absent"))), UNTIL_SETTLED).join();
    scanTable();
    synchronizeWithSuite("ready");
    CompletableFuture<?> call = argument.equals("one_shot")
        ? client.execute(order)
        : client.transact(transaction -> DONE.thenRun(() -> order.forEach(transaction::write)));
    synchronizeWithSuite("started");
    call.cancel(false);
    synchronizeWithSuite("cancelled");
    client.execute(List.of(createCart(2))).join();
    scanTable();
  }

  private void overwriteDrafts() {
    client.execute(List.of(Operation.delete(locateRow("absent"))), UNTIL_SETTLED).join();
    for (int index = 0; index < 200; index++) {
      var cart = locateRow(String.valueOf(index));
      var draft = List.of(
          Operation.put(locateRow("draft-" + index), Map.of()), Operation.put(cart, Map.of()));
      CompletableFuture<?> call = argument.equals("one_shot")
          ? client.execute(draft)
          : client.transact(transaction -> DONE.thenRun(() -> draft.forEach(transaction::write)));
      var finalWrite = call.handle((value, error) ->
          client.execute(List.of(Operation.put(cart, Map.of("quantity", 2)))));
      LockSupport.parkNanos(2000L * index);
      call.cancel(false);
      finalWrite.join().join();
    }
  }

  private void readStaleReference() {
    printOutcome(client.transact(transaction -> {
      Object order = transaction.get(locateRow("cart")).join().get("order");
      if (order.equals(1L)) {
        var replacement = List.of(
            Operation.put(locateRow("cart"), Map.of("order", 2)),
            Operation.delete(locateRow("1")),
            Operation.put(locateRow("2"), Map.of()));
        client.execute(replacement).join();
      }
      Objects.requireNonNull(transaction.get(locateRow(order.toString())).join());
      return bufferDebit(transaction);
    }));
  }

  private synchronized CompletableFuture<Void> debitAfterRead(InteractiveTransaction transaction) {
    transaction.get(locateRow("price")).join();
    return bufferDebit(transaction);
  }

  private void readUnderLock() {
    runTasks(index -> client.transact(this::debitAfterRead));
  }

  private void clearExpiryUpdates() {
    Operation update = Operation.update(RowKey.of(table, "lamp", "hold")).set("quantity", 0);
    client.execute(List.of(update.setTtl(Duration.ofMinutes(10)).clearExpiryUpdates())).join();
  }

  private void queryWithoutAge() {
    printStatus(client.getStatus(new IdempotencyKey("key-" + table, "", null), null));
  }

  private void putObject() {
    try {
      var row = Map.of("total", new BigDecimal("9.99"));
      client.execute(List.of(Operation.put(locateRow("order"), row))).join();
    } catch (IllegalArgumentException error) {
      printLine("rejected");
    }
  }

  /** Overfills an executor with ARGUMENT calls of each kind, blocks it, and shuts it down. */
  private void useSmallExecutor() {
    var executor = new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(64));
    try (var other = new Client(ClientOptions.DEFAULT.withExecutor(executor))) {
      runTasks(index -> other.execute(List.of(createDebit("account")), UNTIL_SETTLED));
      runTasks(index -> other.transact(this::debitAfterRead, UNTIL_SETTLED));
      CallOptions options = CallOptions.DEFAULT.withTimeout(Duration.ofMillis(200));
      Runnable waitForFunction = () -> printOutcome(other.transact(this::bufferDebit, options));
      CompletableFuture.runAsync(waitForFunction, executor).join();
      executor.shutdown();
      printOutcome(other.execute(List.of(createDebit("account")), UNTIL_SETTLED));
      printOutcome(other.transact(this::bufferDebit, UNTIL_SETTLED));
    }
  }

  /** Commits a debit with large results while the heap is full, and another one afterward. */
  private void exhaustHeap() {
    var debit = List.of(createDebit("account"));
    client.execute(debit).join();
    var blocks = new ArrayList<byte[]>(4096);
    try {
      while (true) {
        blocks.add(new byte[64 << 10]);
      }
    } catch (OutOfMemoryError error) {
      for (int index = 0; index < 48; index++) {
        blocks.remove(blocks.size() - 1);
      }
    }
    var call = client.execute(List.of(debit.get(0), Operation.scan(table, Key.of("lamp"))));
    call.exceptionally(error -> null).join();
    blocks.clear();
    printLine(((StampedeException) printOutcome(call)).getTransactionId());
    printOutcome(client.execute(debit));
  }

  private void outlastTimeout() {
    Executor delayed = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);
    printOutcome(client.transact(
        transaction -> DONE.thenComposeAsync(ignored -> bufferDebit(transaction), delayed),
        CallOptions.DEFAULT.withTimeout(Duration.ofMillis(200))));
  }

  private WeakReference<?> cancelWaitingCall() {
    var start = new CompletableFuture<Void>();
    var call = client.transact(transaction -> {
      start.complete(null);
      return new CompletableFuture<>();
    }, CallOptions.DEFAULT.withUntilSettled(true));
    start.join();
    call.cancel(false);
    return new WeakReference<>(call);
  }

  private void dropCancelledCall() {
    var call = cancelWaitingCall();
    for (int count = 0; count < 100 && !call.refersTo(null); count++) {
      System.gc();
      LockSupport.parkNanos(100_000_000);
    }
    System.out.println(call.refersTo(null) ? "collected" : "retained");
  }

  private void waitInFunction() {
    CallOptions options = CallOptions.DEFAULT.withIdempotencyKey(client.generateKey("").join());
    boolean untilSettled = argument.equals("until_settled");
    printOutcome(client.transact(
        transaction -> bufferDebit(transaction).thenCompose(ignored -> new CompletableFuture<>()),
        options.withTimeout(Duration.ofMillis(200)).withUntilSettled(untilSettled)));
    printOutcome(client.transact(this::bufferDebit, options));
  }

  private CompletableFuture<Void> runPayment(InteractiveTransaction transaction) {
    if (counter.incrementAndGet() > 1 && argument.equals("failing")) {
      transaction.keepKeyOpen();
      throw new IllegalStateException();
    }
    if (counter.get() > 1 && argument.equals("unprintable")) {
      transaction.keepKeyOpen();
      throw new IllegalStateException() {
        @Override
        public String getMessage() {
          throw new UnsupportedOperationException();
        }
      };
    }
    return bufferDebit(transaction);
  }

  private void payUntilSettled() {
    client.execute(List.of(Operation.delete(locateRow("absent"))), UNTIL_SETTLED).join();
    scanTable();
    var timeout = Duration.ofMillis(Long.parseLong(synchronizeWithSuite("ready")));
    CallOptions options = UNTIL_SETTLED.withTimeout(timeout);
    CompletableFuture<?> call = argument.equals("one_shot")
        ? client.execute(List.of(createDebit("account")), options)
        : client.transact(this::runPayment, options);
    if ("close".equals(synchronizeWithSuite("started"))) {
      client.close();
    }
    var error = (StampedeException) printOutcome(call);
    if (error != null) {
      printLine(error.getIdempotencyKey().name());
    }
  }

  private void runShopper(int checkoutCount, CompletableFuture<Void> end) {
    if (checkoutCount == 0) {
      end.complete(null);
      return;
    }
    int orderNumber = counter.incrementAndGet();
    String shopper = "shopper-" + orderNumber;
    String sku = "sku-" + orderNumber % 100;
    var checkout = List.of(
        Operation.update(locateRow(sku)).add("available", -1).addCondition(IN_STOCK),
        createDebit(shopper),
        Operation.insert(RowKey.of(table, shopper, "order"), Map.of("sku", sku, "price", 30)));
    client.execute(checkout, UNTIL_SETTLED).whenComplete((commit, error) -> {
      if (error == null) {
        runShopper(checkoutCount - 1, end);
      } else {
        end.completeExceptionally(error);
      }
    });
  }

  private void runCheckouts() {
    for (String line; (line = synchronizeWithSuite("ready")) != null; ) {
      int checkoutCount = Integer.parseInt(line);
      runTasks(index -> {
        var end = new CompletableFuture<Void>();
        runShopper(checkoutCount, end);
        return end;
      });
    }
  }
}
