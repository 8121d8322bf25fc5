package dev.cenotaph.redis;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Whether this run of the server has written an append-only file, which stays on its disk if the
 * log is switched off. The server shows no trace of a log that it began with, so the agent notes
 * that.
 */
record LogHistory(Server server) {
  /** The field of the fences that holds the run's id, a space, and whether it had the log on. */
  private static final String FIELD = "logged";

  private static final Pattern LOGGED =
      Pattern.compile("(?m)^(aof_enabled:1|aof_rewrites:[1-9]|aof_last_rewrite_time_sec:\\d)");
  private static final Pattern RECONFIGURED = Pattern.compile("cmdstat_config\\|(set|resetstat):");

  /** Call it after each claim. */
  void note() throws IOException {
    Optional<Boolean> known = hasLogged();
    if (known.isPresent()) {
      server.step("save", FIELD, server.claim().runId() + " " + known.get());
    }
  }

  /** Empty if the settings may have been changed before an agent first looked. */
  Optional<Boolean> hasLogged() throws IOException {
    if (LOGGED.matcher(server.unguarded(redis -> redis.info("persistence"))).find()) {
      return Optional.of(true);
    }
    String noted = server.step("read", FIELD).get(0);
    if (noted.startsWith(server.claim().runId() + " ")) {
      return Optional.of(noted.endsWith(" true"));
    }
    return RECONFIGURED.matcher(server.unguarded(redis -> redis.info("commandstats"))).find()
        ? Optional.empty()
        : Optional.of(false);
  }
}
