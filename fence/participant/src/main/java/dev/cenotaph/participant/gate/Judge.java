package dev.cenotaph.participant.gate;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The rules that the gate applies, by the fences that the node holds at the moment. */
public final class Judge implements ReadFilter, Writes.Fences {
  private final FenceLog fences;
  private final Predicate<Claim> undecided;

  public Judge(FenceLog fences) {
    this(fences, write -> false);
  }

  /** {@code undecided} says of a write with the right generation that it cannot be judged yet. */
  public Judge(FenceLog fences, Predicate<Claim> undecided) {
    this.fences = fences;
    this.undecided = undecided;
  }

  long position() {
    return fences.position();
  }

  public Tombstones tombstones() {
    return Tombstones.of(fences);
  }

  @Override
  public long deadThrough(String subject) {
    return Generations.deadThrough(fences.generation(subject));
  }

  @Override
  public boolean isFirst(long generation, byte[] bytes, int subjectAt, int subjectLength) {
    return generation == Generations.FIRST
        && fences.generation(bytes, subjectAt, subjectLength) == Generations.FIRST;
  }

  /** Whether none of the records must be refused. */
  boolean passes(Gate.Packed records) {
    return records.doubtful(this).stream().allMatch(record -> objection(record) == null);
  }

  /**
   * Judges log records, and hands on those that pass. A subject's refused records of one generation
   * make one audit event.
   */
  <W extends Claim> Collection<Refusal.Builder> replay(List<W> records, Consumer<W> live) {
    // A record as the key would cost the loop several milliseconds at its first use.
    Map<Map.Entry<String, Long>, Refusal.Builder> refusals = new LinkedHashMap<>();
    for (W record : records) {
      Refusal.Builder objection = objection(record);
      if (objection == null) {
        live.accept(record);
      } else {
        var writer = Map.entry(record.subject(), record.generation());
        Refusal.Builder event = refusals.computeIfAbsent(writer, first -> objection);
        event.setReplayedRecords(event.getReplayedRecords() + 1);
      }
    }
    return refusals.values();
  }

  /** Why a write must be refused, or null if it passes. */
  Refusal.@Nullable Builder objection(Claim write) {
    long expected = fences.generation(write.subject());
    long observed = write.generation();
    if (Generations.isTombstone(expected)) {
      return refusal(write, expected, Reason.ERASED);
    }
    if (observed == expected) {
      return undecided.test(write) ? unverified(write) : null;
    }
    if (observed == Generations.MISSING) {
      return refusal(write, expected, Reason.MISSING_GENERATION);
    }
    boolean stale = Long.compareUnsigned(observed, expected) < 0;
    return refusal(write, expected, stale ? Reason.STALE_GENERATION : Reason.FUTURE_GENERATION);
  }

  Refusal.Builder unverified(Claim write) {
    return refusal(write, fences.generation(write.subject()), Reason.UNVERIFIED);
  }

  private static Refusal.Builder refusal(Claim write, long expected, Reason reason) {
    return Refusal.newBuilder()
        .setSubject(write.subject())
        .setReason(reason)
        .setExpectedGeneration(expected)
        .setObservedGeneration(write.generation())
        .setRefusedAs(write.refusedAs());
  }
}
