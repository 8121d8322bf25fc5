package dev.cenotaph.service;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.gate.HubGate;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Fences one database, in which it creates its own three tables. Any thread may use it.
 *
 * <pre>{@code
 * service.write(customer, generation, tx -> insertOrder(tx, customer));
 * }</pre>
 */
public final class Service implements AutoCloseable {
  private static final Logger LOG = System.getLogger(Service.class.getName());
  private static final int ROUNDS_PER_HAND_IN = 10;

  private final Rows rows;
  private final Hubs hubs;
  private final LocalFence local;
  private final Refusals refusals;
  private final Writes writes;

  // Each waits for something else, so that a hub that hangs never blinds the watcher.
  private final ScheduledExecutorService watcher = thread("watch");
  private final ScheduledExecutorService asker = thread("vouch");
  private final ScheduledExecutorService courier = thread("refusals");
  private final ScheduledExecutorService janitor = thread("chores");
  private final AtomicBoolean lookPlanned = new AtomicBoolean();
  private final AtomicReference<Guards.@Nullable Look> unjudged = new AtomicReference<>();
  private long rounds;

  private Service(Hubs hubs, Database database, Tables<Connection> tables) {
    this.hubs = hubs;
    Guards guards = new Guards(database.dialect());
    rows = new Rows(database, guards, new Tally(guards, tables), tables);
    local = new LocalFence(database, guards, hubs);
    refusals = new Refusals(database, hubs);
    writes = new Writes(rows, hubs, local, refusals, new Chores(rows, janitor));
  }

  /**
   * Creates the tables unless they exist, and begins to watch the database.
   *
   * @param source the pool that the service's own transactions use. It must give a connection that
   *     is in no transaction.
   */
  public static Service open(HubGate gate, DataSource source, Tables<Connection> tables)
      throws SQLException {
    return open(new Hubs(gate, Hubs.HASTE), source, tables);
  }

  static Service open(Hubs hubs, DataSource source, Tables<Connection> tables) throws SQLException {
    Service service = new Service(hubs, Database.open(source), tables);
    service.watcher.scheduleWithFixedDelay(service::look, 0, 1, TimeUnit.SECONDS);
    service.courier.scheduleWithFixedDelay(service::handIn, 0, 1, TimeUnit.SECONDS);
    return service;
  }

  /** Whether this process now goes by its database's guards, and needs no hub. */
  public boolean isLocal() {
    return local.trust() != null;
  }

  /** Fences the caller's open transaction, which must then be committed through the result. */
  public FencedTransaction join(Connection tx) throws SQLException {
    return new FencedTransaction(writes, tx, null);
  }

  /**
   * Runs the work in a new transaction that is fenced, and commits it.
   *
   * @param generation 1, unless the subject has been reopened
   * @throws RefusedException if the subject is erased, or has another generation
   * @throws UnavailableException if that cannot be told
   */
  public <R extends @Nullable Object> R write(String subject, long generation, Work<R> work)
      throws SQLException {
    List<Claim> claims = List.of(new Claim(subject, generation));
    Writes.Pass passed;
    try {
      passed = writes.passUnlessLocal(claims);
    } catch (Refusals.Unrecorded refusal) {
      throw refusals.record(refusal, null);
    }
    AtomicBoolean worked = new AtomicBoolean();
    Work<R> fenced =
        tx -> {
          FencedTransaction fence = join(tx);
          fence.write(claims, passed);
          worked.set(true);
          R result = work.run(tx);
          fence.check();
          return result;
        };
    for (boolean swept = false; ; swept = true) {
      try {
        return rows.database().write(fenced);
      } catch (Writes.Leftovers found) {
        if (worked.get()) {
          throw found;
        }
        if (swept) {
          throw new UnavailableException("delete leaves old rows that count finds", found);
        }
        rows.deleteLeftovers(claims.get(0));
      }
    }
  }

  /** Runs a query of the subject's rows in a new transaction, unless they must stay hidden. */
  public <R> Reading<R> read(String subject, Work<@Nullable R> query) throws SQLException {
    HubGate.Reading judged = isLocal() ? null : hubs.read(Claim.checked(subject));
    return rows.database().read(tx -> read(tx, subject, judged, query));
  }

