package dev.cenotaph.participant.audit;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.SpoolPeers;
import dev.cenotaph.protocol.Failover;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a node's spooled refusals to a peer's spool, oldest first, until the audit log has them.
 * What no peer could take is sent once one can be reached. Only on the spool's loop.
 */
public final class SpoolForwarder {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolForwarder.class);

  /** How long an answer waits for the copy. That leaves time to pass over one silent peer. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Failover.Policy POLICY =
      new Failover.Policy(
          Duration.ofMillis(250),
          Duration.ofMillis(5),
          Duration.ofMillis(100),
          /* maxDoublings= */ 2,
          /* repeatsToSilent= */ false);

  private record Waiter(long mark, long untilNanos, Runnable then) {}

  private final Spool spool;
  private final Loop loop;
  private final SpoolPeers peers;

  /** The gate's memory budget bounds them, since each stands for writes not yet answered. */
  private final Deque<Waiter> waiting = new ArrayDeque<>();

  private long copied;
  private int preferred;
  private boolean sending;

  public SpoolForwarder(Spool spool, Loop loop, SpoolPeers peers) {
    this.spool = spool;
    this.loop = loop;
    this.peers = peers;
  }

  /** Runs the step once all that the spool now holds is on a second machine, or time is up. */
  void afterCopy(Runnable then) {
    loop.checkOnLoop();
    if (peers.names().isEmpty()) {
      then.run();
      return;
    }
    waiting.add(new Waiter(spool.mark(), loop.nanos() + PATIENCE.toNanos(), then));
    loop.schedule(PATIENCE, this::release);
    forward();
  }

  /** Sends whatever no peer has yet. */
  public void forward() {
    loop.checkOnLoop();
    List<String> names = peers.names();
    if (sending || names.isEmpty() || copied >= spool.mark()) {
      return;
    }
    try {
      Spool.Stretch stretch = spool.ownRefusalsAfter(copied);
      sending = true;
      if (stretch.batches().isEmpty()) {
        loop.execute(() -> passed(stretch));
      } else {
        send(stretch, names);
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.error("Cannot read the audit spool for a peer: {}", e.toString());
    }
  }

  private void send(Spool.Stretch stretch, List<String> names) {
    new Failover(names.size(), preferred % names.size())
        .call(
            POLICY,
            (delay, step) -> {
              loop.schedule(delay, step);
              return () -> {};
            },
            () -> true,
            attempt ->
                peers
                    .keep(names.get(attempt.member()), stretch.batches())
                    .whenCompleteAsync(
                        (kept, error) -> {
                          if (error != null && !spool.hasShipped(stretch.mark())) {
                            attempt.failed();
                          } else if (attempt.answered()) {
                            preferred = attempt.member();
                            passed(stretch);
                          }
                        },
                        loop));
  }

  private void passed(Spool.Stretch stretch) {
    sending = false;
    copied = stretch.mark();
    release();
    forward();
  }

  private void release() {
    while (!waiting.isEmpty()
        && (waiting.element().mark <= copied || loop.nanos() - waiting.element().untilNanos >= 0)) {
      waiting.remove().then.run();
    }
  }
}
