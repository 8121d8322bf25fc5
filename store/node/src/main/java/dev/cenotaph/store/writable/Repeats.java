package dev.cenotaph.store.writable;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.engines.repeats.Verdict;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.split.Ownership;
import dev.cenotaph.store.split.Portion;
import dev.cenotaph.store.split.SenderNames;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Finds the writes that a primary has logged before. It serves one epoch, on the gate's loop.
 *
 * <p>It starts from what the engine has applied, and adds each write as it is queued for the log,
 * committed or not. A repeat is logged too, as a blank record. That follows its original in the
 * log, so it is confirmed only if the original is. When the epoch ends, this table goes with it,
 * and with it every write that may never have been committed.
 */
public final class Repeats {
  static final TurnedAway OTHER_HALF =
      because(Cause.NOT_PRIMARY, "A split has given this subject to another shard");
  private static final TurnedAway TOO_LATE =
      because(
          Cause.OUTCOME_UNKNOWN,
          "The shard has stored later writes of this sender, or no longer knows of this one");
  private static final TurnedAway NOT_YET =
      because(
          Cause.OVERLOADED,
          "An earlier sending is logged, and cannot be confirmed without the authority. Try again");
  private static final TurnedAway KEY_REUSED =
      because(
          Cause.INVALID,
          "This idempotency key was given to a write with another row or value, so nothing was"
              + " stored. Give each write a key of its own");
  private static final TurnedAway KEY_TOO_OLD =
      because(
          Cause.INVALID,
          "The shard has forgotten keys as old as this idempotency key's date, so this sending"
              + " stored nothing. An earlier one may have. If there was none, check the clocks");
  private static final String HOW_TO_DATE =
      "Begin each key with the time of its first sending, as in at=1799496000000;order-17";
  private static final TurnedAway KEY_UNDATED =
      because(
          Cause.INVALID,
          "This idempotency key has no date, and the shard has forgotten some keys, so this sending"
              + " stored nothing. An earlier one may have. "
              + HOW_TO_DATE);
  private static final TurnedAway NO_ROOM =
      because(
          Cause.OVERLOADED,
          "The shard has no room for another idempotency key until its oldest are two minutes old."
              + " Try again, or give its node more heap");
  private static final TurnedAway TOO_LITTLE_HEAP =
      because(
          Cause.OVERLOADED,
          "The node's heap cannot hold 250,000 idempotency keys for each of its shards, so this"
              + " shard takes no new key. Restart the node with 48 MiB of heap for each shard");

  /**
   * A batch's writes that are to be logged, and the others.
   *
   * @param repeated which of those to be logged are stored already
   * @param turnedAway in the order of each answer's first write
   * @param portion what the copy served when they were judged
   */
  record Sorted(
      Batch writes, BitSet repeated, Map<TurnedAway, Batch> turnedAway, Portion portion) {}

  private final Supplier<StoredWrites> logged;
  private final Ownership ownership;
  private final KeyClock clock;
  private final SenderNames names = new SenderNames();
  private boolean warned;

  /**
   * @param applied gives a copy of the engine's table. It is first asked when the gate admits a
   *     write, by which time the engine must hold all of the earlier epochs.
   */
  public Repeats(Supplier<StoredWrites> applied, Ownership ownership) {
    this(applied, ownership, KeyClock.system());
  }

  Repeats(Supplier<StoredWrites> applied, Ownership ownership, KeyClock clock) {
    this.clock = clock;
    logged = Suppliers.memoize(applied::get);
    this.ownership = ownership;
  }

  Ownership ownership() {
    return ownership;
  }

