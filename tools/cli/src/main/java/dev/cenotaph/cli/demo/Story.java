package dev.cenotaph.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.cenotaph.cli.remote.RowCounts;
import dev.cenotaph.client.Job;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The demo's steps. Two customers are erased, while all the others carry on. */
final class Story {
  static final String PRIMARY = "ledger";
  private static final String REPLICA = "ledger-replica-a";
  private static final String STOPPED_STORE = "search";
  private static final int ROWS_PER_STORE = 3;
  private static final int LATE_ROWS = 25;

  private final Narrator narrator;
  private final DemoCluster demoCluster;
  private final Operator operator;
  private final Business business;
  private final List<Customer> customers =
      IntStream.range(0, Business.CUSTOMERS).mapToObj(Customer::number).toList();
  private final Customer first = customers.get(0);
  private final Customer second = customers.get(1);
  private final List<Customer> bystanders = customers.subList(2, customers.size());

  Story(Narrator narrator, DemoCluster demoCluster, Operator operator, Business business) {
    this.narrator = narrator;
    this.demoCluster = demoCluster;
    this.operator = operator;
    this.business = business;
  }

  void tell() throws IOException {
    Business.StalledWorker worker = load();
    erase();
    race(worker);
    outage();
    restore();
    PatrolChapters aftercare = new PatrolChapters(narrator, demoCluster, operator, first);
    aftercare.plant(REPLICA);
    aftercare.purge(PRIMARY, bystanders.get(0));
    new TakeoverChapter(narrator, demoCluster, operator, business, PRIMARY).tell(bystanders, first);
    proof();
    new ProofChapter(narrator, operator.api()).show(first, second);
  }

  private Business.StalledWorker load() throws IOException {
    narrator.chapter("Quillmark, a finance company, opens for business");
    customers.forEach(customer -> business.serve(customer, ROWS_PER_STORE));
    narrator.await("the customers' rows", business::settled);
    narrator.say("Loaded %d rows for %d customers.", business.accepted(), customers.size());
    narrator.await("the replicas", () -> inEveryStore(first) && inEveryStore(second));
    operator.api().backup(node(REPLICA));
    narrator.say("Backed up %s, with the rows of %s in it.", REPLICA, first.name());
    business.serve(first, PRIMARY, LATE_ROWS);
    narrator.await("the rows after the backup", business::settled);

    Business.StalledWorker worker = business.startWorkers(first);
    business.startTraffic(bystanders);
    narrator.say("Apps and payment workers are writing, and will go on throughout.");
    Job job = narrator.await("a worker to take the job", worker.job());
    narrator.say(
        "A worker takes the job \"%s\" at generation %d, and stalls.",
        job.value().toStringUtf8(), job.generation());
    return worker;
  }

  private void erase() throws IOException {
    narrator.chapter(first.name() + " (" + first.id() + ") asks to be forgotten");
    RowCounts before = operator.count(first);
    narrator.check(
        inEveryStore(first),
        "All %d stores hold their data, %d rows in all.",
        before.rows().size(),
        before.total());
    Stopwatch clock = Stopwatch.createStarted();
    EraseResult erasure = operator.erase(first);
    narrator.say(
        "Erasure %d is acknowledged after %d ms, with a tombstone at generation %d.",
        erasure.getErasureId(), clock.elapsed().toMillis(), erasure.getGeneration());
    CompletableFuture<Long> completeMs =
        operator.completion(erasure).thenApply(done -> clock.elapsed().toMillis());
    narrator.check(operator.exportedRows(first) == 0, "From then on, an export finds nothing.");
    long tookMs = narrator.await("the erasure to complete", completeMs);
    narrator.check(
        gone(first), "It is complete after %d ms, and every store counts 0 rows.", tookMs);
  }

  private void race(Business.StalledWorker worker) throws IOException {
    narrator.chapter("The stalled worker wakes up, and tries to book the payment");
    worker.wake().complete(null);
    Outcome outcome = narrator.await("the worker's write", worker.outcome());
    narrator.check(
        outcome instanceof Outcome.Erased, "The ledger refuses the write: the customer is erased.");
    List<JsonNode> events = operator.audit(first, "write_refused");
    narrator.check(
        events.size() == 1
            && events.get(0).path("store").asText().equals(PRIMARY)
            && events.get(0).path("observed_generation").asLong() == Generations.FIRST,
        "The audit log has the event:%n      %s",
        events);
    Write retry =
        Write.put(
            first.id(),
            events.get(0).path("expected_generation").asLong(),
            "payment/retry",
            worker.job().join().value());
    Outcome again = narrator.await("the second write", business.store(PRIMARY).tryWrite(retry));
    narrator.check(
        again instanceof Outcome.Erased,
        "Trying again with the new generation, %d, is refused too.",
        retry.generation());
  }

