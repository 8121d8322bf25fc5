package dev.cenotaph.store.writable;

import com.google.common.base.Suppliers;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.engines.repeats.Verdict;
import dev.cenotaph.store.Write;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that a primary has logged before. It serves one epoch, on the gate's loop.
 *
 * <p>It starts from what the engine has applied, and adds each write as it is queued for the log,
 * committed or not. A repeat is logged too, as a blank record. That follows its original in the
 * log, so it is confirmed only if the original is. When the epoch ends, this table goes with it,
 * and with it every write that may never have been committed.
 */
public final class Repeats {
  /** A batch's writes, less those that must not be logged, with a stamp or null for each. */
  record Sorted(
      List<Write> writes,
      List<@Nullable Stamp> stamps,
      BitSet repeated,
      List<Write> tooLate,
      List<Write> reusingKeys) {}

  private final Supplier<StoredWrites> logged;

  /**
   * @param applied gives a copy of the engine's table. It is first asked when the gate admits a
   *     write, by which time the engine must hold all of the earlier epochs.
   */
  public Repeats(Supplier<StoredWrites> applied) {
    logged = Suppliers.memoize(applied::get);
  }

  /** The caller must queue the result for the log before it calls again. */
  Sorted sort(List<Write> admitted) {
    int size = admitted.size();
    var sorted =
        new Sorted(
            new ArrayList<>(size),
            new ArrayList<>(size),
            new BitSet(),
            new ArrayList<>(),
            new ArrayList<>());
    StoredWrites table = logged.get();
    Write previous = null;
    for (Write write : admitted) {
      Stamp stamp = stampOf(write, previous);
      if (stamp != null) {
        Verdict verdict = judge(table, stamp, write);
        if (verdict == Verdict.KEY_REUSED) {
          sorted.reusingKeys().add(write);
          continue;
        }
        if (verdict == Verdict.FORGOTTEN || verdict == Verdict.OVERTAKEN) {
          sorted.tooLate().add(write);
          continue;
        }
        if (verdict == Verdict.STORED) {
          sorted.repeated().set(sorted.writes().size());
          // A blank record belongs to no subject, so no purge would find a key in it.
          stamp = stamp.withoutKey();
        }
      }
      if (stamp != null) {
        table.add(stamp);
      }
      sorted.writes().add(write);
      sorted.stamps().add(stamp);
      previous = write;
    }
    return sorted;
  }

  /**
   * Release 0.2.0 stored a key's name alone, so any write under such a name counts as its repeat.
   */
  private static Verdict judge(StoredWrites table, Stamp stamp, Write write) {
    Verdict verdict = table.judge(stamp);
    return verdict == Verdict.KEY_REUSED
        ? table.judge(new Stamp(null, 0, false, nameOf(write)))
        : verdict;
  }

  private static @Nullable IdempotencyKey nameOf(Write write) {
    String text = write.idempotencyKey();
    return text == null ? null : IdempotencyKey.of(write.subject(), write.generation(), text);
  }

  private static @Nullable Stamp stampOf(Write write, @Nullable Write previous) {
    IdempotencyKey name = nameOf(write);
    IdempotencyKey key = name == null ? null : name.forWrite(write.key(), write.value());
    if (write.sender() == null) {
      return key == null ? null : new Stamp(null, 0, false, key);
    }
    boolean continues =
        previous != null
            && Objects.equals(write.sender(), previous.sender())
            && write.id() == previous.id() + 1;
    return new Stamp(write.sender(), write.id(), continues, key);
  }
}
