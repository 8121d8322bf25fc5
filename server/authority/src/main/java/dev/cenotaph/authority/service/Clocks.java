package dev.cenotaph.authority.service;

import dev.cenotaph.authority.requests.Policies;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.ClockSpan;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** The authority nodes' clocks, for a decision that no single wrong clock may bring forward. */
record Clocks(Loop loop, MemberLinks links, Replica replica) {

  /** Once a majority's clocks are this close, the others are not waited for. */
  private static final long CLOSE_MS = 250;

  /** A period that is dated by the later of two such clocks could last far too long. */
  private static final Duration FAR_APART = Duration.ofMinutes(10);

  /**
   * Gives a change the time that the brakes go by, if it can meet them. An erasure is spared the
   * round trip while this node knows of no brakes, and the state sends it back if there are some.
   */
  CompletableFuture<Change.Builder> date(Change.Builder change) {
    if (!change.hasErase() && !change.getControl().hasLift() && !change.getControl().hasExpire()) {
      return CompletableFuture.completedFuture(change);
    }
    ControlView known = replica.read(View::controls).orElse(null);
    if (change.hasErase()
        && (known == null || known.brakes().policy().getInForce().equals(Policies.NONE))) {
      return CompletableFuture.completedFuture(
          change.setClocks(ClockSpan.newBuilder().setUnread(true)));
    }
    return span().thenApply(change::setClocks);
  }

  /** Has a change take effect at a time that a majority's clocks have reached. */
  CompletableFuture<Change.Builder> agree(Change.Builder change) {
    return span().thenApply(now -> change.setAgreedAtMs(now.getEarliestMs()));
  }

  /**
   * From the latest time that a majority has reached to the earliest that a majority has not
   * passed.
   */
  private CompletableFuture<ClockSpan> span() {
    CompletableFuture<ClockSpan> span = new CompletableFuture<>();
    List<CompletableFuture<Long>> clocks = all(loop.epochMillis());
    int majority = clocks.size() / 2 + 1;
    List<Long> times = new ArrayList<>();
    AtomicInteger awaited = new AtomicInteger(clocks.size());
    for (CompletableFuture<Long> clock : clocks) {
      clock.whenCompleteAsync(
          (nowMs, failure) -> {
            boolean last = awaited.decrementAndGet() == 0;
            if (failure == null) {
              times.add(nowMs);
              times.sort(null);
            }
            if (times.size() >= majority) {
              long earliestMs = times.get(times.size() - majority);
              long latestMs = times.get(majority - 1);
              if (last && latestMs - earliestMs > FAR_APART.toMillis()) {
                span.completeExceptionally(disagreement(earliestMs, latestMs));
              } else if (last || latestMs - earliestMs <= CLOSE_MS) {
                span.complete(
                    ClockSpan.newBuilder().setEarliestMs(earliestMs).setLatestMs(latestMs).build());
              }
            } else if (last) {
              span.completeExceptionally(
                  UnavailableException.noMajority(
                      "This authority node cannot reach a majority to ask the time, which the brakes need"));
            }
          },
          loop);
    }
    return span;
  }

  private static UnavailableException disagreement(long earliestMs, long latestMs) {
    return new UnavailableException(
        "The brakes need the time, and the members' clocks say %s and %s. Set the wrong one, or start the members that are down"
            .formatted(Instant.ofEpochMilli(earliestMs), Instant.ofEpochMilli(latestMs)));
  }

  /**
   * A time at or after {@code dueMs} that the clocks of any majority have reached, or empty if
   * there is none. It waits for no peer that it does not need, and never fails.
   */
  CompletableFuture<Optional<Long>> reached(long dueMs) {
    CompletableFuture<Optional<Long>> agreed = new CompletableFuture<>();
    List<Long> reached = new ArrayList<>();
    List<CompletableFuture<?>> readings = new ArrayList<>();
    List<CompletableFuture<Long>> clocks = all(loop.epochMillis());
    for (CompletableFuture<Long> clock : clocks) {
      readings.add(
          clock.thenAcceptAsync(
              nowMs -> {
                if (nowMs >= dueMs && reached.add(nowMs) && 2 * reached.size() > clocks.size()) {
                  agreed.complete(reached.stream().min(Long::compare));
                }
              },
              loop));
    }
    CompletableFuture.allOf(readings.toArray(CompletableFuture<?>[]::new))
        .whenComplete((all, failure) -> agreed.complete(Optional.empty()));
    return agreed;
  }

  private List<CompletableFuture<Long>> all(long ownMs) {
    List<CompletableFuture<Long>> clocks = new ArrayList<>();
    clocks.add(CompletableFuture.completedFuture(ownMs));
    links.known().names().stream()
        .filter(name -> !name.equals(links.self()))
        .forEach(name -> clocks.add(links.peer(name).epochMillis()));
    return clocks;
  }
}