  /** The caller must queue the result for the log before it calls again. */
  Sorted sort(List<Write> admitted) {
    Batch writes = Batch.of(admitted);
    StoredWrites table = logged.get();
    Portion portion = ownership.portion();
    ShardMap halves = portion.hasSplit() ? portion.map() : null;
    BitSet repeated = new BitSet(0);
    Map<TurnedAway, BitSet> turnedAway = new LinkedHashMap<>();
    boolean roomRanOut = false;
    for (int i = 0, kept = 0; i < writes.size(); i++) {
      Sender sender = filed(writes.sender(i));
      Write write = writes.object(i);
      Verdict verdict = halves == null ? Verdict.NEW : beforeSplits(writes.sender(i), writes.id(i));
      if (verdict == Verdict.NEW) {
        verdict = write == null ? table.judge(sender, writes.id(i)) : judge(table, write);
      }
      // If room came free part-way, a write that is sent again would land after a later one.
      if (roomRanOut && verdict == Verdict.NEW && write != null && write.idempotencyKey() != null) {
        verdict = Verdict.NO_ROOM;
      }
      roomRanOut |= verdict == Verdict.NO_ROOM;
      TurnedAway why =
          halves != null && writes.shard(i, halves) != portion.shard()
              ? OTHER_HALF
              : objection(verdict, table, writes.sender(i));
      if (why != null) {
        turnedAway.computeIfAbsent(why, first -> new BitSet()).set(i);
        continue;
      }
      if (verdict == Verdict.STORED) {
        repeated.set(kept);
      }
      if (write != null && verdict == Verdict.NEW) {
        table.add(stampOf(write));
      } else if (sender != null) {
        table.add(sender, writes.id(i));
      }
      kept++;
    }
    if (turnedAway.isEmpty()) {
      return new Sorted(writes, repeated, Map.of(), portion);
    }
    BitSet gone = new BitSet();
    turnedAway.values().forEach(gone::or);
    return new Sorted(
        writes.without(gone), repeated, Maps.transformValues(turnedAway, writes::only), portion);
  }

  /** See {@link SenderNames}. */
  private List<Sender> namesOf(Sender sender) {
    return names.of(sender, ownership.portion());
  }

  private @Nullable Sender filed(@Nullable Sender sender) {
    return sender == null ? null : namesOf(sender).get(0);
  }

  /** What the sender's earlier names say of a write. An unknown one speaks only for a resending. */
  private Verdict beforeSplits(@Nullable Sender sender, long id) {
    List<Sender> all = sender == null ? List.of() : namesOf(sender);
    for (int i = 1; i < all.size(); i++) {
      Sender earlier = all.get(i);
      if (earlier.getResent() || logged.get().knows(earlier)) {
        Verdict verdict = logged.get().judge(earlier, id);
        if (verdict != Verdict.NEW) {
          return verdict;
        }
      }
    }
    return Verdict.NEW;
  }

  private @Nullable Refused refusalOf(Sender sender, long id) {
    List<Sender> all = namesOf(sender);
    Refused found = null;
    for (int i = 0; i < all.size() && found == null; i++) {
      found = logged.get().refusalOf(all.get(i), id);
    }
    return found;
  }

  /** Whether any sending of this write is remembered to have been refused. */
  boolean wasRefused(Sender sender, long id) {
    return refusalOf(sender, id) != null;
  }

  /** See {@link dev.cenotaph.participant.Writes#refusedBefore}. */
  @Nullable Refused refusedBefore(Write write, @Nullable Reason now) {
    Sender sender = write.sender();
    Refused earlier = sender == null ? null : refusalOf(sender, write.id());
    if (earlier == null) {
      return null;
    }
    // A write that may be stored must be accepted or refused for good, or its sender never knows.
    boolean stands =
        neverStored(write)
            || now == Reason.UNVERIFIED
            || (now != null && earlier.getRefusal().getReason() != Reason.UNVERIFIED);
    return stands ? earlier : null;
  }

  /** The answer to a write that must get no audit event now, or null if it may be refused. */
  @Nullable TurnedAway insteadOfRefusing(Write write, Reason now) {
    Portion portion = ownership.portion();
    if (portion.hasSplit() && !portion.owns(write.subject())) {
      // The other half will judge it, and would not know of this refusal.
      return OTHER_HALF;
    }
    Sender sender = write.sender();
    if (sender == null) {
      return null;
    }
    if (namesOf(sender).stream().anyMatch(name -> logged.get().isSettled(name, write.id()))) {
      return TOO_LATE;
    }
    return now == Reason.UNVERIFIED && verdictOn(write) == Verdict.STORED ? NOT_YET : null;
  }

