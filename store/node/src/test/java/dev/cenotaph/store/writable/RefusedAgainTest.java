package dev.cenotaph.store.writable;

import static dev.cenotaph.protocol.v1.Reason.ERASED;
import static dev.cenotaph.protocol.v1.Reason.UNVERIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import dev.cenotaph.engines.repeats.KeyBounds;
import dev.cenotaph.engines.repeats.StoredWrites;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway.Cause;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.split.Ownership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a primary makes of a refused write that is sent again. It has room for four of them. */
class RefusedAgainTest {
  private static final Sender SENDER = Sender.newBuilder().setId(7).setRestarts(true).build();

  private final Repeats repeats =
      new Repeats(
          () -> new StoredWrites(new StoredWrites.Bounds(1024, 700, KeyBounds.newest(8))),
          new Ownership(0, 1));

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
  void aNodeThatIsStartingTurnsASendersWriteAwayAndRefusesOthers() {
    var refusals = new LoggedRefusals(null, repeats, () -> false);

    assertThat(refusals.insteadOfRefusing(write(SENDER, 1), UNVERIFIED).getCause())
        .isEqualTo(Cause.OVERLOADED);
    assertThat(refusals.insteadOfRefusing(write(null, 1), UNVERIFIED)).isNull();
  }

  @Test
  void aWriteWhoseEventHadToGoGetsNoSecondOne() {
    for (long id = 1; id <= 5; id++) {
      repeats.refuse(write(SENDER, id), event(ERASED));
    }

    assertThat(repeats.insteadOfRefusing(write(SENDER, 1), ERASED).getCause())
        .isEqualTo(Cause.OUTCOME_UNKNOWN);
  }

  @Test
  void aFullTableTurnsWritesAwayUntilItsSenderSettlesOrHasGone() {
    AtomicLong nanos = new AtomicLong();
    Ticker clock =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    var keys = new KeyBounds(8, Duration.ofMinutes(2), 8, clock);
    var table =
        new Repeats(
            () -> new StoredWrites(new StoredWrites.Bounds(1024, 700, keys)), new Ownership(0, 1));
    Supplier<LoggedRefusals> batch = () -> new LoggedRefusals(null, table, () -> true);
    Sender other = SENDER.toBuilder().setId(8).build();
    for (long id = 1; id <= 3; id++) {
      table.refuse(write(SENDER, id), event(ERASED));
    }

    LoggedRefusals two = batch.get();
    assertThat(two.insteadOfRefusing(write(SENDER, 4), ERASED)).isNull();
    assertThat(two.insteadOfRefusing(write(SENDER, 5), ERASED).getCause())
        .isEqualTo(Cause.OVERLOADED);
    table.refuse(write(SENDER, 4), event(ERASED));
    assertThat(batch.get().insteadOfRefusing(write(SENDER, 1), ERASED)).as("a resend").isNull();

    Write later = write(SENDER.toBuilder().setSettledBelow(2).build(), 6);
    assertThat(batch.get().insteadOfRefusing(later, ERASED)).isNull();
    table.refuse(later, event(ERASED));

    assertThat(batch.get().insteadOfRefusing(write(other, 1), ERASED)).isNotNull();
    nanos.set(Duration.ofSeconds(30).toNanos());
    assertThat(batch.get().insteadOfRefusing(write(other, 1), ERASED)).isNull();
  }

  private static Write write(Sender sender, long id) {
    return new Write(id, "ann", 1, "k", null, sender, null);
  }

  private static Refused event(Reason reason) {
    return Refused.newBuilder().setRefusal(Refusal.newBuilder().setReason(reason)).build();
  }
}
