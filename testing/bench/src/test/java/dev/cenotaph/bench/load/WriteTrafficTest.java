package dev.cenotaph.bench.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteTrafficTest {
  @TempDir Path temp;
  private Run run;

  @BeforeEach
  void open() throws IOException {
    run = new Run(Fixtures.workload(""), new Stores(Fixtures.cluster()), 0, new History(temp));
  }

  @AfterEach
  void close() {
    run.tasks.close();
  }

  @Test
  void writesFollowTheWorkloadsShares() throws Exception {
    List<Event.Write> writes =
        send((client, store, write, to) -> to.accept(new Outcome.Accepted()));
    int ledger = run.stores.number("ledger");
    assertThat(writes).hasSize(2000);
    assertThat(writes).filteredOn(w -> w.store() == ledger).hasSizeBetween(1400, 1600);
    assertThat(writes).filteredOn(w -> !run.population.live(w.subject())).hasSizeBetween(150, 250);
    assertThat(writes)
        .filteredOn(w -> w.key() != w.id())
        .hasSizeBetween(210, 330)
        .allMatch(w -> w.store() == ledger);
    assertThat(
            writes.stream()
                .collect(groupingBy(Event.Write::key, mapping(Event.Write::stream, toSet())))
                .values())
        .allMatch(streams -> streams.size() == 1 && !streams.contains(Event.NONE));
  }

  @Test
  void everyAttemptIsRecorded() throws Exception {
    Set<Write> tried = ConcurrentHashMap.newKeySet();
    List<Event.Write> attempts =
        send(
            (client, store, write, to) ->
                to.accept(tried.add(write) ? new Outcome.Unknown("cut") : new Outcome.Accepted()));
    assertThat(
            attempts.stream()
                .collect(groupingBy(Event.Write::id, mapping(Event.Write::outcome, toList())))
                .values())
        .hasSize(2000)
        .containsOnly(List.of(Event.Outcome.UNKNOWN, Event.Outcome.ACCEPTED));
    assertThat(run.meters.bystanderFailures.sum()).isZero();
  }

  @Test
  void aFailureIsExcusedOnlyOnANodeUnderAFault() throws Exception {
    run.health.begin(run.stores.nodeNumber("ledger-0"));
    run.health.begin(run.stores.nodeNumber("ledger-1"));
    List<Event.Write> writes =
        send((client, store, write, to) -> to.accept(new Outcome.Invalid("no")));
    int warehouse = run.stores.number("warehouse");
    assertThat(writes)
        .filteredOn(w -> w.store() == warehouse && run.population.live(w.subject()))
        .isNotEmpty()
        .hasSize(run.meters.bystanderFailures.intValue());
  }

  private List<Event.Write> send(Writer.Sink sink) throws Exception {
    Writer writer = new Writer(run, sink);
    run.clock.startTraffic(0, run.workload.durationS());
    run.tasks.await(WriteTraffic.start(run, writer, (draft, shard) -> {}));
    writer.drain();
    run.history.stop();
    List<Event.Write> writes = new ArrayList<>();
    for (Path part : new History(temp).parts()) {
      History.read(part).forEach(event -> writes.add((Event.Write) event));
    }
    writes.sort(Comparator.comparingLong(Event.Write::sentUs));
    return writes;
  }
}
