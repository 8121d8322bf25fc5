package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.spring.Fence;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.transaction.support.TransactionTemplate;

class SpringFenceTest {
  private OpenGate gate;
  private Shop shop;
  private Fence fence;
  private JdbcClient db;
  private TransactionTemplate transactions;

  @BeforeEach
  void open() throws Exception {
    gate = new OpenGate();
    shop = new Shop(Server.POSTGRESQL, gate.port());
    shop.turnLocal();
    fence = new Fence(shop.service, shop.pool);
    db = JdbcClient.create(shop.pool);
    transactions = new TransactionTemplate(new JdbcTransactionManager(shop.pool));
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

  private void order(String customer) {
    db.sql("INSERT INTO orders VALUES ('1', ?)").param(customer).update();
  }

  private boolean erases(String subject) {
    try {
      return shop.erase(10, subject);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
