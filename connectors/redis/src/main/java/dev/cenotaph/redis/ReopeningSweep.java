package dev.cenotaph.redis;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.cenotaph.participant.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for what other clients may have written while a subject was erased. If there is none, their
 * later keys count as the reopened subject's. If there is, all of them stay in doubt. The subjects
 * wait in the data, so a restore or a new agent repeats it. One thread at a time.
 */
final class ReopeningSweep {
  private static final long TURN_NANOS = Duration.ofMillis(100).toNanos();

  private final Server server;
  private final KeyPattern pattern;
  private final Runnable onDoubt;
  private final Set<String> inDoubt = new HashSet<>();
  private List<String> subjects = List.of();
  private List<String> marks = List.of();
  private String cursor = Server.START;

  ReopeningSweep(Server server, KeyPattern pattern, Runnable onDoubt) {
    this.onDoubt = onDoubt;
    this.server = server;
    this.pattern = pattern;
  }

  /** Takes one short turn, since fences and the lease wait for it. */
  void advance() throws IOException {
    if (cursor.equals(Server.START)) {
      inDoubt.clear();
      subjects =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToStream(server.step("read", "reopened").get(0))
              .limit(Server.STEP_KEYS)
              .toList();
      if (subjects.isEmpty()) {
        return;
      }
      marks = server.step("read", List.of(), Lists.transform(subjects, Sweeper.UNSWEPT::concat));
    }
    long began = System.nanoTime();
    do {
      sweepPage();
    } while (!cursor.equals(Server.START) && System.nanoTime() - began < TURN_NANOS);
    if (cursor.equals(Server.START)) {
      Sweeper.unmark(server, subjects, marks, subject -> !inDoubt.contains(subject));
      if (!inDoubt.isEmpty()) {
        onDoubt.run();
      }
      server.step("reopened_swept", String.join(" ", subjects) + " ");
    }
  }

  private void sweepPage() throws IOException {
    String glob = subjects.size() == 1 ? pattern.covering(subjects.get(0)) : pattern.everyone();
    Server.Page page = server.scan(cursor, glob, Server.STEP_KEYS);
    List<Sweeper.Doomed> found = new ArrayList<>();
    for (String name : page.names()) {
      String subject = pattern.subjectOf(name);
      if (subject != null && subjects.contains(subject)) {
        found.add(new Sweeper.Doomed(name, new Target(subject, 1)));
      }
    }
    inDoubt.addAll(Sweeper.remove(server, found).inDoubt());
    cursor = page.next();
  }
}
