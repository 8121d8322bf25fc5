package dev.cenotaph.engines.repeats;

import com.google.common.base.Ticker;
import dev.cenotaph.core.Contents;
import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.engines.format.SavedRefusal;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The stamps of a shard's recent writes. Adding one again does no harm, so a saved table may be
 * ahead of the point from which the log is replayed. Not thread-safe.
 */
public final class StoredWrites {
  /**
   * How much is remembered.
   *
   * @param senderBytes the memory for all senders together
   * @param idsPerSender how far behind its newest write a sender may resend
   */
  public record Bounds(long senderBytes, int idsPerSender, KeyBounds keys) {
    public static final Bounds DEFAULT = forOneOf(() -> 1);

    /** For one of the shards that share this process. About 50,000 senders fit in 8 MiB. */
    public static Bounds forOneOf(IntSupplier shards) {
      long heap = Runtime.getRuntime().maxMemory();
      return new Bounds(8 << 20, 1 << 23, KeyBounds.forHeap(heap, shards, Ticker.systemTicker()));
    }
  }

  private final Bounds bounds;
  private final Senders senders;
  private final RecentKeys keys;
  private final RefusedWrites refusals;

  public StoredWrites(Bounds bounds) {
    this.bounds = bounds;
    senders = new Senders(bounds);
    keys = new RecentKeys(bounds.keys());
    refusals = new RefusedWrites(bounds);
  }

  public StoredWrites(Bounds bounds, SavedTable saved) {
    this(bounds);
    senders.load(saved.head());
    saved
        .head()
        .getRefusalsList()
        .forEach(one -> addRefusal(one.getSender(), one.getId(), one.getEvent()));
    saved.keys().forEachRemaining(keys::load);
    if (saved.head().getKeysDropped()) {
      keys.noteDropped();
    }
    if (saved.head().getYoungKeysDropped()) {
      keys.noteYoungDropped();
    }
  }

  /** Of a write that has no idempotency key. */
  public Verdict judge(@Nullable Sender sender, long id) {
    return sender == null ? Verdict.NEW : senders.judge(sender, id);
  }

  public Verdict judge(Stamp stamp) {
    Sender sender = stamp.sender();
    Verdict verdict = judge(sender, stamp.id());
    // To log such a write, even as a repeat, would vouch for the sender's next ones.
    boolean suspect =
        verdict == Verdict.DOUBTED
            || (verdict == Verdict.FORGOTTEN && sender != null && !sender.getResent());
    if (stamp.key() == null || suspect) {
      return verdict;
    }
    if (keys.containsName(stamp.key())) {
      return keys.contains(stamp.key()) ? Verdict.STORED : Verdict.KEY_REUSED;
    }
    return verdict == Verdict.NEW && keys.full() ? Verdict.NO_ROOM : verdict;
  }

  /** Whether an idempotency key of this age may pass for new, though its write is stored. */
  public boolean mayHaveForgottenKey(long ageMs) {
    return keys.mayLack(TimeUnit.MILLISECONDS.toNanos(ageMs));
  }

  /** Whether only a larger heap can end {@link Verdict#NO_ROOM}. */
  public boolean needsMoreHeap() {
    return keys.cramped();
  }

  /** The earliest start with which a sender that was {@link Verdict#DOUBTED} is believed. */
  public long restartAtMs(Sender sender) {
    return senders.restartAtMs(sender);
  }

  /** Notes a stored write that has no idempotency key. */
  public void add(Sender sender, long id) {
    refusals.dropThrough(sender.getId(), settledThrough(sender, id));
    senders.add(sender, id);
  }

  public void add(Stamp stamp) {
    Sender sender = stamp.sender();
    if (sender != null && stamp.refusal() != null) {
      long settled = settledThrough(sender, stamp.id());
      refusals.dropThrough(sender.getId(), settled);
      senders.enrol(sender).forgetThrough(settled);
      addRefusal(sender.getId(), stamp.id(), stamp.refusal());
    } else if (sender != null) {
      add(sender, stamp.id());
    }
    if (stamp.key() != null) {
      keys.add(stamp.key());
    }
  }

  /** Whether nothing is remembered any more of this write, which is behind its sender's others. */
  public boolean isSettled(Sender sender, long id) {
    return senders.isSettled(sender, id) && refusals.get(sender, id) == null;
  }

  /**
   * Whether so many more refusals can be remembered. If not at first, it drops those that the
   * sender of this write has settled, as adding the write would.
   */
  public boolean makeRoomForRefusals(int more, Sender sender, long id) {
    if (!refusals.hasRoomFor(more)) {
      long settled = settledThrough(sender, id);
      refusals.dropThrough(sender.getId(), settled);
      senders.forgetThrough(sender.getId(), settled);
    }
    return refusals.hasRoomFor(more);
  }

  private static long settledThrough(Sender sender, long id) {
    return Math.min(sender.getSettledBelow(), id) - 1;
  }

  /** The event with which an earlier sending of this write was refused, if it is remembered. */
  public @Nullable Refused refusalOf(Sender sender, long id) {
    return refusals.get(sender, id);
  }

  /** A write whose event is dropped must not pass for new, or it could get a second answer. */
  private void addRefusal(long sender, long id, Refused event) {
    SavedRefusal dropped = refusals.add(sender, id, event);
    if (dropped != null) {
      senders.forgetThrough(dropped.getSender(), dropped.getId());
    }
  }

  /** Each key's owner, for {@link KeyOwners#erasedAmong}. */
  public long[] owners() {
    return keys.owners();
  }

  /** Drops the keys of erased generations. The gate refuses their writes for good. */
  public void purge(LongPredicate erased) {
    keys.purge(erased);
  }

  public StoredWrites copy() {
    StoredWrites copy = new StoredWrites(bounds);
    senders.copyTo(copy.senders);
    keys.copyTo(copy.keys);
    refusals.copyTo(copy.refusals);
    return copy;
  }

  /** What {@link SavedTable#read} reads. The table must not change while they are in use. */
  public Contents encoded() {
    Iterable<SavedKey> saved = keys.toSave();
    SavedWrites.Builder head =
        SavedWrites.newBuilder()
            .setYoungKeysDropped(keys.lacksYoung())
            .setKeysDropped(keys.mayHaveDropped());
    senders.save(head);
    refusals.save(head);
    return out -> new SavedTable(head.build(), saved.iterator()).writeTo(out);
  }

  /** Whether it has an entry for the sender. */
  public boolean knows(Sender sender) {
    return senders.knows(sender);
  }
}
