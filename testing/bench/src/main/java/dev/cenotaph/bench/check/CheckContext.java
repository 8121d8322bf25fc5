package dev.cenotaph.bench.check;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Manifest;
import dev.cenotaph.bench.history.Manifest.Disturbance;
import dev.cenotaph.bench.history.Manifest.Outage;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Values;
import java.util.List;

/** What all the rules share: the run's fixed facts, and where to report. */
record CheckContext(
    Stores stores,
    Names names,
    Values values,
    List<Outage> outages,
    List<Disturbance> disturbances,
    boolean countsResends,
    Findings findings) {
  CheckContext(Manifest manifest) {
    this(
        new Stores(manifest.cluster(), manifest.places()),
        new Names(
            manifest.workload().subjects().ids(),
            manifest.workload().subjects().slice(),
            manifest.run()),
        new Values(manifest.workload().writes()),
        manifest.outages(),
        manifest.disturbances(),
        manifest.countsResends(),
        new Findings());
  }

  void report(Violation violation, int store, Event evidence) {
    report(violation, stores.name(store), evidence);
  }

  /** Names the node, if the history says which it was. */
  void report(Violation violation, int store, int node, Event evidence) {
    findings.add(
        violation,
        subjectOf(evidence),
        stores.name(store),
        node == Event.NONE ? evidence : stores.node(node).name() + " gave " + evidence);
  }

  void report(Violation violation, String place, Event evidence) {
    findings.add(violation, subjectOf(evidence), place, evidence);
  }

  private String subjectOf(Event event) {
    return event.subject() == Names.FOREIGN ? "unknown" : names.subject(event.subject());
  }
}
