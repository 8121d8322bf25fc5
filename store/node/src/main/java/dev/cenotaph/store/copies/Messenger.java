package dev.cenotaph.store.copies;

import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.v1.CopyMessage;
import java.util.List;

/** One copy's own name, and its way to the others. Thread-safe. */
record Messenger(int shard, CopyProcess self, CopyLink link) {
  void send(String node, long epoch, CopyMessage.Builder message) {
    link.send(node, message.setShard(shard).setFrom(self).setEpoch(epoch).build());
  }

  /** Answers a message, in its epoch. */
  void reply(CopyMessage to, CopyMessage.Builder message) {
    send(to.getFrom().getNode(), to.getEpoch(), message);
  }

  List<String> others(ShardState state) {
    return state.getCopiesList().stream()
        .map(CopyPlace::getNode)
        .filter(node -> !node.equals(self.getNode()))
        .toList();
  }

  /** Whether this node is alone in a set, as it is until a shard that was raised has a follower. */
  boolean isOnly(List<CopyProcess> set) {
    return set.size() == 1 && set.get(0).getNode().equals(self.getNode());
  }

  static boolean isWrittenOff(ShardState state, String node) {
    return state.getCopiesList().stream()
        .anyMatch(place -> place.getNode().equals(node) && place.getWrittenOff());
  }
}
