package dev.cenotaph.bench.engine;

import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.bench.workload.Population;
import dev.cenotaph.bench.workload.Slice;
import dev.cenotaph.bench.workload.Values;
import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.config.StoreKind;
import java.util.SplittableRandom;

/** A workload's writes, as the records that one engine would be given. */
final class Changes {
  private static final int OVERWRITTEN_KEYS = 1 << 14;

  private final StoreKind kind;
  private final double overwriteShare;
  private final SplittableRandom random;
  private final Population.Draw subjects;
  private final Names names;
  private final Values values;
  private final Change.Put[] recent = new Change.Put[OVERWRITTEN_KEYS];
  private long offset;

  Changes(Workload workload, StoreKind kind) {
    this.kind = kind;
    overwriteShare = workload.writes().overwriteShare();
    random = new SplittableRandom(workload.seed());
    subjects = new Population(workload.subjects(), 0, random).new Draw(random);
    names = new Names(workload.subjects().ids(), Slice.WHOLE, random.nextInt());
    values = new Values(workload.writes());
  }

  /** A subject, by its share of the traffic. */
  String subject() {
    return names.subject(subjects.live());
  }

  Change.Put next() {
    int slot = random.nextInt(recent.length);
    if (recent[slot] != null && random.nextDouble() < overwriteShare) {
      return put(recent[slot].subject(), recent[slot].key());
    }
    recent[slot] = newRowOf(subject());
    return recent[slot];
  }

  Change.Put newRowOf(String subject) {
    return put(subject, Names.key(offset));
  }

  long offset() {
    return offset;
  }

  private Change.Put put(String subject, String key) {
    Value value = new Value.InMemory(UnsafeByteOperations.unsafeWrap(values.of(++offset, kind)));
    return new Change.Put(offset, subject, 1, key, value);
  }
}
