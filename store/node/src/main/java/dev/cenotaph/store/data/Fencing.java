package dev.cenotaph.store.data;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.LiveParticipant;
import dev.cenotaph.participant.Tombstones;
import java.util.concurrent.CompletableFuture;

/** What a store needs of its participant. */
public interface Fencing extends AutoCloseable {
  /** Starts a new incarnation around an engine. */
  interface Starter {
    Fencing start(LiveParticipant.Store store);
  }

  Gate gate();

  Condition condition();

  /** Whether it has been without the authority for so long that it can only refuse. */
  boolean cutOff();

  /** Completes once they include every erasure acknowledged before the call. */
  CompletableFuture<Tombstones> tombstones();

  /** Counts the node's starts as the authority saw them; 0 until it has answered. */
  long incarnation();

  /** Lets the node serve. Until then only replays pass the gate. */
  void open();

  @Override
  void close();

  static Fencing of(LiveParticipant live) {
    return new Fencing() {
      @Override
      public Gate gate() {
        return live.participant().gate();
      }

      @Override
      public Condition condition() {
        return live.participant().condition();
      }

      @Override
      public boolean cutOff() {
        return live.participant().cutOff();
      }

      @Override
      public CompletableFuture<Tombstones> tombstones() {
        return live.tombstones();
      }

      @Override
      public long incarnation() {
        return live.participant().status().incarnation();
      }

      @Override
      public void open() {
        live.participant().open();
      }

      @Override
      public void close() {
        live.close();
      }
    };
  }
}
