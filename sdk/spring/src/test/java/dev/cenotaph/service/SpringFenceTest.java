package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.cenotaph.spring.Fence;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.datasource.ConnectionHolder;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

class SpringFenceTest {
  private OpenGate gate;
  private Shop shop;
  private Fence fence;
  private JdbcTransactionManager manager;
  private JdbcClient db;
  private TransactionTemplate transactions;

  @BeforeEach
  void open() throws Exception {
    gate = new OpenGate();
    shop = new Shop(Server.POSTGRESQL, gate.port());
    shop.turnLocal();
    use(shop.pool);
  }

  private void use(DataSource source) {
    manager = new JdbcTransactionManager(source);
    fence = new Fence(shop.service, source, manager);
    db = JdbcClient.create(source);
    transactions = new TransactionTemplate(manager);
  }

  @AfterEach
  void close() {
    shop.close();
    gate.close();
  }

  @Test
  void theGuardIsHeldUntilTheTransactionEnds() throws Exception {
    transactions.executeWithoutResult(
        status -> {
          fence.write("ann");
          order("ann");
          assertThat(erases("ann")).isFalse();
        });
    assertThat(fence.read("ann", () -> "rows").value()).isEqualTo("rows");

    assertThat(erases("ann")).isTrue();
    gate.generation = 2;
    assertThat(shop.stored("ann")).isZero();
    assertThat(fence.read("ann", () -> "rows")).isEqualTo(new Reading<>(2, true, null));
  }

  @Test
  void aRefusalThatIsCaughtStillRollsBack() throws Exception {
    assertThat(erases("ann")).isTrue();

    assertThatThrownBy(
            () ->
                transactions.executeWithoutResult(
                    status -> {
                      order("ann");
                      assertThatThrownBy(() -> fence.write("ann")).hasMessageEndingWith("erased");
                    }))
        .isInstanceOf(RefusedException.class);
    assertThat(shop.stored("ann")).isZero();
  }

  @Test
  void aWriteNeedsATransaction() {
    assertThatThrownBy(() -> fence.write("ann")).hasMessageContaining("@Transactional");
  }

  @Test
  void aRollbackToASavepointLetsNoWriteOutliveAnErasure() throws Exception {
    assertThatThrownBy(
            () ->
                transactions.executeWithoutResult(
                    status -> {
                      fenceAndUndo("ann", 1);
                      assertThat(erases("ann")).isTrue();
                      order("ann");
                    }))
        .isInstanceOf(RefusedException.class);
    assertThat(shop.stored("ann")).isZero();
    assertThat(gate.recorded).containsExactly("ann");
  }

  @Test
  void aStepThatIsUndoneFailsOnlyATransactionThatIsInDanger() throws Exception {
    assertThat(erases("ann")).isTrue();
    gate.generation = 3;
    transactions.executeWithoutResult(
        status -> {
          fenceAndUndo("ann", 3);
          fenceAndUndo("bo", 1);
          order("bo");
        });

    assertThatThrownBy(
            () ->
                transactions.executeWithoutResult(
                    status -> {
                      fenceAndUndo("ann", 3);
                      order("ann");
                    }))
        .isInstanceOf(UnavailableException.class);
    assertThat(List.of(shop.stored("ann"), shop.stored("bo"))).containsExactly(0L, 1L);
  }

  @Test
  void theTallyHasTheRowsThatAFlushOrALaterCallbackWrites() throws Exception {
    gate.generation = 3;
    List<String> unflushed = new ArrayList<>(List.of("ann"));
    transactions.executeWithoutResult(
        status -> {
          fence.write("ann", 3);
          TransactionSynchronizationManager.registerSynchronization(
              new TransactionSynchronization() {
                @Override
                public void flush() {
                  unflushed.forEach(SpringFenceTest.this::order);
                  unflushed.clear();
                }

                @Override
                public void beforeCommit(boolean readOnly) {
                  unflushed.add("ann");
                }
              });
        });

    assertThat(shop.shown("ann")).isEqualTo(2);
    order("ann");
    assertThatThrownBy(() -> shop.shown("ann")).hasMessageContaining("acceptRows");
  }

  @Test
  void aFirstWriteDoesNotWaitForItself() throws Exception {
    Runnable writeAndLog =
        () ->
            transactions.executeWithoutResult(
                outer -> {
                  fence.write("ann");
                  template(TransactionDefinition.PROPAGATION_REQUIRES_NEW)
                      .executeWithoutResult(
                          inner -> {
                            db.sql("SET LOCAL lock_timeout = '20s'").update();
                            fence.write("ann");
                            order("ann");
                          });
                  order("ann");
                });

    assertThatThrownBy(writeAndLog::run).hasMessageContaining("outer transaction");
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(writeAndLog::run);
    assertThat(shop.stored("ann")).isEqualTo(2);
  }

  @Test
  void aReopenedSubjectsGuardAndRowsComeFromOneServer() throws Exception {
    gate.generation = 3;
    shop.write("ann", 3);
    try (Shop behind = new Shop(Server.POSTGRESQL, gate.port())) {
      behind.execute("INSERT INTO orders VALUES ('erased', 'ann')");
      var routing = new LazyConnectionDataSourceProxy(shop.pool);
      routing.setReadOnlyDataSource(behind.pool);
      use(routing);
      transactions.setReadOnly(true);

      Reading<List<String>> read =
          fence.read(
              "ann",
              () ->
                  transactions.execute(
                      status -> db.sql("SELECT id FROM orders").query(String.class).list()));
      assertThat(read.value()).hasSize(1).doesNotContain("erased");
    }
  }

  /** As with JPA's open-in-view, only a transaction reaches the request's connection. */
  @Test
  void aReadUsesTheConnectionThatItsRequestHolds() throws Exception {
    DataSource exhausted =
        new DelegatingDataSource(shop.pool) {
          @Override
          public Connection getConnection() throws SQLException {
            throw new SQLException("The pool is empty");
          }
        };
    try (Connection held = shop.pool.getConnection()) {
      var inView =
          new JdbcTransactionManager(exhausted) {
            @Override
            protected Object doGetTransaction() {
              TransactionSynchronizationManager.bindResource(exhausted, new ConnectionHolder(held));
              return super.doGetTransaction();
            }
          };
      TransactionSynchronizationManager.bindResource("the entity manager", held);
      assertThat(new Fence(shop.service, exhausted, inView).read("ann", () -> "rows").value())
          .isEqualTo("rows");
    } finally {
      TransactionSynchronizationManager.unbindResourceIfPossible("the entity manager");
      TransactionSynchronizationManager.unbindResourceIfPossible(exhausted);
    }
  }

  private void fenceAndUndo(String customer, long generation) {
    template(TransactionDefinition.PROPAGATION_NESTED)
        .executeWithoutResult(
            step -> {
              fence.write(customer, generation);
              step.setRollbackOnly();
            });
  }

  private TransactionTemplate template(int propagation) {
    var template = new TransactionTemplate(manager);
    template.setPropagationBehavior(propagation);
    return template;
  }

  private void order(String customer) {
    db.sql("INSERT INTO orders VALUES (gen_random_uuid(), ?)").param(customer).update();
  }

  private boolean erases(String subject) {
    try {
      return shop.erase(10, subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
