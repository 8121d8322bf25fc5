package dev.cenotaph.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Complete;
import dev.cenotaph.bench.history.Event.Erase;
import dev.cenotaph.bench.history.Event.Intents;
import dev.cenotaph.bench.history.Event.Outcome;
import dev.cenotaph.bench.history.Event.Row;
import dev.cenotaph.bench.history.Event.Write;
import dev.cenotaph.bench.history.History;
import dev.cenotaph.bench.history.Manifest;
import dev.cenotaph.bench.history.Manifest.Disturbance;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.history.Recorder;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.protocol.config.ClusterMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

/** Each bad history has a good one beside it, as like it as possible. All go through the disk. */
abstract class TinyHistories {
  static final Workload WORKLOAD = Fixtures.workload("");
  static final int ANN = 7;
  static final String ANNS_ID = new Names(WORKLOAD.subjects().ids(), Slice.WHOLE, 0).subject(ANN);
  static final Stores STORES = new Stores(Fixtures.cluster());
  static final int SEARCH = STORES.number("search");
  static final int QUEUE = STORES.number("queue-payments");
  static final int LOG = STORES.number("warehouse");
  static final int LOG_REPLICA = STORES.number("warehouse-replica");
  static final Erase ERASE = new Erase(ANN, 2, 1, 100, 200);
  static final Intents INTENT = new Intents(ANN, 1);
  static final Complete COMPLETE = new Complete(ANN, 2, 300);
  private static final Values VALUES = new Values(WORKLOAD.writes());

  @TempDir Path temp;
  final List<Outage> outages = new ArrayList<>();
  final List<Disturbance> disturbances = new ArrayList<>();
  private final ClusterMap cluster;

  TinyHistories(ClusterMap cluster) {
    this.cluster = cluster;
  }

  static Write write(int store, long id, long sentUs, Outcome outcome) {
    return new Write(ANN, store, 1, id, id, sentUs, sentUs + 10, outcome, Event.NONE);
  }

  static Row row(int store, Write write) {
    int digest = VALUES.digestOf(write.id(), STORES.kind(store));
    return new Row(ANN, store, write.generation(), write.key(), digest);
  }

  void passes(Event... events) throws IOException {
    assertThat(violations(events)).isEmpty();
  }

  void breaks(Violation expected, Event... events) throws IOException {
    assertThat(violations(events)).containsOnlyKeys(expected.label());
  }

  private Map<String, Integer> violations(Event... events) throws IOException {
    History history = new History(Files.createTempDirectory(temp, "history"));
    Recorder recorder = new Recorder(history, events.length);
    List.of(events).forEach(recorder::add);
    recorder.finish(
        new Manifest(Manifest.FORMAT, 0, WORKLOAD, cluster, Map.of(), outages, disturbances));
    Findings findings = Checker.check(history);
    assertThat(findings.events()).isEqualTo(events.length);
    return Maps.filterValues(findings.counts(), count -> count > 0);
  }
}
