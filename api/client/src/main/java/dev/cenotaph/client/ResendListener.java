package dev.cenotaph.client;

/** Hears of the writes that the client sends again by itself, for metrics or a history. */
@FunctionalInterface
public interface ResendListener {
  ResendListener NONE = (store, write) -> {};

  /**
   * Called when a write is sent again after a sending that the gate refused or may have. Any thread
   * may call, under the client's locks, so it must not block, throw or use the client.
   */
  void resending(String store, Write write);
}
