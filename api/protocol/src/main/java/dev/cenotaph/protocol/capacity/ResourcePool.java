package dev.cenotaph.protocol.capacity;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An amount of memory or of threads, shared among owners such as connections or tokens. No owner
 * gets all of it, and large calls leave some to small ones. When calls wait, the owner that holds
 * least goes first, and the connections of callers that have stalled are cut.
 */
public final class ResourcePool {
  /** Less than a client's default deadline, so that it learns why it got no answer. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  /** Behind a backlog this old the newest call goes first, or every call would wait as long. */
  private static final long BACKLOG_NANOS = Duration.ofSeconds(1).toNanos();

  /** Calls resume here, and not on whichever thread made room, under whatever locks it holds. */
  private static final Executor RESUMER =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("capacity").setDaemon(true).build());

  private static final Executor NEXT_TICK =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, RESUMER);

  /**
   * A call is let in while the pool, and its owner, hold less than so many sixteenths. A call
   * counts for at most four, so one owner never shuts another out, nor do large calls shut out
   * small ones.
   */
  public enum Size {
    SMALL(16, 10),
    LARGE(11, 6);

    private final int poolSixteenths;
    private final int ownerSixteenths;

    Size(int poolSixteenths, int ownerSixteenths) {
      this.poolSixteenths = poolSixteenths;
      this.ownerSixteenths = ownerSixteenths;
    }

    public static Size ofBytes(long bytes) {
      return bytes <= Capacity.SMALL_BYTES ? SMALL : LARGE;
    }
  }

  /** An owner that is one of a token's connections. */
  public record Client(String token, ClientConnection connection) {}

  /** A token's connections get large calls in while they hold less than this together. */
  private static final int TOKEN_SIXTEENTHS = 7;

  private record Line(Object owner, Size size) {}

  private record Waiter(Claim claim, long amount, long sinceNanos, CompletableFuture<Void> turn) {}

  private final String resource;
  private final long capacity;
  private final long maxWaiting;

  // Guarded by this, as are the claims' amounts.
  private final Map<Object, Long> heldBy = new HashMap<>();
  private final Map<Object, Long> heldByToken = new HashMap<>();
  private final Set<Claim> holders = new HashSet<>();
  private final Map<Line, Deque<Waiter>> lines = new HashMap<>();
  private long held;
  private long cuts;
  private boolean ticking;
  private boolean wanted;

  /** Changed under the lock, and read without it. */
  private final AtomicInteger waiting = new AtomicInteger();

  public ResourcePool(String resource, long capacity, long maxWaiting) {
    this.resource = resource;
    this.capacity = capacity;
    this.maxWaiting = maxWaiting;
  }

  /** A claim that holds nothing yet. */
  public Claim claim(ClientConnection connection, Object owner) {
    return new Claim(connection, owner);
  }

  /** Like {@link #claim}, with the connection and owner of a claim in another pool. */
  public Claim claimLike(Claim other) {
    return new Claim(other.connection, other.owner);
  }

  public synchronized long held() {
    return held;
  }

  public int waiting() {
    return waiting.get();
  }

  /** How many connections have been cut to make room. */
  public synchronized long cuts() {
    return cuts;
  }

  /**
   * Called when a call finds no room. It schedules the disconnection of stalled callers that hold
   * any of this pool.
   */
  public synchronized void makeRoom() {
    wanted = true;
    if (!ticking) {
      ticking = true;
      NEXT_TICK.execute(this::tick);
    }
  }

  /** What one call holds. Any thread may use it, and once closed it holds nothing for good. */
  public final class Claim implements AutoCloseable {
    private final ClientConnection connection;
    private final Object owner;
    private long kept;
    private long buffered;
    private boolean closed;
    private boolean large;

    // Guarded by this claim, so that a small read takes the pool's lock as seldom as it can.
    private boolean waitsForCaller;
    private boolean ended;

    private Claim(ClientConnection connection, Object owner) {
      this.connection = connection;
      this.owner = owner;
    }

    /** A claim that holds nothing yet, with this one's pool, connection and owner. */
    public Claim another() {
      return claimLike(this);
    }

    /** Holds this amount in place of the last, if there is room now. */
    public boolean tryHold(long amount, Size size) {
      synchronized (ResourcePool.this) {
        if (closed) {
          return false;
        }
        if (!hasRoom(owner, size, amount())) {
          makeRoom();
          return false;
        }
        large = size == Size.LARGE;
        hold(amount);
        return true;
      }
    }

    /**
     * Holds this amount once there is room, or fails with {@link OverloadedException}. What follows
     * the future must not block.
     */
    public CompletableFuture<Void> await(long amount, Size size) {
      synchronized (ResourcePool.this) {
        if (tryHold(amount, size)) {
          return CompletableFuture.completedFuture(null);
        }
        Line line = new Line(owner, size);
        if (closed
            || waiting.get() >= maxWaiting * size.poolSixteenths / 16
            || length(line) >= maxWaiting / 2) {
          return CompletableFuture.failedFuture(new OverloadedException(resource));
        }
        Waiter waiter = new Waiter(this, amount, System.nanoTime(), new CompletableFuture<>());
        lines.computeIfAbsent(line, first -> new ArrayDeque<>()).add(waiter);
        waiting.incrementAndGet();
        return waiter.turn;
      }
    }

    /**
     * Holds this amount whether or not there is room. No call counts for more than a quarter of the
     * pool, so that even a small pool has room for others.
     */
    public void hold(long amount) {
      synchronized (ResourcePool.this) {
        change(Math.min(amount, capacity / 4), buffered);
      }
    }

    /** Says how many bytes cannot move on until the caller reads, or sends the rest. */
    public void buffer(long bytes) {
      waitForCaller(bytes > 0);
      synchronized (ResourcePool.this) {
        change(kept, bytes);
      }
    }

    /** The same, unless more has been said already. */
    public void bufferAtLeast(long bytes) {
      synchronized (ResourcePool.this) {
        buffer(Math.max(bytes, buffered));
      }
    }

    /** Says whether the call is held up by its caller, as it is while it buffers anything. */
    public synchronized void waitForCaller(boolean waits) {
      if (waits != waitsForCaller && !ended) {
        waitsForCaller = waits;
        connection.waiting(waits);
      }
    }

    public boolean isOpen() {
      synchronized (ResourcePool.this) {
        return !closed;
      }
    }

    /** How many large calls of the same owner are waiting. */
    public int largeCallsWaiting() {
      if (waiting.get() == 0) {
        return 0;
      }
      synchronized (ResourcePool.this) {
        return length(new Line(owner, Size.LARGE));
      }
    }

    @Override
    public void close() {
      synchronized (this) {
        waitForCaller(false);
        ended = true;
      }
      synchronized (ResourcePool.this) {
        change(0, 0);
        closed = true;
      }
    }

    /**
     * The buffered bytes are an encoded copy of the held ones, so the two amounts are not added.
     */
    private long amount() {
      return Math.max(kept, buffered);
    }

    private void change(long nextKept, long nextBuffered) {
      long more = set(nextKept, nextBuffered);
      if (more < 0 && waiting.get() > 0) {
        admitWaiters();
      } else if (more > 0 && held > capacity) {
        makeRoom();
        cutLargestIfFarOver();
      }
    }

    private long set(long nextKept, long nextBuffered) {
      if (closed) {
        return 0;
      }
      long before = amount();
      kept = nextKept;
      buffered = nextBuffered;
      long more = amount() - before;
      if (more != 0) {
        held += more;
        heldBy.merge(owner, more, ResourcePool::sumOrNone);
        heldByToken.merge(tokenOf(owner), more, ResourcePool::sumOrNone);
        if (before == 0) {
          holders.add(this);
        } else if (amount() == 0) {
          holders.remove(this);
        }
      }
      return more;
    }
  }

  private int length(Line line) {
    Deque<Waiter> waiters = lines.get(line);
    return waiters == null ? 0 : waiters.size();
  }

  private boolean hasRoom(Object owner, Size size, long replaced) {
    return held - replaced < capacity * size.poolSixteenths / 16
        && heldBy.getOrDefault(owner, 0L) - replaced < capacity * size.ownerSixteenths / 16
        && (size == Size.SMALL
            || heldByToken.getOrDefault(tokenOf(owner), 0L) - replaced
                < capacity * TOKEN_SIXTEENTHS / 16);
  }

  private static Object tokenOf(Object owner) {
    return owner instanceof Client client ? client.token : owner;
  }

  private static @Nullable Long sumOrNone(long old, long added) {
    return old + added == 0 ? null : old + added;
  }

  private void admitWaiters() {
    long now = System.nanoTime();
    for (Map.Entry<Line, Deque<Waiter>> next; (next = nextLine(now)) != null; ) {
      Deque<Waiter> line = next.getValue();
      Waiter waiter =
          now - line.getFirst().sinceNanos < BACKLOG_NANOS ? line.removeFirst() : line.removeLast();
      waiting.decrementAndGet();
      if (line.isEmpty()) {
        lines.remove(next.getKey());
      }
      if (waiter.claim.closed) {
        refuse(waiter);
      } else {
        waiter.claim.large = next.getKey().size == Size.LARGE;
        waiter.claim.set(Math.min(waiter.amount, capacity / 4), waiter.claim.buffered);
        RESUMER.execute(() -> waiter.turn.complete(null));
      }
    }
  }

  /**
   * Chooses among the queues that may proceed: first by the owner that holds least, then the
   * newest.
   */
  private Map.@Nullable Entry<Line, Deque<Waiter>> nextLine(long now) {
    Map.Entry<Line, Deque<Waiter>> best = null;
    long least = Long.MAX_VALUE;
    long newest = 0;
    for (Map.Entry<Line, Deque<Waiter>> entry : lines.entrySet()) {
      Line line = entry.getKey();
      if (isStarved(line, now - entry.getValue().getFirst().sinceNanos)) {
        return entry;
      }
      if (hasRoom(line.owner, line.size, 0)) {
        long holds = heldBy.getOrDefault(line.owner, 0L);
        long since = entry.getValue().getLast().sinceNanos;
        if (holds < least || (holds == least && since - newest > 0)) {
          best = entry;
          least = holds;
          newest = since;
        }
      }
    }
    return best;
  }

  /** Whether only its owner's small calls have long kept a large one out. It then goes next. */
  private boolean isStarved(Line line, long waitedNanos) {
    return line.size == Size.LARGE
        && waitedNanos >= BACKLOG_NANOS
        && held < capacity * Size.LARGE.poolSixteenths / 16
        && !hasRoom(line.owner, Size.LARGE, 0)
        && hasRoom(line.owner, Size.SMALL, 0)
        && holders.stream().noneMatch(claim -> claim.large && claim.owner.equals(line.owner));
  }

  private void refuse(Waiter waiter) {
    RESUMER.execute(() -> waiter.turn.completeExceptionally(new OverloadedException(resource)));
  }

  private void tick() {
    Set<ClientConnection> stalled = new HashSet<>();
    synchronized (this) {
      ticking = false;
      expireWaiters();
      if (wanted) {
        holders.forEach(claim -> stalled.add(claim.connection));
        stalled.removeIf(connection -> !connection.mayBeCut() || !connection.hasStalled());
        cuts += stalled.size();
      }
      wanted = false;
      if (waiting.get() > 0 || held > capacity) {
        makeRoom();
      }
    }
    stalled.forEach(ClientConnection::cut);
  }

  private void expireWaiters() {
    long now = System.nanoTime();
    List<Waiter> over = new ArrayList<>();
    for (Deque<Waiter> line : lines.values()) {
      line.removeIf(
          waiter ->
              (waiter.claim.closed || now - waiter.sinceNanos >= PATIENCE_NANOS)
                  && over.add(waiter));
    }
    lines.values().removeIf(Deque::isEmpty);
    waiting.addAndGet(-over.size());
    over.forEach(this::refuse);
  }

  /** Bytes that arrive unasked can fill the heap sooner than a caller can be seen to stall. */
  private void cutLargestIfFarOver() {
    if (held <= capacity * 3 / 2) {
      return;
    }
    Map<ClientConnection, Long> amounts = new HashMap<>();
    for (Claim claim : holders) {
      if (claim.connection.mayBeCut()) {
        amounts.merge(claim.connection, claim.amount(), Long::sum);
      }
    }
    if (amounts.values().stream().mapToLong(Long::longValue).sum() > capacity * 3 / 2) {
      ClientConnection largest =
          Collections.max(amounts.entrySet(), Map.Entry.comparingByValue()).getKey();
      cuts++;
      largest.cutOn(RESUMER);
    }
  }
}
