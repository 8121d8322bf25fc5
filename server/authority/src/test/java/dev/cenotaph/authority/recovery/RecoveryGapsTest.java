package dev.cenotaph.authority.recovery;

import static dev.cenotaph.core.KnownBug.expectedToFail;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.View;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The right behaviour, where the README's known issues say that a recovery lacks it. */
class RecoveryGapsTest {
  @TempDir Path dir;

  @Test
  void anErasureThatFollowsASparedOneKeepsItsId() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      found.mirrors.add(new RebuildTest.Database(now.copy().erase("ann").erase("bo").view()));

      View recovered =
          found.disk("a", now.hold("ann")).ruling(false, "ann").recover().state().view();
      long id = recovered.history("bo").get(0).position();

      expectedToFail("recovery-limits", () -> assertThat(id).isEqualTo(2));
    }
  }
}