  /** The same in the caller's transaction, which has run no statement yet. */
  public <R> Reading<R> readFirst(Connection tx, String subject, Work<@Nullable R> query)
      throws SQLException {
    return read(tx, subject, isLocal() ? null : hubs.read(Claim.checked(subject)), query);
  }

  /**
   * The same on the caller's connection, which need not be in a transaction. One that may have a
   * snapshot from before an erasure asks the gate, even with a local fence. If no hub answers
   * within a second, it then locks the guard as a write does.
   */
  public <R> Reading<R> read(Connection tx, String subject, Work<@Nullable R> query)
      throws SQLException {
    Claim.checked(subject);
    if (!isLocal()) {
      return read(tx, subject, hubs.read(subject), query);
    }
    if (rows.database().dialect().readsLatest(tx)) {
      return read(tx, subject, null, query);
    }
    // The lock would hold up the subject's erasure, so it is taken only when no hub answers.
    HubGate.Reading judged = hubs.readAtOnce(subject).orElse(null);
    if (judged == null) {
      Guards.Standing trust = local.trust();
      judged = byGuard(subject, trust, rows.guards().latest(tx, subject));
    }
    return read(tx, subject, judged, query);
  }

  /** Says that a reopened subject's rows are all new, though some were not fenced. */
  public void acceptRows(String subject) throws SQLException {
    rows.database()
        .sweep(
            tx -> {
              rows.accept(tx, new Claim(subject, rows.guards().lock(tx, Claim.checked(subject))));
              return true;
            });
  }

  /** Ends its threads. */
  @Override
  public void close() {
    List.of(watcher, asker, courier, janitor).forEach(ExecutorService::shutdownNow);
  }

  Rows rows() {
    return rows;
  }

  /** A hub has just changed what the database says of its local fence. */
  void lookSoon() {
    if (!isLocal() && !watcher.isShutdown() && lookPlanned.compareAndSet(false, true)) {
      watcher.execute(this::look);
    }
  }

  private <R> Reading<R> read(
      Connection tx, String subject, HubGate.@Nullable Reading judged, Work<@Nullable R> query)
      throws SQLException {
    HubGate.Reading now = judged == null ? byGuard(tx, Claim.checked(subject)) : judged;
    long generation = now.generation();
    if (now.erased()) {
      return new Reading<>(generation, true, null);
    }
    boolean current = generation == Claim.FIRST || rows.guards().get(tx, subject) == generation;
    if (!current && now.undated() && rows.exist(tx, subject)) {
      throw new UnavailableException(Writes.UNDATED);
    }
    if (current && !now.undated() && rows.tally().isExceeded(tx, new Claim(subject, generation))) {
      throw Tally.unexplained();
    }
    return new Reading<>(generation, false, current ? query.run(tx) : null);
  }

  private HubGate.Reading byGuard(Connection tx, String subject) throws SQLException {
    Guards.Standing trust = local.trust();
    return byGuard(subject, trust, rows.guards().standing(tx, subject));
  }

  private HubGate.Reading byGuard(
      String subject, Guards.@Nullable Standing trust, Guards.@Nullable Standing now) {
    if (trust == null || now == null || !now.continues(trust)) {
      return hubs.read(subject);
    }
    var guarded = new HubGate.Reading(now.guard(), Claim.isTombstone(now.guard()), false);
    // A reopening reaches the guard only with the subject's next write.
    return guarded.erased()
        ? hubs.readAtOnce(subject).filter(word -> word.generation() > now.guard()).orElse(guarded)
        : guarded;
  }

  private void look() {
    lookPlanned.set(false);
    try {
      if (unjudged.getAndSet(local.look()) == null) {
        asker.execute(this::ask);
      }
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.DEBUG, "Cannot check the local fence", e);
    }
  }

  private void ask() {
    try {
      local.ask(requireNonNull(unjudged.getAndSet(null)));
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "No hub says whether it vouches for the database", e);
    }
  }

  private void handIn() {
    try {
      if (rounds++ % ROUNDS_PER_HAND_IN == 0 || refusals.hasOwn()) {
        refusals.handIn();
      }
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.DEBUG, "Cannot hand in the refused writes", e);
    }
  }

  private static ScheduledExecutorService thread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        task -> {
          Thread thread = new Thread(task, "cenotaph-" + name);
          thread.setDaemon(true);
          return thread;
        });
  }
}
