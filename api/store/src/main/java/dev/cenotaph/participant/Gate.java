package dev.cenotaph.participant;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * The one way in to a store's rows. A request waits for a quorum barrier sent after it arrived, so
 * it meets every erasure acknowledged before it was sent.
 *
 * <p>Any thread may call, and no call blocks. Callbacks run on the gate's loop and must not block.
 * The stage that a callback returns is what a sweep drains: it must not end while the work could
 * still put a row in the engine.
 */
public interface Gate {
  /** Judges clients' writes. While the node does not serve, they wait out their deadline. */
  <W extends Claim> void write(Writes<W> batch);

  /**
   * Runs a read, a count, one chunk of an export, a job hand-out or a cache fill. Fails with {@link
   * GateClosedException} if the node is overloaded, quarantined or cannot verify in time.
   */
  <T> CompletableFuture<T> read(Function<ReadFilter, CompletionStage<T>> work);

  /**
   * Judges records replayed from a log, and hands on those that are still live, perhaps none. The
   * others are audited first. It works under quarantine, and waits as long as it must, so the
   * caller bounds what it has in flight. Batches are handed on in the order submitted.
   *
   * @param fencePosition the highest at which any of the records was admitted
   * @return completes with the stage that {@code apply} returned
   */
  <W extends Claim> CompletableFuture<Void> replay(
      List<W> records, long fencePosition, Function<List<W>, CompletionStage<?>> apply);

  /**
   * A list for {@link #replay} whose records are still bytes. If they are all live, the gate hands
   * on the list itself, and takes no record from it.
   */
  interface Packed {
    /** At least those of the records for which the fences deny {@link Writes.Fences#isFirst}. */
    List<Claim> doubtful(Writes.Fences fences);
  }
}
