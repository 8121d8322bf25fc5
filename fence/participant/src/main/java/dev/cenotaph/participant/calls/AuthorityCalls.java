package dev.cenotaph.participant.calls;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.Failover;
import dev.cenotaph.protocol.v1.MemberList;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a call on one authority member after another until one answers. Gate loop only. */
public final class AuthorityCalls {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityCalls.class);
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(400);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(40);
  private static final Failover.Policy POLICY =
      new Failover.Policy(
          FIRST_PATIENCE,
          AFTER_FAILURE,
          AFTER_FAILURE,
          /* maxDoublings= */ 3,
          /* repeatsToSilent= */ true);

  /** For a call that writes are waiting on, when the member that answered last may be dead. */
  private static final Failover.Policy URGENT =
      new Failover.Policy(
          Duration.ofMillis(80),
          Duration.ofMillis(5),
          Duration.ofMillis(20),
          /* maxDoublings= */ 1,
          /* repeatsToSilent= */ true);

  private static final int FAILURES_PER_WARNING = 500;

  private final Loop loop;
  private final AuthorityLink link;
  private Failover failover;
  private int members;
  private long failures;

  public AuthorityCalls(Loop loop, AuthorityLink link, int first) {
    this.link = link;
    members = link.members();
    this.loop = loop;
    failover = new Failover(members, first);
  }

  public <T> void call(IntFunction<CompletionStage<T>> send, Consumer<T> answered) {
    call(send, () -> true, answered);
  }

  /** Hands on the first answer, once, unless the call is no longer wanted by then. */
  public <T> void call(
      IntFunction<CompletionStage<T>> send, BooleanSupplier wanted, Consumer<T> answered) {
    call(POLICY, send, wanted, answered);
  }

  /** The same, but it turns to the next member much sooner. */
  public <T> void callUrgently(
      IntFunction<CompletionStage<T>> send, BooleanSupplier wanted, Consumer<T> answered) {
    call(URGENT, send, wanted, answered);
  }

  private <T> void call(
      Failover.Policy policy,
      IntFunction<CompletionStage<T>> send,
      BooleanSupplier wanted,
      Consumer<T> answered) {
    loop.checkOnLoop();
    if (members != link.members()) {
      members = link.members();
      failover = new Failover(members, failover.preferred() % members);
    }
    failover.call(
        policy,
        this::schedule,
        wanted,
        attempt ->
            send.apply(attempt.member() % link.members())
                .whenComplete(
                    (answer, error) ->
                        loop.execute(() -> ended(attempt, answer, error, answered))));
  }

  private <T> void ended(
      Failover.Attempt attempt, T answer, @Nullable Throwable error, Consumer<T> answered) {
    if (error != null) {
      if (++failures % FAILURES_PER_WARNING == FAILURES_PER_WARNING / 10) {
        LOG.warn("The authority is not answering: {}", error.toString());
      }
      attempt.failed();
    } else if (attempt.answered()) {
      failures = 0;
      answered.accept(answer);
    }
  }

  /** A loop cannot cancel a timer. */
  private Runnable schedule(Duration delay, Runnable step) {
    loop.schedule(
        delay,
        () -> {
          // A node that sends no barriers hears of a new list only here.
          link.follow(MemberList.getDefaultInstance());
          step.run();
        });
    return () -> {};
  }
}
