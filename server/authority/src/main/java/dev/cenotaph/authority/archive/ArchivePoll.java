package dev.cenotaph.authority.archive;

import static java.util.Comparator.comparingLong;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.Mark;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Finds the newest mark in the members' archives, after a start. One archive alone proves nothing,
 * since its node may have been down. Only for its loop.
 */
public final class ArchivePoll {
  /** How long the last archives are waited for, once a majority has been read. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final Supplier<List<String>> members;
  private final Function<String, CompletableFuture<Mark>> ask;
  private final CompletableFuture<Mark> newest;
  private final Map<String, Mark> marks = new HashMap<>();
  private final Set<String> asked = new HashSet<>();
  private long lackedMajorityAt;

  /** {@code ask} fails if the member has not read its archive. */
  public ArchivePoll(
      Loop loop,
      Supplier<List<String>> members,
      Function<String, CompletableFuture<Mark>> ask,
      CompletableFuture<Mark> newest) {
    this.loop = loop;
    this.members = members;
    this.ask = ask;
    this.newest = newest;
  }

  /** Goes on until it has completed {@code newest}. */
  public void poll() {
    List<String> all = members.get();
    long read = all.stream().filter(marks::containsKey).count();
    if (2 * read <= all.size()) {
      lackedMajorityAt = loop.nanos();
    } else if (read == all.size() || loop.nanos() - lackedMajorityAt >= PATIENCE.toNanos()) {
      newest.complete(Collections.max(marks.values(), comparingLong(Mark::getNumber)));
      return;
    }
    all.stream().filter(asked::add).forEach(this::ask);
    loop.schedule(PAUSE, this::poll);
  }

  private void ask(String member) {
    var unused =
        ask.apply(member)
            .whenCompleteAsync(
                (mark, failure) -> {
                  if (failure == null) {
                    marks.put(member, mark);
                  } else {
                    asked.remove(member);
                  }
                },
                loop);
  }
}
