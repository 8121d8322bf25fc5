package dev.cenotaph.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.protocol.config.Lease;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LeaseTest extends Scenario {
  @Test
  void anOutageLeaseIsUsedOnlyOnceABarrierStallsAndOnlyUntilItEnds() {
    lease(Lease.Use.OUTAGE);
    Arrays.fill(authority.silent, true);
    Batch first = write(new Row("a", 1));
    assertThat(first.admitted).isEmpty();
    pass(250);
    assertThat(first.admitted).hasSize(1);

    pass(4700);
    assertThat(write(new Row("b", 1)).admitted).hasSize(1);

    pass(600);
    Batch late = write(new Row("c", 1));
    pass(1000);
    assertThat(late.admitted).isEmpty();

    Arrays.fill(authority.silent, false);
    pass(100);
    assertThat(late.admitted).hasSize(1);
  }

  @Test
  void aLeaseRunsFromWhenItsBarrierWasSent() {
    lease(Lease.Use.ALWAYS);
    authority.holdsReplies = true;
    pass(600);
    Arrays.fill(authority.silent, true);
    authority.holdsReplies = false;
    pass(6000);
    authority.heldReplies.forEach(Runnable::run);

    assertThat(write(new Row("a", 1)).admitted).isEmpty();
  }

  @Test
  void aStandingLeaseNeedsNoBarrierAndStillRefuses() {
    authority.fence("gone");
    lease(Lease.Use.ALWAYS);
    Arrays.fill(authority.silent, true);

    Batch batch = write(new Row("gone", 1), new Row("live", 1));

    assertThat(batch.admitted).containsExactly(new Row("live", 1));
    assertThat(batch.refused).hasSize(1);
  }

  private void lease(Lease.Use use) {
    store = store.with(new Lease(5, use));
    restart();
    pass(10);
  }
}
