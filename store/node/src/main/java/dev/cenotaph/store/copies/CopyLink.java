package dev.cenotaph.store.copies;

import dev.cenotaph.engines.Value;
import dev.cenotaph.store.v1.CopyMessage;
import org.jspecify.annotations.Nullable;

/**
 * The network from one copy to the shard's others. Messages that arrive go to {@link
 * CopyLog#receive}, and news of a broken connection to {@link CopyLog#disconnected}.
 */
public interface CopyLink {
  /** Any thread may call, and it never blocks. The message may be lost, late or doubled. */
  void send(String node, CopyMessage message);

  /** The name under which a follower has staged a value ahead of its frame. It is given once. */
  default @Nullable String forwardedAs(String node, Value.InFile value) {
    return null;
  }
}
