package dev.cenotaph.participant;

import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats a call on one authority member after another until one answers. Gate loop only. */
final class AuthorityCalls {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityCalls.class);
  private static final Duration FIRST_PATIENCE = Duration.ofMillis(400);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(40);
  private static final int MAX_DOUBLINGS = 3;
  private static final int FAILURES_PER_WARNING = 500;

  private final Loop loop;
  private final int members;
  private int preferred;
  private long failures;

  AuthorityCalls(Loop loop, int members, int first) {
    this.loop = loop;
    this.members = members;
    preferred = first;
  }

  <T> void call(IntFunction<CompletionStage<T>> send, Consumer<T> answered) {
    call(send, () -> true, answered);
  }

  /** Hands on the first answer, once, unless the call is no longer wanted by then. */
  <T> void call(
      IntFunction<CompletionStage<T>> send, BooleanSupplier wanted, Consumer<T> answered) {
    new Call<>(send, wanted, answered, preferred).attempt(0);
  }

  private final class Call<T> {
    private final IntFunction<CompletionStage<T>> send;
    private final BooleanSupplier wanted;
    private final Consumer<T> answered;
    private final int first;
    private int attempts;
    private boolean done;

    Call(
        IntFunction<CompletionStage<T>> send,
        BooleanSupplier wanted,
        Consumer<T> answered,
        int first) {
      this.send = send;
      this.wanted = wanted;
      this.answered = answered;
      this.first = first;
    }

    /** A failure and a timeout both ask for the next attempt; the earlier one gets it. */
    void attempt(int number) {
      if (done || number != attempts || !wanted.getAsBoolean()) {
        return;
      }
      attempts++;
      int member = (first + number) % members;
      Runnable next = () -> attempt(number + 1);
      int doublings = Math.min(number / members, MAX_DOUBLINGS);
      loop.schedule(FIRST_PATIENCE.multipliedBy(1L << doublings), next);
      send.apply(member)
          .whenComplete(
              (answer, error) ->
                  loop.execute(
                      () -> {
                        if (error == null) {
                          succeed(member, answer);
                        } else {
                          warn(error);
                          loop.schedule(AFTER_FAILURE.multipliedBy(1L << doublings), next);
                        }
                      }));
    }

    private void succeed(int member, T answer) {
      if (!done && wanted.getAsBoolean()) {
        done = true;
        preferred = member;
        failures = 0;
        answered.accept(answer);
      }
    }

    private void warn(Throwable error) {
      if (++failures % FAILURES_PER_WARNING == FAILURES_PER_WARNING / 10) {
        LOG.warn("The authority is not answering: {}", error.toString());
      }
    }
  }
}
