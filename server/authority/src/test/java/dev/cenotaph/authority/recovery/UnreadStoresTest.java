package dev.cenotaph.authority.recovery;

import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.OUT_OF_REACH;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.PENDING;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.READ;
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
  private final Set<String> excused = new HashSet<>();
  private final UnreadStores unread =
      new UnreadStores(overruled, excused, agent -> asked.add(agent.name()));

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
  void aStoreThatIsDownIsNeededHoweverCurrentItsAgentsLook() {
    assertThat(problems(agent("first", OUT_OF_REACH, 5), agent("second", OUT_OF_REACH, 5)))
        .singleElement()
        .asString()
        .contains("--unread first");
  }

  @Test
  void unlessTheOperatorExcusesOrOverrulesIt() {
    excused.add("first");
    assertThat(problems(agent("first", OUT_OF_REACH, 5), agent("second", OUT_OF_REACH, 5)))
        .isEmpty();
    overruled.add("third");
    assertThat(problems(agent("third", OUT_OF_REACH, 0))).isEmpty();
  }

  @Test
  void aStoreThatIsUpIsReadEvenIfItWasExcused() {
    excused.add("first");
    assertThat(problems(agent("first", PENDING, 5))).hasSize(1);
  }

  @Test
  void aStoreThatWasNotReadIsNamedInTheNotes() {
    assertThat(unread.notes(List.of(agent("first", READ, 5)))).isEmpty();
    assertThat(unread.notes(List.of(agent("first", OUT_OF_REACH, 5))))
        .singleElement()
        .asString()
        .startsWith("cache-0's store was not read");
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
