package dev.cenotaph.store.writable;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.split.Ownership;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  @Test
  void aKeyThatAnOlderReleaseStoredStillMarksARepeat() {
    StoredWrites table = new StoredWrites(StoredWrites.Bounds.DEFAULT);
    table.add(new Stamp(null, 0, false, IdempotencyKey.of("ann", 1, "order-1")));

    Repeats.Sorted sorted =
        new Repeats(() -> table, new Ownership(0, 1))
            .sort(List.of(new Write(0, "ann", 1, "a", Value.EMPTY, null, "order-1")));

    assertThat(sorted.repeated().get(0)).isTrue();
  }

  @Test
  void aWriteThatWaitedAtTheGateWhileASplitTookItsSubjectIsNeitherLoggedNorRefused() {
    var ownership = new Ownership(0, 1);
    var repeats = new Repeats(() -> new StoredWrites(StoredWrites.Bounds.DEFAULT), ownership);
    Write leaves = new Write(0, "ann", 1, "a", Value.EMPTY);
    Write stays = new Write(1, "bob", 1, "a", Value.EMPTY);

    ownership.heard(ShardState.newBuilder().setVersion(2).setModulus(2).build());
    ownership.heard(ShardState.newBuilder().setVersion(3).build());

    assertThat(repeats.sort(List.of(leaves, stays)).writes()).containsExactly(stays);
    assertThat(repeats.insteadOfRefusing(leaves, Reason.UNVERIFIED)).isEqualTo(Repeats.OTHER_HALF);
  }
}
