package dev.cenotaph.authority.recovery;

import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.OUT_OF_REACH;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.PENDING;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.READ;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.STAMPED;
import static org.assertj.core.api.Assertions.assertThat;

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
  private final Set<String> shortOfAnAgent = new HashSet<>();
  private final UnreadStores unread =
      new UnreadStores(overruled, shortOfAnAgent, agent -> asked.add(agent.name()));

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
  void aStoreThatIsDownIsNeededIfAnAgentHasNoFences() {
    assertThat(problems(agent("first", STAMPED, 5))).isEmpty();
    assertThat(problems(agent("first", STAMPED, 0), agent("second", STAMPED, 5)))
        .singleElement()
        .asString()
        .contains("--overrule first");

    overruled.add("first");

    assertThat(problems(agent("first", OUT_OF_REACH, 0))).isEmpty();
  }

  @Test
  void orIfItsFencesMayBeOlderThanTheStores() {
    List<String> problems = problems(agent("first", OUT_OF_REACH, 1));

    assertThat(problems).isNotEmpty();
    assertThat(problems(agent("first", STAMPED, 5), agent("second", OUT_OF_REACH, 1))).isNotEmpty();
  }

  @Test
  void orIfTheOtherAgentIsLost() {
    shortOfAnAgent.add("cache-0");

    assertThat(problems(agent("second", STAMPED, 5))).isNotEmpty();
    assertThat(problems(agent("second", READ, 5))).isEmpty();
  }

  @Test
  void aStoreThatWasNotReadIsNamedInTheNotes() {
    assertThat(unread.notes(List.of(agent("first", READ, 5)))).isEmpty();
    assertThat(unread.notes(List.of(agent("first", STAMPED, 5))))
        .singleElement()
        .asString()
        .startsWith("cache-0's store is down");
  }

  private List<String> problems(StoreCopy... agents) {
    return unread.problems(List.of(agents));
  }

  private static StoreCopy agent(String name, Reading reading, long fences) {
    FenceCopyReply.Builder status = FenceCopyReply.newBuilder().setReading(reading);
    status.getFromBuilder().setNode("cache-0");
    status.getHeadBuilder().setPosition(fences);
    return new StoreCopy(name, null, status.build());
  }
}
