package dev.cenotaph.service;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The fence around one of the caller's own transactions. It is for one thread, and ends with that
 * transaction.
 *
 * <pre>{@code
 * FencedTransaction fenced = service.join(connection);
 * fenced.write(customer, generation);
 * // Insert the customer's rows on that connection.
 * fenced.commit();
 * }</pre>
 */
public final class FencedTransaction {
  private final Writes writes;
  private final Connection tx;
  private final @Nullable FencedTransaction outer;
  private final Map<String, Writes.Hold> holds = new TreeMap<>();
  private @Nullable RuntimeException failure;

  FencedTransaction(Writes writes, Connection tx, @Nullable FencedTransaction outer)
      throws SQLException {
    if (tx.getAutoCommit()) {
      throw new IllegalStateException(
          "The connection is in autocommit mode, where no lock would outlast its statement");
    }
    this.writes = writes;
    this.tx = tx;
    this.outer = outer;
  }

  /** The fence around another transaction, which this thread runs while this one stays open. */
  public FencedTransaction inner(Connection other) throws SQLException {
    return new FencedTransaction(writes, other, this);
  }

  /**
   * Lets the transaction write the subject's rows. Call it before the first such write. If it
   * throws, roll back: it may have done so already, to save the refusal.
   *
   * @param generation 1, unless the subject has been reopened
   * @throws RefusedException if the subject is erased, or has another generation
   * @throws UnavailableException if that cannot be told
   */
  public void write(String subject, long generation) throws SQLException {
    write(Map.of(subject, generation));
  }

  /** The same for several subjects, with at most one call to the gate. All pass, or none. */
  public void write(Map<String, Long> generations) throws SQLException {
    List<Claim> claims = new ArrayList<>();
    new TreeMap<>(generations).forEach((id, generation) -> claims.add(new Claim(id, generation)));
    attempt(
        () -> {
          claims.forEach(this::requireFree);
          enter(claims, writes.passUnlessLocal(claims));
        });
  }

  /** Whether {@link #check} counts rows, so that they must have reached the database by then. */
  public boolean countsRows() {
    return holds.values().stream().anyMatch(Writes.Hold::tallied);
  }

  /**
   * The last step before the commit. A rollback to a savepoint, or a deadlock that was caught,
   * releases locks. So it locks each guard again, and throws as {@code write} does if an erasure
   * has passed. It also throws if a {@code write} has.
   */
  public void check() throws SQLException {
    attempt(() -> writes.leave(tx, holds.values()));
  }

  /** Makes the last {@link #check}, and commits. */
  public void commit() throws SQLException {
    check();
    tx.commit();
  }

  /** For a write that the gate may have passed before the transaction began. */
  void write(List<Claim> claims, Writes.@Nullable Pass passed) throws SQLException {
    attempt(() -> enter(claims, passed));
  }

  private void enter(List<Claim> claims, Writes.@Nullable Pass passed) throws SQLException {
    for (Writes.Hold hold : writes.enter(tx, claims, passed, holds)) {
      holds.merge(hold.claim().subject(), hold, Writes.Hold::then);
    }
  }

  /** The server sees no deadlock when a thread waits for itself. */
  private void requireFree(Claim claim) {
    for (FencedTransaction open = outer; open != null; open = open.outer) {
      Writes.Hold hold = open.holds.get(claim.subject());
      if (hold != null && hold.alone()) {
        writes.chores().makeGuard(claim);
        throw new UnavailableException(
            "An outer transaction of this thread holds the subject's guard alone, as a first write"
                + " and a reopened subject's do. Try again, or end that transaction first");
      }
    }
  }

  private void attempt(Step step) throws SQLException {
    if (failure != null) {
      throw failure;
    }
    // What stands if the step ends with the database's own error.
    failure = new UnavailableException("The fence has failed earlier in this transaction");
    try {
      step.run();
      failure = null;
    } catch (Refusals.Unrecorded refusal) {
      failure = writes.refusals().record(refusal, tx);
      throw failure;
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private interface Step {
    void run() throws SQLException;
  }
}
