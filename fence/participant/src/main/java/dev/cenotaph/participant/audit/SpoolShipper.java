package dev.cenotaph.participant.audit;

import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Saves audit events in a {@link Spool}, and ships them from there. Any thread may call. */
public final class SpoolShipper {
  private static final Logger LOG = LoggerFactory.getLogger(SpoolShipper.class);
  private static final Duration AFTER_READ_FAILURE = Duration.ofSeconds(1);

  private final Spool spool;
  private final Worker spooler;
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private @Nullable SpoolForwarder forwarder;
  private boolean shipping;
  private CompletableFuture<Void> emptied = new CompletableFuture<>();

  /**
   * The spool is used on the worker's {@code away} loop, and the link and the calls on its {@code
   * home} loop.
   */
  public SpoolShipper(Spool spool, Worker spooler, AuthorityLink link, AuthorityCalls calls) {
    this.spool = spool;
    this.spooler = spooler;
    this.link = link;
    this.calls = calls;
  }

  public long bytes() {
    return spool.bytes();
  }

  /** Has refusals copied to a peer before they count as saved. Only on the spool's loop. */
  public void forwardWith(SpoolForwarder chosen) {
    spooler.away().checkOnLoop();
    forwarder = chosen;
  }

  /** One of the callbacks follows, on the caller's loop. */
  public void save(RefusalBatch batch, Loop caller, Runnable saved, Consumer<Exception> failed) {
    spooler
        .away()
        .execute(
            () -> {
              try {
                spool.add(batch);
              } catch (RuntimeException e) {
                caller.execute(() -> failed.accept(e));
                return;
              }
              ship();
              if (forwarder == null || batch.getRefusalsCount() == 0) {
                caller.execute(saved);
              } else {
                forwarder.afterCopy(() -> caller.execute(saved));
              }
            });
  }

  /** Ships whatever the spool holds, one batch at a time. */
  public void ship() {
    spooler.home().execute(this::shipIfIdle);
  }

  /** Completes when the spool is next empty. Only on the worker's home loop. */
  public CompletableFuture<Void> emptied() {
    spooler.home().checkOnLoop();
    return spool.bytes() == 0 ? CompletableFuture.completedFuture(null) : emptied;
  }

  /** Runs the task on the caller's loop once the spool is next empty. */
  void onceEmpty(Loop caller, Runnable task) {
    spooler.home().execute(() -> emptied().thenRun(() -> caller.execute(task)));
  }

  private void shipIfIdle() {
    if (!shipping && spool.bytes() > 0) {
      shipping = true;
      shipOldest();
    }
  }

  private void shipOldest() {
    spooler.call(
        spool::oldest, oldest -> oldest.ifPresentOrElse(this::send, this::finish), this::failed);
  }

  private void send(RefusalBatch batch) {
    new Sifting(link, calls, batch)
        .start(
            this::shipNext,
            (rejected, why) ->
                spooler.call(
                    () -> spool.reportOf(rejected, why),
                    report -> calls.call(member -> link.record(member, report), done -> shipNext()),
                    this::failed));
  }

  private void shipNext() {
    spooler.run(spool::shipped, this::shipOldest, this::failed);
  }

  private void finish() {
    shipping = false;
    if (spool.bytes() == 0) {
      emptied.complete(null);
      emptied = new CompletableFuture<>();
    }
    shipIfIdle();
  }

  private void failed(Exception error) {
    LOG.error("Cannot ship the audit spool: {}", error.toString());
    spooler.home().schedule(AFTER_READ_FAILURE, this::shipOldest);
  }
}
