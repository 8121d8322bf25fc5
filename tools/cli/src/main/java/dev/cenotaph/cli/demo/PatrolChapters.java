package dev.cenotaph.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.v1.Erasure;
import java.io.IOException;
import java.util.List;

/** The demo's chapters on what follows a complete erasure: a planted row, and the purge. */
record PatrolChapters(
    Narrator narrator, DemoCluster demoCluster, Operator operator, Customer erased) {
  private static final int RECHECK_WAIT_S = 60;

  void plant(String store) throws IOException {
    narrator.chapter("Someone copies a row of " + erased.name() + " straight into " + store);
    String node = store + "-0";
    demoCluster.kill(node);
    demoCluster.plantRowOf(erased, node);
    demoCluster.start(node);
    narrator.await(store + " to serve", () -> demoCluster.serves(node));
    narrator.check(operator.exportedRows(erased) == 0, "The row is never served.");
    narrator.await("the alarm", () -> !operator.audit(erased, "lapse").isEmpty());
    narrator.check(
        operator.audit(erased, "lapse").get(0).path("store").asText().equals(store),
        "The patrol finds it, puts the erasure back to partial, and audits an alarm.");
    narrator.await("the erasure to complete again", () -> erasure().getPendingStoresCount() == 0);
    JsonNode recheck = operator.api().recheck(erased.id(), RECHECK_WAIT_S);
    narrator.check(
        recheck.path("clean").asBoolean() && erasure().getStoresOrThrow(store).getLapses() == 1,
        "It is swept. A recheck counts 0 rows in all %d stores, and the lapse stays on record.",
        recheck.path("stores").size());
  }

  void purge(String primary, Customer bystander) throws IOException {
    narrator.chapter("The bytes go too");
    List<String> nodes = demoCluster.nodesOf(primary);
    narrator.check(
        logsNaming(erased, nodes) == nodes.size(),
        "The name %s is still in the log files of all the %s's copies.",
        erased.name(),
        primary);
    operator.api().purge(null);
    narrator.say("Asked every store to purge now, rather than within the hour.");
    narrator.await(
        "the purge",
        () ->
            erasure().getStoresMap().values().stream()
                .allMatch(store -> store.getPurgedAtMs() != 0));
    narrator.check(
        logsNaming(erased, nodes) == 0 && logsNaming(bystander, nodes) == nodes.size(),
        "Every store reports a purge. The name has left those logs, and %s's has not.",
        bystander.name());
  }

  private int logsNaming(Customer customer, List<String> nodes) throws IOException {
    int logs = 0;
    for (String node : nodes) {
      logs += new Tampering(demoCluster.config(node)).logNames(customer) ? 1 : 0;
    }
    return logs;
  }

  private Erasure erasure() throws IOException {
    return operator.firstErasure(erased);
  }
}
