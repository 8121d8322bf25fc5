package dev.cenotaph.store;

import static dev.cenotaph.store.TestNode.until;

import dev.cenotaph.core.TestPorts;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.store.data.Tuning;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Three {@link TestNode}s that hold one shard. */
final class ThreeCopies implements AutoCloseable {
  static final List<String> NAMES = List.of("main-0", "main-1", "main-2");

  final ScriptedShard authority = new ScriptedShard(NAMES);
  final Set<String> erased = ConcurrentHashMap.newKeySet();
  final List<Integer> ports = new ArrayList<>();
  final List<TestNode> nodes = new ArrayList<>();
  private final Tuning tuning;

  ThreeCopies(Path dir, StoreKind kind, Tuning tuning) throws IOException {
    // A stall of the machine's disk would otherwise change the primary under a test.
    this.tuning = tuning.onOneDisk();
    NAMES.forEach(name -> ports.add(TestPorts.reserve()));
    NAMES.forEach(name -> nodes.add(new TestNode(dir, kind, this, nodes.size())));
    start(nodes.toArray(TestNode[]::new));
    awaitInSync(3);
  }

  void start(TestNode... stopped) throws IOException {
    for (TestNode node : stopped) {
      node.start(tuning);
    }
  }

  /** Waits until a copy serves as the primary. */
  TestNode primary() {
    until(() -> nodes.stream().anyMatch(TestNode::leads));
    return nodes.stream().filter(TestNode::leads).findFirst().orElseGet(this::primary);
  }

  List<TestNode> followers() {
    TestNode primary = primary();
    return nodes.stream().filter(node -> !node.equals(primary)).toList();
  }

  /** Waits until the set is of this many copies, which are the ones that run and serve. */
  void awaitInSync(int copies) {
    until(
        () ->
            authority.state().getInSyncCount() == copies
                && authority.state().getInSyncList().stream()
                    .allMatch(member -> nodes.get(NAMES.indexOf(member.getNode())).serves(member)));
  }

  /** Waits until the shard has stopped, and returns why. */
  String awaitStopped() {
    until(() -> !authority.state().getStoppedBecause().isEmpty());
    return authority.state().getStoppedBecause();
  }

  /** Stops the others in turn, until the shard has been handed to this copy. */
  void handTo(TestNode chosen) throws Exception {
    for (TestNode leader = primary(); !leader.equals(chosen); leader = primary()) {
      awaitInSync(3);
      TestNode former = leader;
      TestNode third =
          followers().stream().filter(node -> !node.equals(chosen)).findFirst().orElseThrow();
      third.close();
      awaitInSync(2);
      // The write puts the chosen copy ahead of the third.
      former.put("filler", 0, 1);
      former.close();
      start(third);
      primary();
      start(former);
    }
  }

  @Override
  public void close() throws Exception {
    for (TestNode node : nodes) {
      node.close();
    }
  }
}
