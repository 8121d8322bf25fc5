package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.KnownStates;
import dev.cenotaph.protocol.v1.ShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * What a copy can tell a recovery of the authority about its shard: the newest state, and for each
 * copy the newest that gave its ids.
 *
 * <p>A shard with several copies saves them in the background. A node that restarts while the
 * authority is lost hears no state, and the recovered shard would then have to stop. Gate loop
 * only.
 */
final class ShardMemory {
  private static final Remembered.Kind<KnownStates> KIND =
      new Remembered.Kind<>("states", 1, KnownStates.parser());

  private final Remembered<KnownStates> states;

  /** Reads the disk. */
  ShardMemory(Loop loop, Identity identity, Environment env) {
    NodeParts node = env.node();
    Function<String, Loop> savers = node == null ? env.loops() : name -> node.saver();
    states = new Remembered<>(KIND, loop, identity, env.spoolDisk(), savers);
  }

  /** Newest first. Any thread may call. */
  KnownStates known() {
    return states.get();
  }

  void heard(ShardState state) {
    List<ShardState> older = known().getStatesList();
    if (!older.isEmpty() && older.get(0).getVersion() >= state.getVersion()) {
      return;
    }
    KnownStates.Builder kept = known().toBuilder().clearStates().addStates(state);
    Set<String> listed = new HashSet<>(listedIn(state));
    for (ShardState earlier : older) {
      if (listed.addAll(listedIn(earlier))) {
        kept.addStates(earlier);
      }
    }
    states.set(
        kept.build(), state.getCopiesCount() > 1 || state.getMoved() || state.getModulus() != 0);
  }

  void is(CopyProcess own) {
    if (!known().hasOwn() || known().getOwn().getLogId() != own.getLogId()) {
      states.set(known().toBuilder().setOwn(own).build(), true);
    }
  }

  private static List<String> listedIn(ShardState state) {
    return state.getInSyncList().stream()
        .filter(member -> member.getLogId() != 0)
        .map(CopyProcess::getNode)
        .toList();
  }
}
