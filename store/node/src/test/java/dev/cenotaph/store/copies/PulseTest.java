package dev.cenotaph.store.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PulseTest {
  private final ManualLoop loop = new ManualLoop();
  private final List<Heartbeat> repeats = new ArrayList<>();
  private boolean leads = true;
  private final Pulse pulse =
      new Pulse(loop, (node, message) -> repeats.add(message.getHeartbeat()), () -> leads);

  @Test
  void aBusyPrimaryIsStillHeardButAHungOneIsNot() {
    beatForASecond();
    assertThat(repeats).isEmpty();

    loop.pass(PrimaryWatch.SILENCE.minusMillis(300));
    assertThat(repeats).isNotEmpty().allMatch(beat -> beat.getEchoOnly() && beat.getRound() == 10);

    loop.pass(Duration.ofSeconds(2));
    repeats.clear();
    loop.pass(Duration.ofSeconds(10));
    assertThat(repeats).isEmpty();

    beatForASecond();
    loop.pass(PrimaryWatch.SILENCE);
    assertThat(repeats).isNotEmpty();
  }

  @Test
  void aPrimaryThatHasResignedHoldsUpNoTakeover() {
    beatForASecond();
    leads = false;
    loop.pass(Duration.ofSeconds(10));

    assertThat(repeats).isEmpty();
  }

  @Test
  void aBusyClaimantIsStillHeard() {
    List<CopyMessage> heard = new ArrayList<>();
    var seal = CopyMessage.newBuilder().setSeal(CopyMessage.Empty.getDefaultInstance()).build();
    new Pulse(loop, (node, message) -> heard.add(message), () -> true).sent("b", seal);

    loop.pass(PrimaryWatch.SILENCE.minusMillis(300));

    assertThat(heard).isNotEmpty().containsOnly(seal);
  }

  private void beatForASecond() {
    for (int round = 1; round <= 10; round++) {
      var beat = Heartbeat.newBuilder().setRound(round);
      pulse.sent("b", CopyMessage.newBuilder().setHeartbeat(beat).build());
      loop.pass(Duration.ofMillis(100));
    }
  }
}