  private void outage() throws IOException {
    narrator.chapter(
        "The "
            + STOPPED_STORE
            + " store crashes, and "
            + second.name()
            + " ("
            + second.id()
            + ") asks to be forgotten");
    business.expectOutage(STOPPED_STORE);
    demoCluster.kill(node(STOPPED_STORE));
    EraseResult erasure = operator.erase(second);
    narrator.await(
        "the other stores", () -> operator.progress(erasure).getPendingStoresCount() <= 1);
    List<String> pending = operator.progress(erasure).getPendingStoresList();
    narrator.check(
        pending.equals(List.of(STOPPED_STORE)),
        "Erasure %d stays partial, and names what it waits for: %s.",
        erasure.getErasureId(),
        pending);
    demoCluster.start(node(STOPPED_STORE));
    narrator.say("Started %s again.", STOPPED_STORE);
    narrator.await(STOPPED_STORE + " to serve", () -> demoCluster.serves(node(STOPPED_STORE)));
    narrator.await("the erasure to complete", operator.completion(erasure));
    narrator.await("every store to answer", () -> operator.count(second).unknown().isEmpty());
    narrator.check(gone(second), "The erasure completes by itself, and every store counts 0 rows.");
  }

  private void restore() throws IOException {
    narrator.chapter(REPLICA + " is restored from the backup taken before both erasures");
    String node = node(REPLICA);
    demoCluster.kill(node);
    demoCluster.restore(node);
    long primaryEnd = operator.figure(node(PRIMARY), "applied_offset");
    demoCluster.start(node);
    LongAdder reads = new LongAdder();
    LongAdder rowsServed = new LongAdder();
    narrator.await(
        REPLICA + " to catch up",
        () -> {
          reads.increment();
          Optional<Integer> rows = read(REPLICA, first);
          rows.ifPresent(rowsServed::add);
          return demoCluster.serves(node)
              && rows.isPresent()
              && operator.figure(node, "applied_offset") >= primaryEnd;
        });
    narrator.check(
        rowsServed.sum() == 0,
        "None of %d reads, sent from its start until it had caught up, returned an erased row.",
        reads.sum());
    long refused = operator.figure(node, "replay_refused_records");
    narrator.check(
        refused >= LATE_ROWS,
        "Replaying the ledger's log, it refused %d records of the erased customers.",
        refused);
    narrator.check(
        read(REPLICA, bystanders.get(0)).orElse(0) >= ROWS_PER_STORE,
        "It still has the rows of %s, who was not erased.",
        bystanders.get(0).name());
  }

  private void proof() throws IOException {
    narrator.chapter("The proof: each store's own count, from beneath the read filter");
    business.stopTraffic();
    narrator.await("the last writes", business::settled);
    List<Customer> shown = List.of(first, second, bystanders.get(0));
    List<RowCounts> counts = shown.stream().map(operator::count).toList();
    narrator.say("%-20s%s", "", columns(shown, Customer::name));
    for (String store : counts.get(0).rows().keySet()) {
      narrator.say("%-20s%s", store, columns(counts, count -> count.rows().get(store)));
    }
    narrator.check(
        gone(first) && gone(second), "Both erased customers are at 0 rows in every store.");
    narrator.check(
        operator.audit(first, "erasure_requested").size() == 1
            && operator.audit(second, "erasure_requested").size() == 1,
        "The audit log holds both requests.");
    narrator.check(
        business.settled(),
        "All %d of the apps' writes were accepted; only those to the crashed store needed a retry.",
        business.accepted());
  }

  private static <T> String columns(List<T> items, Function<T, @Nullable Object> cell) {
    return items.stream()
        .map(item -> "%18s".formatted(cell.apply(item)))
        .collect(Collectors.joining());
  }

  /** How many rows an app's read returns, or nothing if the store does not answer it. */
  private Optional<Integer> read(String store, Customer customer) {
    return business
        .store(store)
        .list(customer.id(), "", Limits.PAGE_ROWS)
        .handle((page, refusal) -> Optional.ofNullable(page).map(RowPage::getRowsCount))
        .join();
  }

  private boolean inEveryStore(Customer customer) {
    RowCounts counts = operator.count(customer);
    return counts.unknown().isEmpty() && !counts.rows().containsValue(0L);
  }

  private boolean gone(Customer customer) {
    RowCounts counts = operator.count(customer);
    return counts.unknown().isEmpty() && counts.total() == 0;
  }

  private static String node(String store) {
    return store + "-0";
  }
}
