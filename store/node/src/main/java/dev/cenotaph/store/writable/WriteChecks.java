package dev.cenotaph.store.writable;

import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import dev.cenotaph.store.Batch;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.split.Ownership;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Turns away the writes that the gate need not judge. */
record WriteChecks(Identity identity, Ownership ownership) {
  private record Flaw(Cause cause, String detail) {}

  /** Answers the flawed writes, and returns the rest. */
  Batch sound(Batch writes, Answers answers) {
    ShardMap map = ownership.portion().map();
    BitSet flawed = new BitSet(0);
    for (int i = 0; i < writes.size(); i++) {
      Flaw flaw = flaw(writes, i, map);
      if (flaw != null) {
        flawed.set(i);
        answers.turnAway(List.of(writes.get(i)), flaw.cause(), flaw.detail());
      }
    }
    return writes.without(flawed);
  }

  private @Nullable Flaw flaw(Batch writes, int index, ShardMap map) {
    Write unpacked = writes.object(index);
    Flaw inForm = unpacked == null ? null : flaw(unpacked);
    if (inForm != null) {
      return inForm;
    }
    Sender sender = writes.sender(index);
    if (sender != null && !isSound(sender, writes.id(index))) {
      return new Flaw(
          Cause.INVALID,
          "A sender needs an id other than 0, and a start below 2^62. Its writes need ids from settled_below up to 2^63");
    }
    int shard = writes.shard(index, map);
    if (shard == identity.shard()) {
      return null;
    }
    // After a split the client may only be behind, so the answer must not be final.
    return map.shards() > identity.store().shards()
        ? new Flaw(Cause.NOT_PRIMARY, Repeats.OTHER_HALF.getDetail())
        : new Flaw(
            Cause.WRONG_SHARD, "This subject belongs to " + identity.store().firstNodeOf(shard));
  }

  private static @Nullable Flaw flaw(Write write) {
    String subject = Ids.flaw(write.subject());
    if (subject != null) {
      return new Flaw(Cause.INVALID, "A subject id " + subject);
    }
    String key = Ids.flaw(write.key());
    if (key != null) {
      return new Flaw(Cause.INVALID, "A row key " + key);
    }
    if (write.generation() < 0) {
      return new Flaw(Cause.INVALID, "A generation must be below 2^63");
    }
    String idempotencyKey =
        write.idempotencyKey() == null ? null : IdempotencyKey.flaw(write.idempotencyKey());
    if (idempotencyKey != null) {
      return new Flaw(Cause.INVALID, idempotencyKey);
    }
    if (write.value() instanceof Value.InMemory value && value.size() > Limits.VALUE_BYTES) {
      return new Flaw(
          Cause.TOO_LARGE,
          String.format(
              Locale.ROOT,
              "A value may have %d bytes, not %d, unless it is uploaded to a blob store",
              Limits.VALUE_BYTES,
              value.size()));
    }
    return null;
  }

  private static boolean isSound(Sender sender, long id) {
    return sender.getId() != 0
        && sender.getStartedAtMs() >>> 62 == 0
        && sender.getSettledBelow() >= 0
        && id >= sender.getSettledBelow();
  }
}