  /** Whether this write's refusal can be remembered, after so many others that are yet to be. */
  boolean hasRoomToRefuse(Write write, int others) {
    Sender sender = write.sender();
    return sender == null
        || refusalOf(sender, write.id()) != null
        || logged.get().makeRoomForRefusals(others + 1, namesOf(sender).get(0), write.id());
  }

  private Verdict verdictOn(Write write) {
    Verdict earlier = beforeSplits(write.sender(), write.id());
    return earlier == Verdict.NEW ? logged.get().judge(filed(write.sender()), write.id()) : earlier;
  }

  /** Whether the write has a sender, and no sending of it is stored. */
  boolean neverStored(Write write) {
    if (write.sender() == null) {
      return false;
    }
    Verdict verdict = verdictOn(write);
    return verdict == Verdict.NEW || verdict == Verdict.OVERTAKEN;
  }

  /** Notes the refusal of a write that has a sender. The caller must queue it for the log. */
  Stamp refuse(Write write, Refused event) {
    Refused.Builder kept = event.toBuilder();
    kept.getRefusalBuilder().clearSubject();
    var stamp = new Stamp(filed(write.sender()), write.id(), false, null, kept.build());
    logged.get().add(stamp);
    return stamp;
  }

  private @Nullable TurnedAway objection(
      Verdict verdict, StoredWrites table, @Nullable Sender sender) {
    return switch (verdict) {
      case NEW, STORED -> null;
      case KEY_REUSED -> KEY_REUSED;
      case KEY_TOO_OLD -> KEY_TOO_OLD.toBuilder().setNowMs(clock.nowMs()).build();
      case KEY_UNDATED -> KEY_UNDATED;
      case NO_ROOM -> table.needsMoreHeap() ? TOO_LITTLE_HEAP : NO_ROOM;
      case FORGOTTEN, OVERTAKEN -> TOO_LATE;
      case DOUBTED ->
          TOO_LATE.toBuilder()
              .setRestartAtMs(
                  namesOf(Objects.requireNonNull(sender)).stream()
                      .mapToLong(table::restartAtMs)
                      .max()
                      .orElseThrow())
              .build();
    };
  }

  private static TurnedAway because(Cause cause, String detail) {
    return TurnedAway.newBuilder().setCause(cause).setDetail(detail).build();
  }

  /**
   * Release 0.2.0 stored a key's name alone, so any write under such a name counts as its repeat.
   */
  private Verdict judge(StoredWrites table, Write write) {
    Verdict verdict = table.judge(stampOf(write));
    if (verdict == Verdict.NEW && write.idempotencyKey() != null) {
      OptionalLong date = IdempotencyKey.dateMs(write.idempotencyKey());
      if (date.isEmpty()) {
        warnOfUndatedKey();
        if (table.mayHaveForgottenKey(Long.MAX_VALUE)) {
          return Verdict.KEY_UNDATED;
        }
      } else if (table.mayHaveForgottenKey(clock.ageMs(date.getAsLong()))) {
        return Verdict.KEY_TOO_OLD;
      }
    }
    return verdict == Verdict.KEY_REUSED
        ? table.judge(new Stamp(null, 0, false, nameOf(write)))
        : verdict;
  }

  private void warnOfUndatedKey() {
    if (!warned) {
      warned = true;
      LoggerFactory.getLogger(Repeats.class)
          .warn(
              "A caller sends idempotency keys with no date. A shard refuses those once it has had"
                  + " about 250,000 keys. {}",
              HOW_TO_DATE);
    }
  }

  private static @Nullable IdempotencyKey nameOf(Write write) {
    String text = write.idempotencyKey();
    return text == null ? null : IdempotencyKey.of(write.subject(), write.generation(), text);
  }

  private Stamp stampOf(Write write) {
    return new Stamp(filed(write.sender()), write.id(), false, write.keyHash());
  }
}
