package dev.cenotaph.spring;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.service.Reading;
import dev.cenotaph.service.RefusedException;
import dev.cenotaph.service.Service;
import dev.cenotaph.service.UnavailableException;
import java.util.Map;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.core.ConnectionCallback;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Fences the present Spring transaction. Any thread may use it.
 *
 * <pre>
 * &#64;Transactional
 * public void pay(String customer, long cents) {
 *   fence.write(customer);
 *   payments.save(new Payment(customer, cents));
 * }
 * </pre>
 */
public final class Fence {
  private final Service service;
  private final DataSource source;
  private final JdbcTemplate jdbc;

  /** The source must be the one that the service and the transaction manager have. */
  public Fence(Service service, DataSource source) {
    this.service = service;
    this.source = source;
    jdbc = new JdbcTemplate(source);
  }

  /** Whether this process now goes by its database's guards, and needs no hub. */
  public boolean isLocal() {
    return service.isLocal();
  }

  /** For generation 1, which fails only for a subject that has been erased. */
  public void write(String subject) {
    write(subject, 1);
  }

  public void write(String subject, long generation) {
    write(Map.of(subject, generation));
  }

  /**
   * Lets the transaction write these subjects' rows, at these generations. Call it before the first
   * such write. If it throws, the transaction cannot commit, even if the exception is caught.
   *
   * @throws RefusedException if a subject is erased, or has another generation
   * @throws UnavailableException if that cannot be told
   */
  public void write(Map<String, Long> generations) {
    if (!TransactionSynchronizationManager.isActualTransactionActive()
        || !TransactionSynchronizationManager.hasResource(source)) {
      throw new IllegalStateException(
          "A fenced write needs a transaction on the service's database. Add @Transactional");
    }
    try {
      jdbc.execute(
          (ConnectionCallback<Boolean>)
              tx -> {
                service.fence(tx, generations);
                return true;
              });
    } catch (RuntimeException e) {
      // The transaction may already have written the subject's rows.
      TransactionSynchronizationManager.registerSynchronization(
          new TransactionSynchronization() {
            @Override
            public void beforeCommit(boolean readOnly) {
              throw e;
            }
          });
      throw e;
    }
  }

  /** Runs a query of the subject's rows, unless they must stay hidden. It needs no transaction. */
  public <R> Reading<R> read(String subject, Supplier<@Nullable R> query) {
    // The connection is back in the pool before the query, which may need one of its own.
    Reading<Boolean> allowed =
        requireNonNull(
            jdbc.execute(
                (ConnectionCallback<Reading<Boolean>>)
                    tx -> service.read(tx, subject, same -> true)));
    return new Reading<>(
        allowed.generation(), allowed.erased(), allowed.value() == null ? null : query.get());
  }
}
