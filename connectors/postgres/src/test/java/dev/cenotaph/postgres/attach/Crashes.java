package dev.cenotaph.postgres.attach;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.postgres.model.PostgresConfig;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** Cuts attaches short between their steps. */
public final class Crashes {
  private static final class Crash extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private Crashes() {}

  /** Ends one before the first step whose title has these words. */
  public static void before(String title, PostgresConfig config) {
    assertThatThrownBy(() -> attach(config, line -> line.contains(title)))
        .isInstanceOf(Crash.class);
  }

  /**
   * Ends one before the first step of each kind, until one finishes. Returns how many were ended.
   */
  public static int untilAttached(PostgresConfig config) throws IOException {
    Set<String> kinds = new HashSet<>();
    while (true) {
      try {
        attach(
            config,
            line -> line.startsWith("[") && kinds.add(line.replaceAll("^\\S+|public\\S+", "")));
        return kinds.size();
      } catch (Crash expected) {
        // The next attach must get further.
      }
    }
  }

  private static void attach(PostgresConfig config, Predicate<String> endsAt) throws IOException {
    new Attachment(
            config,
            line -> {
              if (endsAt.test(line)) {
                throw new Crash();
              }
            })
        .attach();
  }
}
