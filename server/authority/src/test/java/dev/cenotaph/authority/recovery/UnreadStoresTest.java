package dev.cenotaph.authority.recovery;

import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.OUT_OF_REACH;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.PENDING;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.FenceCopyReply.Reading;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UnreadStoresTest {
  private final List<String> asked = new ArrayList<>();
  private final Set<String> overruled = new HashSet<>();

  @Test
  void oneOfTwoStandbysIsAskedToTakeOverAndTheRecoveryWaits() {
    assertThat(problems(agent("first", PENDING, 5), agent("second", PENDING, 5))).hasSize(1);
    assertThat(asked).containsExactly("first");
  }

  @Test
  void anAgentThatHasReadTheStoreIsLeftInCharge() {
    assertThat(problems(agent("first", PENDING, 5), agent("second", READ, 5))).isEmpty();
    assertThat(asked).isEmpty();
  }

  @Test
  void aStoreThatIsDownIsNeededOnlyIfAnAgentHasNoFences() {
    assertThat(problems(agent("first", OUT_OF_REACH, 5))).isEmpty();
    assertThat(problems(agent("first", OUT_OF_REACH, 0), agent("second", OUT_OF_REACH, 5)))
        .singleElement()
        .asString()
        .contains("--overrule first");

    overruled.add("first");

    assertThat(problems(agent("first", OUT_OF_REACH, 0))).isEmpty();
  }

  @Test
  void orIfItsFencesMayBeOlderThanTheStores() {
    List<String> problems = problems(agent("first", OUT_OF_REACH, 1));

    KnownBug.expectedToFail("ops6-1", () -> assertThat(problems).isNotEmpty());
  }

  private List<String> problems(StoreCopy... agents) {
    return new UnreadStores(overruled, agent -> asked.add(agent.name())).problems(List.of(agents));
  }

  private static StoreCopy agent(String name, Reading reading, long fences) {
    FenceCopyReply.Builder status = FenceCopyReply.newBuilder().setReading(reading);
    status.getFromBuilder().setNode("cache-0");
    status.getHeadBuilder().setPosition(fences);
    return new StoreCopy(name, null, status.build());
  }
}
