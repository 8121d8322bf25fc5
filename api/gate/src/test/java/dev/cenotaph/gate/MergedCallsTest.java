package dev.cenotaph.gate;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.gate.HubGate.Answer;
import dev.cenotaph.gate.HubGate.Reading;
import dev.cenotaph.gate.HubGate.Verdict;
import dev.cenotaph.gate.HubGate.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MergedCallsTest {
  private static final int CALLERS = 60;
  private static final Set<Thread.State> PARKED =
      Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Semaphore sent = new Semaphore(0);
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  /** It gives each subject its number as its generation, and hangs on subject 0. */
  private Answer hub(List<Write> writes, List<String> reads) {
    sent.release();
    if (reads.contains("0")) {
      released.join();
    }
    return new Answer(
        writes.stream().map(write -> verdict(Long.parseLong(write.subject()))).toList(),
        reads.stream().map(read -> new Reading(Long.parseLong(read), false, false)).toList(),
        7,
        "closed");
  }

  private static Verdict verdict(long number) {
    return new Verdict(number % 2 == 0, null, number, false);
  }

  @AfterEach
  void stop() {
    released.complete(null);
    threads.shutdownNow();
  }

  @Test
  void callsBehindASlowHubShareARequestAndGetTheirOwnVerdicts() throws Exception {
    var calls = new MergedCalls(this::hub, Duration.ofHours(1));
    hangTwo(calls);
    List<Future<Answer>> answers = new ArrayList<>();
    for (int n = 1; n <= CALLERS; n++) {
      List<Write> writes = nCopies(n % 3, new Write(Integer.toString(n), 1));
      List<String> reads = nCopies(n % 4, Integer.toString(n));
      var answer = new FutureTask<>(() -> calls.call(writes, reads));
      answers.add(answer);
      Thread caller = new Thread(answer);
      caller.start();
      while (!PARKED.contains(caller.getState()) && caller.isAlive()) {
        Thread.sleep(1);
      }
    }
    released.complete(null);

    for (int n = 1; n <= CALLERS; n++) {
      assertThat(answers.get(n - 1).get())
          .isEqualTo(
              new Answer(
                  nCopies(n % 3, verdict(n)),
                  nCopies(n % 4, new Reading(n, false, false)),
                  7,
                  "closed"));
    }
    assertThat(sent.availablePermits()).isOne();
  }

  @Test
  void aHubThatHangsHoldsUpOnlyTheCallsThatWereSentToIt() throws Exception {
    var calls = new MergedCalls(this::hub);
    hangTwo(calls);

    assertThat(calls.call(List.of(), List.of("1")).reads())
        .containsExactly(new Reading(1, false, false));
  }

  private void hangTwo(MergedCalls calls) throws InterruptedException {
    for (int i = 0; i < 2; i++) {
      var unused = threads.submit(() -> calls.call(List.of(), List.of("0")));
      sent.acquire();
    }
  }
}
