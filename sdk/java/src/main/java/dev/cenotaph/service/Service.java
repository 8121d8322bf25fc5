package dev.cenotaph.service;

import dev.cenotaph.gate.HubGate;
import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Fences one database, in which it creates its own three tables. Any thread may use it.
 *
 * <pre>{@code
 * service.fence(connection, customer, generation);
 * // Insert the customer's rows on that connection, and commit.
 * }</pre>
 */
public final class Service implements AutoCloseable {
  private static final Logger LOG = System.getLogger(Service.class.getName());
  private static final int LOOKS_PER_HAND_IN = 10;
  private static final int MOST_CHORES = 10_000;

  /** A step that needs a transaction of its own, after the caller's. */
  private record Chore(Claim claim, boolean deletesLeftovers) {}

  private final Rows rows;
  private final Hubs hubs;
  private final LocalFence local;
  private final Refusals refusals;
  private final Writes writes;
  private final ScheduledExecutorService watcher = thread("watch");
  private final ScheduledExecutorService saver = thread("refusals");
  private final ScheduledExecutorService janitor = thread("chores");
  private final Set<Chore> chores = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean lookPlanned = new AtomicBoolean();
  private long looks;

  private Service(Hubs hubs, Database database, Tables<Connection> tables) {
    this.hubs = hubs;
    Guards guards = new Guards(database.dialect());
    rows = new Rows(database, guards, new Tally(guards, tables), tables);
    local = new LocalFence(database, guards, hubs);
    refusals = new Refusals(database, hubs, saver);
    writes = new Writes(rows, hubs, local, refusals);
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
    return service;
  }

  /** Whether this process now goes by its database's guards, and needs no hub. */
  public boolean isLocal() {
    return local.trust() != null;
  }

  /**
   * Lets the caller's open transaction write the subject's rows. No erasure of the subject passes
   * until that transaction ends. Call it before the first such write. If it throws after one, roll
   * back.
   *
   * @param generation 1, unless the subject has been reopened
   * @throws RefusedException if the subject is erased, or has another generation
   * @throws UnavailableException if that cannot be told
   */
  public void fence(Connection tx, String subject, long generation) throws SQLException {
    fence(tx, Map.of(subject, generation));
  }

  /** The same for several subjects, with at most one call to the gate. All pass, or none. */
  public void fence(Connection tx, Map<String, Long> generations) throws SQLException {
    if (tx.getAutoCommit()) {
      throw new IllegalStateException(
          "The connection is in autocommit mode, where no lock would outlast its statement");
    }
    List<Claim> claims = claims(generations);
    Writes.Entry entry = writes.enter(tx, claims, writes.passUnlessLocal(claims));
    entry.toTally().forEach(claim -> later(new Chore(claim, /* deletesLeftovers= */ false)));
    // They may be this transaction's own rows, so they are never deleted in it.
    entry.leftovers().forEach(claim -> later(new Chore(claim, /* deletesLeftovers= */ true)));
    if (!entry.leftovers().isEmpty()) {
      throw new UnavailableException(
          "The reopened subject has rows from before its erasure, which go once this transaction"
              + " has ended. Call fence before the first write, and try again");
    }
  }

  /** Runs the work in a new transaction that is fenced, and commits it. */
  public <R extends @Nullable Object> R write(String subject, long generation, Work<R> work)
      throws SQLException {
    List<Claim> claims = List.of(new Claim(subject, generation));
    Writes.Pass passed = writes.passUnlessLocal(claims);
    Work<R> fenced =
        tx -> {
          Writes.Entry entry = writes.enter(tx, claims, passed);
          if (!entry.leftovers().isEmpty()) {
            throw new Leftovers();
          }
          R result = work.run(tx);
          for (Claim claim : entry.toTally()) {
            rows.tally().take(tx, claim);
          }
          return result;
        };
    for (boolean swept = false; ; swept = true) {
      try {
        return rows.database().write(fenced);
      } catch (Leftovers found) {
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
    rows.takeTally(new Claim(subject, rows.database().read(tx -> rows.guards().get(tx, subject))));
  }

  /** Ends its threads, once the refusals that are in memory have been saved. */
  @Override
  public void close() {
    watcher.shutdownNow();
    janitor.shutdownNow();
    if (!saver.isShutdown()) {
      refusals.keep(List.of());
      saver.shutdown();
    }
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

  private static List<Claim> claims(Map<String, Long> generations) {
    return new TreeMap<>(generations)
        .entrySet().stream().map(one -> new Claim(one.getKey(), one.getValue())).toList();
  }

  private void look() {
    lookPlanned.set(false);
    try {
      local.look();
      if (looks++ % LOOKS_PER_HAND_IN == 0 || refusals.hasNew()) {
        refusals.handIn();
      }
    } catch (SQLException | RuntimeException e) {
      LOG.log(Level.DEBUG, "Cannot check the local fence, or hand in refusals", e);
    }
  }

  /** A chore that is dropped or fails is left to the subject's next write. */
  private void later(Chore chore) {
    if (chores.size() < MOST_CHORES && chores.add(chore)) {
      janitor.execute(
          () -> {
            chores.remove(chore);
            try {
              if (chore.deletesLeftovers) {
                rows.deleteLeftovers(chore.claim);
              } else {
                rows.takeTally(chore.claim);
              }
            } catch (SQLException | RuntimeException e) {
              LOG.log(Level.DEBUG, "Cannot see to a reopened subject's rows", e);
            }
          });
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

  /** Rolls back a write of this class's own, so that old rows can be deleted first. */
  private static final class Leftovers extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
