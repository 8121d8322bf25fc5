package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.barrier.HeldLease;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the node's fences and lease into a {@link MirroredEngine}. Neither the position that the
 * node reports nor the lease that it hands on runs ahead of the fences installed there. Gate loop
 * only, apart from the public methods.
 */
public final class Mirror {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
  private static final int FENCES_PER_INSTALL = 16_384;
  private static final long WORTH_RENEWING_NANOS = Duration.ofMillis(200).toNanos();

  /** Time enough for a node whose engine has stalled to claim a lease again, and get it. */
  private static final long FRESH_LEASE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration AFTER_FAILURE = Duration.ofMillis(200);

  private final MirroredEngine engine;
  private final Worker worker;
  private final Loop loop;
  private final FenceLog fences;
  private final HeldLease lease;
  private final Runnable report;
  private final NavigableMap<Long, CompletableFuture<Long>> waiting = new TreeMap<>();
  private Condition condition = Condition.STARTING;

  /** What the engine said that it held, until that has been compared with the node's copy. */
  private volatile @Nullable LogHead found;

  private volatile boolean compared;

  /** The authority's head at this node's start. The engine can be beyond it only if it was lost. */
  private long authorityHad = Long.MAX_VALUE;

  /** A fence of the engine's that the node lacked when the two were last compared one by one. */
  private MirrorPage.@Nullable Entry lacking;

  private long installed;
  private boolean busy;
  private long opensAtOnceUntil;
  private boolean failing;
  private boolean revoked;
  private volatile long grantedUntil;

  /** {@code report} tells the authority of a newly installed position. */
  Mirror(MirroredEngine engine, Worker worker, FenceLog fences, HeldLease lease, Runnable report) {
    this.engine = engine;
    this.worker = worker;
    this.fences = fences;
    this.lease = lease;
    this.report = report;
    loop = worker.home();
    grantedUntil = loop.nanos();
    opensAtOnceUntil = loop.nanos();
    lease.handOn(() -> installed);
  }

  /** Whether the engine holds a lease from this incarnation. */
  public boolean leased() {
    return grantedUntil - loop.nanos() > 0;
  }

  /** Completes, with the position, once the engine has every fence that the node holds now. */
  public CompletableFuture<Long> caughtUp() {
    return CompletableFuture.supplyAsync(fences::position, loop).thenComposeAsync(this::at, loop);
  }

  /** Whether the engine has said where its fences end. */
  boolean read() {
    return found != null;
  }

  /** Where the engine's fences end, unless they are known to be among the node's. */
  @Nullable LogHead unmatched() {
    return compared ? null : found;
  }

  CompletableFuture<MirrorPage> list(String cursor) {
    CompletableFuture<MirrorPage> page = new CompletableFuture<>();
    loop.execute(
        () ->
            worker.call(
                () -> engine.listInstalled(cursor), page::complete, page::completeExceptionally));
    return page;
  }

  void started(LogHead authority) {
    authorityHad = authority.getPosition();
  }

  /** Whether the engine has a fence that the authority has lost. */
  boolean diverged() {
    LogHead head = unmatched();
    return head != null
        && (lacking != null || head.getPosition() > Math.max(authorityHad, fences.position()));
  }

  CompletableFuture<Long> at(long position) {
    loop.checkOnLoop();
    return position <= installed
        ? CompletableFuture.completedFuture(position)
        : waiting.computeIfAbsent(position, first -> new CompletableFuture<>());
  }

  void advance(Condition now) {
    loop.checkOnLoop();
    condition = now;
    if (busy) {
      return;
    }
    if (!revoked && now != Condition.SERVING && now != Condition.STARTING) {
      revoke();
    } else if (found == null) {
      busy = true;
      worker.call(engine::installed, head -> done(() -> found = head), this::failed);
    } else if (compared || compare(found)) {
      update();
    }
  }

  private boolean compare(LogHead head) {
    long position = head.getPosition();
    if (position > fences.position()) {
      return false;
    }
    if (position > 0 && !fences.headAt(position).equals(head)) {
      compareBySubject();
      return false;
    }
    compared = true;
    reached(position);
    return true;
  }

  /**
   * A recovery may have taken the engine's fences back in another order. If the node has them all,
   * its log is installed again from the start.
   */
  private void compareBySubject() {
    if (lacking != null && lacks(lacking)) {
      return;
    }
    busy = true;
    worker.call(
        this::firstLacking,
        first ->
            done(
                () -> {
                  lacking = first.orElse(null);
                  compared = first.isEmpty();
                }),
        this::failed);
  }

  private Optional<MirrorPage.Entry> firstLacking() throws IOException {
    Optional<MirrorPage.Entry> first;
    String cursor = "";
    do {
      MirrorPage page = engine.listInstalled(cursor);
      first = page.getEntriesList().stream().filter(this::lacks).findFirst();
      cursor = page.getNext();
    } while (first.isEmpty() && !cursor.isEmpty());
    return first;
  }

  private boolean lacks(MirrorPage.Entry entry) {
    return fences.generation(entry.getSubject()) < entry.getGeneration();
  }

  /**
   * Installs the new fences and then renews the lease, which is valid only once the engine has
   * them.
   */
  private void update() {
    long first = installed + 1;
    long last = Math.min(fences.position(), installed + FENCES_PER_INSTALL);
    boolean whole = last == fences.position();
    HeldLease.End end = lease.end();
    boolean serving = condition == Condition.SERVING && whole;
    boolean grant = serving && end.nanos() - grantedUntil >= WORTH_RENEWING_NANOS;
    long began = loop.nanos();
    if (last < first && !grant) {
      level(began);
      return;
    }
    busy = true;
    revoked &= !grant;
    // Erasures may have been acknowledged while the engine was closed. Concealing those can outlast
    // this lease, and then the next few are granted at once, or new erasures would keep it closed.
    boolean concealsFirst = grant && !leased() && began - opensAtOnceUntil >= 0;
    worker.run(
        () -> {
          if (last >= first) {
            engine.install(fences.read(first, last), fences.headAt(last));
          }
          if (concealsFirst) {
            engine.conceal();
          }
          if (grant) {
            engine.grant(() -> end.left(loop));
            grantedUntil = end.nanos();
          }
          if (serving && leased()) {
            engine.conceal();
          }
          engine.refuseUnconcealed();
        },
        () ->
            done(
                () -> {
                  if (concealsFirst && !leased()) {
                    opensAtOnceUntil = loop.nanos() + FRESH_LEASE_NANOS;
                  }
                  if (whole) {
                    level(began);
                  }
                  reached(last);
                }),
        this::failed);
  }

  private void level(long nanos) {
    if (lease.engineLevel(nanos)) {
      report.run();
    }
  }

  private void revoke() {
    busy = true;
    grantedUntil = loop.nanos();
    worker.run(engine::revoke, () -> done(() -> revoked = true), this::failed);
  }

  private void reached(long position) {
    if (position > installed) {
      installed = position;
      report.run();
      while (!waiting.isEmpty() && waiting.firstKey() <= position) {
        waiting.pollFirstEntry().getValue().complete(position);
      }
    }
  }

  private void done(Runnable effect) {
    effect.run();
    busy = false;
    failing = false;
    advance(condition);
  }

  private void failed(Exception error) {
    if (!failing) {
      LOG.error("Cannot bring the store's fences and lease up to date: {}", error.getMessage());
    }
    failing = true;
    busy = true;
    loop.schedule(AFTER_FAILURE, () -> busy = false);
  }
}
