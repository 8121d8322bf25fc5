package dev.cenotaph.store.writable;

import static dev.cenotaph.protocol.v1.Reason.ERASED;
import static dev.cenotaph.protocol.v1.Reason.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.engines.repeats.KeyBounds;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import dev.cenotaph.store.Write;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What a primary makes of a refused write that is sent again. It has room for four of them. */
class RefusedAgainTest {
  private static final Sender SENDER = Sender.newBuilder().setId(7).setRestarts(true).build();

  private final Repeats repeats =
      new Repeats(() -> new StoredWrites(new StoredWrites.Bounds(1024, 700, KeyBounds.newest(8))));

  @Test
  void anUnverifiedWriteIsNotAcceptedLater() {
    repeats.refuse(write(SENDER, 1), event(UNVERIFIED));

    assertThat(repeats.refusedBefore(write(SENDER, 1), null)).isEqualTo(event(UNVERIFIED));
    assertThat(repeats.neverStored(write(SENDER, 1))).isTrue();
    assertThat(repeats.refusedBefore(write(SENDER, 2), null)).isNull();
  }

  @Test
  void aStoredWriteIsNotCalledUnverifiedAndIsRefusedOnceWhenErased() {
    repeats.sort(List.of(write(SENDER, 1)));

    assertThat(repeats.insteadOfRefusing(write(SENDER, 1), UNVERIFIED).getCause())
        .isEqualTo(Cause.OVERLOADED);
    assertThat(repeats.insteadOfRefusing(write(SENDER, 1), ERASED)).isNull();
    repeats.refuse(write(SENDER, 1), event(ERASED));
    assertThat(repeats.refusedBefore(write(SENDER, 1), ERASED)).isEqualTo(event(ERASED));
    assertThat(repeats.neverStored(write(SENDER, 1))).isFalse();
  }

  @Test
  void aWriteWhoseEventHadToGoIsStillNeverStored() {
    for (long id = 1; id <= 5; id++) {
      repeats.refuse(write(SENDER, id), event(UNVERIFIED));
    }

    assertThat(repeats.refusedBefore(write(SENDER, 1), null)).isNull();
    assertThat(repeats.sort(List.of(write(SENDER, 1))).writes()).isEmpty();
  }

  @Test
  void aLateSendingOfASettledWriteGetsNoEvent() {
    repeats.refuse(write(SENDER, 1), event(ERASED));
    repeats.refuse(write(SENDER.toBuilder().setSettledBelow(2).build(), 2), event(ERASED));

    assertThat(repeats.insteadOfRefusing(write(SENDER, 1), ERASED).getCause())
        .isEqualTo(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aRefusalByANodeThatIsStartingIsRememberedToo() {
    AtomicBoolean opened = new AtomicBoolean();
    var refusals = new LoggedRefusals(null, repeats, opened::get);
    refusals.commit(List.of(write(SENDER, 1)), List.of(event(UNVERIFIED)));
    opened.set(true);

    Refused again = refusals.before(write(SENDER, 1), null);
    KnownBug.expectedToFail("known-34", () -> assertThat(again).isNotNull());
  }

  @Test
  void soIsOneThatTooManyOthersFollow() {
    for (long id = 1; id <= 5; id++) {
      repeats.refuse(write(SENDER, id), event(ERASED));
    }

    boolean noSecondEvent =
        repeats.refusedBefore(write(SENDER, 1), ERASED) != null
            || repeats.insteadOfRefusing(write(SENDER, 1), ERASED) != null;
    KnownBug.expectedToFail("known-34", () -> assertThat(noSecondEvent).isTrue());
  }

  private static Write write(Sender sender, long id) {
    return new Write(id, "ann", 1, "k", null, sender, null);
  }

  private static Refused event(Reason reason) {
    return Refused.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build();
  }
}
