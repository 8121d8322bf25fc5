package dev.cenotaph.engines.repeats;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.cenotaph.engines.format.SavedSender;
import dev.cenotaph.protocol.v1.Sender;
import java.util.BitSet;

/** Which of one sender's writes are stored: a bit for each id that it has yet to settle. */
final class SenderIds {
  /** Roughly what the objects around the bits occupy. */
  static final int OVERHEAD_BYTES = 160;

  private static final long NOT_YET = Long.MAX_VALUE;
  private static final int LEAST_SHIFT = 512;

  private long startedAtMs;

  /** Nothing is known of lower ids. */
  private long floor;

  /** Lower ids may have been stored before the shard last forgot this sender. */
  private long knownFrom;

  private long firstBit;
  private BitSet stored = new BitSet();

  SenderIds(Sender sender, boolean perhapsForgotten) {
    startedAtMs = sender.getStartedAtMs();
    knownFrom = perhapsForgotten ? NOT_YET : 0;
  }

  SenderIds(SavedSender saved) {
    startedAtMs = saved.getStartedAtMs();
    floor = saved.getFloor();
    knownFrom = saved.getKnownFrom();
    firstBit = saved.getFirstBit();
    stored = BitSet.valueOf(saved.getStored().asReadOnlyByteBuffer());
  }

  SenderIds(SenderIds original) {
    startedAtMs = original.startedAtMs;
    floor = original.floor;
    knownFrom = original.knownFrom;
    firstBit = original.firstBit;
    // BitSet.clone may shrink the original, whose size is being accounted for.
    stored.or(original.stored);
  }

  /** For a write that may have been stored before its sender was forgotten. */
  static Verdict judgeUnknown(Sender sender) {
    return sender.getResent() ? Verdict.FORGOTTEN : Verdict.DOUBTED;
  }

  Verdict judge(Sender sender, long id) {
    if (id < floor) {
      return Verdict.FORGOTTEN;
    }
    if (sender.getStartedAtMs() < startedAtMs) {
      // It is from a stream that the sender gave up when it restarted.
      return judgeUnknown(sender);
    }
    if (id - firstBit < stored.size() && stored.get((int) (id - firstBit))) {
      return Verdict.STORED;
    }
    boolean vouchedFor = sender.getStartedAtMs() > startedAtMs;
    if (id < knownFrom && !vouchedFor) {
      return judgeUnknown(sender);
    }
    return id - firstBit < stored.length() ? Verdict.OVERTAKEN : Verdict.NEW;
  }

  /** Notes a stored write. Only the newest {@code window} ids are kept. */
  void add(Sender sender, long id, int window) {
    if (sender.getStartedAtMs() > startedAtMs) {
      startedAtMs = sender.getStartedAtMs();
      knownFrom = Math.min(knownFrom, sender.getSettledBelow());
    }
    // Id 0 may be late though nothing has passed over it.
    if (knownFrom == NOT_YET && !sender.getResent() && id > 0) {
      knownFrom = id;
    }
    floor = Math.max(floor, Math.max(Math.min(sender.getSettledBelow(), id), id - window));
    long unused = floor - firstBit;
    // A shift copies the bits that stay, so it waits until as many can go.
    if (unused >= LEAST_SHIFT && unused >= stored.length() / 2) {
      stored = unused >= stored.length() ? new BitSet() : stored.get((int) unused, stored.length());
      firstBit = floor;
    }
    if (id >= floor) {
      stored.set((int) (id - firstBit));
    }
  }

  boolean isSettled(long id) {
    return id < floor;
  }

  void forgetThrough(long id) {
    floor = Math.max(floor, LongMath.saturatedAdd(id, 1));
  }

  long startedAtMs() {
    return startedAtMs;
  }

  int bytes() {
    return OVERHEAD_BYTES + stored.size() / Byte.SIZE;
  }

  SavedSender toMessage(long id) {
    return SavedSender.newBuilder()
        .setId(id)
        .setStartedAtMs(startedAtMs)
        .setFloor(floor)
        .setKnownFrom(knownFrom)
        .setFirstBit(firstBit)
        .setStored(ByteString.copyFrom(stored.toByteArray()))
        .build();
  }
}
