package dev.cenotaph.authority.archive;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchivePollTest {
  private final ManualLoop loop = new ManualLoop();
  private final Map<String, Mark> readable = new HashMap<>();
  private final CompletableFuture<Mark> newest = new CompletableFuture<>();

  @BeforeEach
  void start() {
    loop.execute(new ArchivePoll(loop, () -> List.of("a", "b", "c"), this::ask, newest)::poll);
  }

  @Test
  void oneArchiveThatLagsDoesNotSpeakForTheOthers() {
    readable.put("c", mark(3));
    loop.pass(Duration.ofMinutes(1));
    assertThat(newest).isNotDone();

    readable.put("a", mark(9));
    loop.pass(ArchivePoll.PATIENCE.multipliedBy(2));
    assertThat(newest).isCompletedWithValue(mark(9));
  }

  @Test
  void aMajorityWaitsBrieflyForTheLastArchive() {
    readable.putAll(Map.of("a", mark(3), "b", mark(3)));
    loop.pass(Duration.ofSeconds(1));
    readable.put("c", mark(9));
    loop.pass(Duration.ofSeconds(1));

    assertThat(newest).isCompletedWithValue(mark(9));
  }

  private CompletableFuture<Mark> ask(String member) {
    return readable.containsKey(member)
        ? CompletableFuture.completedFuture(readable.get(member))
        : CompletableFuture.failedFuture(new IOException("Not mounted"));
  }

  private static Mark mark(long number) {
    return Mark.newBuilder().setNumber(number).build();
  }
}
