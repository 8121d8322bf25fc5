package dev.cenotaph.spring;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.service.FencedTransaction;
import dev.cenotaph.service.Reading;
import dev.cenotaph.service.RefusedException;
import dev.cenotaph.service.Service;
import dev.cenotaph.service.UnavailableException;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.jdbc.core.ConnectionCallback;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.ConfigurableTransactionManager;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.TransactionExecution;
import org.springframework.transaction.TransactionExecutionListener;
import org.springframework.transaction.TransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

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
  private final PlatformTransactionManager manager;
  private final JdbcTemplate jdbc;

  /** The fenced transaction that waits, on this thread, for an inner one to end. */
  @SuppressWarnings("ThreadLocalUsage") // Each fence has its own database.
  private final ThreadLocal<@Nullable Joined> suspended = new ThreadLocal<>();

  /** For an app that uses JDBC alone. */
  public Fence(Service service, DataSource source) {
    this(service, source, new JdbcTransactionManager(source));
  }

  /** The source must be the one that the service and the transaction manager have. */
  public Fence(Service service, DataSource source, PlatformTransactionManager manager) {
    this.service = service;
    this.source = source;
    this.manager = manager;
    jdbc = new JdbcTemplate(source);
    if (manager instanceof ConfigurableTransactionManager configurable) {
      configurable.addListener(new AfterTheCallbacks());
    }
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
   * such write. If it throws, the transaction cannot commit, even if the exception is caught. The
   * commit checks again, and throws in the same way if an erasure has passed meanwhile.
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
    Joined joined = present().orElseGet(this::join);
    joined.checked = false;
    onConnection(
        tx -> {
          joined.fenced.write(generations);
          return true;
        });
  }

  /** Runs a query of the subject's rows, unless they must stay hidden. It needs no transaction. */
  public <R> Reading<R> read(String subject, Supplier<@Nullable R> query) {
    if (TransactionSynchronizationManager.isActualTransactionActive()) {
      return onConnection(tx -> service.read(tx, subject, same -> query.get()));
    }
    // With JPA's open-in-view, the request has a connection that only a transaction can reach. A
    // read-only one flushes none of its entities.
    boolean inView = !TransactionSynchronizationManager.getResourceMap().isEmpty();
    Reading<Boolean> allowed =
        inView
            ? inTransaction(
                /* readOnly= */ true, tx -> service.readFirst(tx, subject, same -> true))
            : onConnection(tx -> service.read(tx, subject, same -> true));
    if (allowed.value() == null) {
      return new Reading<>(allowed.generation(), allowed.erased(), null);
    }
    // A replica that is behind may have a reopened subject's erased rows, so the guard and the rows
    // come from one transaction. Any other query may go where it likes.
    return allowed.generation() == 1
        ? new Reading<>(1, false, query.get())
        : inTransaction(inView, tx -> service.readFirst(tx, subject, same -> query.get()));
  }

  private <T> T onConnection(ConnectionCallback<T> work) {
    return requireNonNull(jdbc.execute(work));
  }

  private <T> T inTransaction(boolean readOnly, ConnectionCallback<T> work) {
    TransactionTemplate template = new TransactionTemplate(manager);
    template.setReadOnly(readOnly);
    return requireNonNull(template.execute(status -> onConnection(work)));
  }

  private Optional<Joined> present() {
    return TransactionSynchronizationManager.getSynchronizations().stream()
        .filter(one -> one instanceof Joined joined && joined.isOf(this))
        .map(Joined.class::cast)
        .findFirst();
  }

  private Joined join() {
    Joined outer = suspended.get();
    Joined joined =
        new Joined(
            onConnection(tx -> outer == null ? service.join(tx) : outer.fenced.inner(tx)), outer);
    TransactionSynchronizationManager.registerSynchronization(joined);
    return joined;
  }

  /** Makes the last check of one Spring transaction. */
  private final class Joined implements TransactionSynchronization {
    final FencedTransaction fenced;
    final @Nullable Joined outer;
    boolean ending;
    boolean checked;

    Joined(FencedTransaction fenced, @Nullable Joined outer) {
      this.fenced = fenced;
      this.outer = outer;
    }

    boolean isOf(Fence fence) {
      return fence.equals(Fence.this);
    }

    @Override
    public void suspend() {
      if (!ending) {
        suspended.set(this);
      }
    }

    @Override
    public void resume() {
      suspended.set(outer);
    }

    @Override
    public void beforeCommit(boolean readOnly) {
      if (fenced.countsRows()) {
        TransactionTemplate same = new TransactionTemplate(manager);
        same.setPropagationBehavior(TransactionDefinition.PROPAGATION_SUPPORTS);
        same.executeWithoutResult(TransactionStatus::flush);
      }
      onConnection(
          tx -> {
            fenced.check();
            return true;
          });
      checked = true;
    }

    @Override
    public void beforeCompletion() {
      ending = true;
    }
  }

  /** The app's own callbacks may fence or write after {@link Joined#beforeCommit} has run. */
  private final class AfterTheCallbacks implements TransactionExecutionListener {
    @Override
    public void beforeCommit(TransactionExecution transaction) {
      if (!transaction.isNewTransaction()
          || !TransactionSynchronizationManager.isSynchronizationActive()) {
        return;
      }
      present()
          .filter(joined -> !joined.checked || joined.fenced.countsRows())
          .ifPresent(joined -> joined.beforeCommit(transaction.isReadOnly()));
    }
  }
}
