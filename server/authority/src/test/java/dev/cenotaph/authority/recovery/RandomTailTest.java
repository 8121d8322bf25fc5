package dev.cenotaph.authority.recovery;

import static dev.cenotaph.authority.recovery.RandomSourcesTest.SUBJECTS;
import static dev.cenotaph.authority.recovery.RandomSourcesTest.act;
import static dev.cenotaph.authority.recovery.RandomSourcesTest.reasons;
import static dev.cenotaph.authority.recovery.RandomSourcesTest.waits;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.recovery.Survivors.Result;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Recovers from one disk of three that ends in random commands. A later leader kept some of them,
 * from none to all, and the recovery cannot tell how many. The operator knows who is erased, and
 * answers what the command asks and no more.
 */
class RandomTailTest {
  @ParameterizedTest
  @MethodSource("dev.cenotaph.authority.recovery.RandomSourcesTest#seeds")
  void isRightHoweverMuchOfTheTailWasCommitted(long seed, @TempDir Path dir) throws IOException {
    Random random = new Random(seed);
    try (Timeline trunk = new Timeline(dir);
        Survivors found = new Survivors(dir).ofMembers(3)) {
      act(act(trunk, random), random);
      Timeline leader = trunk.deposed();
      List<View> outcomes = new ArrayList<>(List.of(trunk.view()));
      for (int i = 0; i < 3; i++) {
        outcomes.add(act(leader, random).view());
      }
      View truth = outcomes.get(random.nextInt(outcomes.size()));

      Result result = recover(found.store("ledger-0", trunk), leader, truth);

      for (String subject : SUBJECTS) {
        check(result, truth, subject);
      }
    }
  }

  private static Result recover(Survivors found, Timeline leader, View truth) throws IOException {
    List<String> spared = new ArrayList<>();
    try {
      return found.disk("a", leader).recover();
    } catch (RecoveryRefusedException refusal) {
      SUBJECTS.stream()
          .filter(subject -> refusal.getMessage().contains(" of " + subject + " "))
          .filter(subject -> !truth.subject(subject).getErased())
          .forEach(spared::add);
    }
    return found.disk("a", leader).ruling(true, spared.toArray(String[]::new)).recover();
  }

  private static void check(Result result, View truth, String subject) {
    View view = result.state().view();
    if (truth.subject(subject).getErased()) {
      assertThat(view.subject(subject).getGeneration())
          .isGreaterThanOrEqualTo(truth.subject(subject).getGeneration());
      assertThat(view.subject(subject).getErased() || waits(view, subject))
          .as("%s is erased, or that waits for a hold which the tail placed", subject)
          .isTrue();
      return;
    }
    assertThat(view.subject(subject).getErased()).as("%s is erased", subject).isFalse();
    assertThat(reasons(view, subject)).containsAll(reasons(truth, subject));
    if (waits(truth, subject)) {
      assertThat(waits(view, subject)).as("the request for %s waits", subject).isTrue();
      return;
    }
    control(result, Control.newBuilder().setConfirmHolds(true));
    view.controls().holds().activeOn(subject).stream()
        .filter(hold -> !hold.getPlacedBy().equals("recovery"))
        .forEach(hold -> control(result, Control.newBuilder().setLift(hold.getNumber())));
    assertThat(result.state().view().subject(subject).getErased())
        .as("the end of the legal holds erases %s, for whom no request waited", subject)
        .isFalse();
  }

  private static void control(Result result, Control.Builder control) {
    result.state().apply(Change.newBuilder().setControl(control));
  }
}
