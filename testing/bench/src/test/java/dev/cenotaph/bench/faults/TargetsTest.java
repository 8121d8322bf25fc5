package dev.cenotaph.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.bench.Fixtures;
import dev.cenotaph.bench.workload.Shard;
import dev.cenotaph.bench.workload.Stores;
import dev.cenotaph.bench.workload.Workload;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TargetsTest {
  private static final Stores SINGLE = new Stores(Fixtures.cluster());
  private static final Stores COPIED = new Stores(Fixtures.cluster(3, 3));

  @Test
  void aFaultThatCannotBeCarriedOutIsRejected() {
    rejects(SINGLE, "kill", "ledger-9", "ledger-9");
    rejects(SINGLE, "backup", "authority", "stores");
    rejects(SINGLE, "old_disk", "ledger", "copy_disk");
    rejects(SINGLE, "pause", "ledger-follower", "three copies");
    rejects(SINGLE, "destroy", "ledger-primary", "no copy of shard 0 of ledger");
    rejects(COPIED, "destroy", "ledger", "no copy of shard 0 of ledger");
    rejects(COPIED, "kill", "machine-5", "machine-5");
    rejects(COPIED, "kill", "nothing-primary", "No store is named nothing");
    rejects(COPIED, "split", "ledger-0", "split applies to a store");
    rejects(COPIED, "split", "authority", "split applies to a store");
    rejects(COPIED, "drain", "ledger", "drain applies to one store node");
    rejects(COPIED, "drain", "authority-leader", "drain applies to one store node");
  }

  @Test
  void aRoleIsResolvedAtItsMoment() throws InterruptedException {
    assertThat(resolve(COPIED, "ledger-primary")).containsExactly("ledger-1");
    assertThat(resolve(COPIED, "ledger-follower")).containsExactly("ledger-2");
    assertThat(resolve(SINGLE, "ledger-primary")).containsExactly("ledger-0");
    assertThat(resolve(COPIED, "authority-leader")).containsExactly("authority-2");
    assertThat(resolve(COPIED, "authority-follower")).containsExactly("authority-1");
    assertThat(resolve(COPIED, "machine-leader"))
        .contains("authority-2")
        .hasSizeGreaterThan(5)
        .isEqualTo(resolve(COPIED, "machine-2"));
  }

  @Test
  void noMachineHasTwoCopiesOfAShard() {
    for (int count = 3; count <= 7; count++) {
      for (int shards = count < 5 ? 3 : 1; shards <= 24; shards += count < 5 ? 3 : 1) {
        Stores stores = new Stores(Fixtures.cluster(shards, 3));
        Machines machines = new Machines(stores, count);
        assertThat(stores.shards())
            .allSatisfy(
                s -> assertThat(s.nodes().stream().map(machines::of)).doesNotHaveDuplicates());
        IntSummaryStatistics sizes =
            IntStream.range(0, count).map(m -> machines.nodesOn(m).size()).summaryStatistics();
        assertThat(sizes.getSum()).isEqualTo(stores.cluster().nodes().size());
        assertThat(sizes.getMax() - sizes.getMin()).isLessThanOrEqualTo(1);
      }
    }
    assertThatThrownBy(() -> new Machines(new Stores(Fixtures.cluster(4, 3)), 3))
        .hasMessageContaining("raise topology.machines");
  }

  private static void rejects(Stores stores, String action, String target, String message) {
    assertThatThrownBy(() -> new Targets(stores, workload(action, target)).check())
        .hasMessageContaining(message);
  }

  /** Here the second copy and the third authority node lead, and every first node is down. */
  private static List<String> resolve(Stores stores, String target) throws InterruptedException {
    Workload workload = workload("kill", target);
    Targets targets = new Targets(stores, workload);
    targets.check();
    Targets.Roles roles =
        new Targets.Roles() {
          @Override
          public int authorityLeader() {
            return stores.nodeNumber("authority-2");
          }

          @Override
          public int primary(Shard shard) {
            return shard.nodes().get(1);
          }

          @Override
          public boolean sound(int node) {
            return stores.node(node).shard() > 0;
          }
        };
    return targets.resolve(workload.faults().get(0), roles).stream()
        .map(node -> stores.node(node).name())
        .toList();
  }

  private static Workload workload(String action, String target) {
    return Fixtures.workload(
        ", \"faults\": [{\"do\": \"%s\", \"target\": \"%s\"}]".formatted(action, target));
  }
}
