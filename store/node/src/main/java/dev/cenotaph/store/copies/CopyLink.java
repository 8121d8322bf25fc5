package dev.cenotaph.store.copies;

import dev.cenotaph.store.v1.CopyMessage;

/**
 * The network from one copy to the shard's others. Messages that arrive go to {@link
 * CopyLog#receive}, and news of a broken connection to {@link CopyLog#disconnected}.
 */
public interface CopyLink {
  /** Any thread may call, and it never blocks. The message may be lost, late or doubled. */
  void send(String node, CopyMessage message);
}
