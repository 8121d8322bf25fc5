package dev.cenotaph.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.client.Write;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Whose the keys are that the library did not write, and of which generation. */
class OtherClientsTest extends CacheFixture {
  private static final List<Target> OLD = List.of(new Target("ann", 1));
  private static final String CART = "user:ann:cart";

  @Test
  void aKeyFromAfterAReopeningIsNotTakenForAnErasedOne() throws Exception {
    fence("ann", 2);
    sweep("ann");
    fence("ann", 3);
    pool.set(CART, "new");

    store.engine().sweep(OLD, 100);

    assertThat(pool.get(CART)).isEqualTo("new");
    assertThat(store.get("ann", "cart").orElseThrow().getGeneration()).isEqualTo(3);
    assertThat(store.verifier().count(OLD)).containsExactly(0);
    fence("ann", 4);
    assertThat(store.verifier().count(OLD)).containsExactly(0);
    assertThat(sweep("ann")).isEqualTo(1);
  }

  @Test
  void aKeyThatIsThereWhenTheReopeningArrivesIsKeptUntilItIsCalledNew() throws Exception {
    fence("ann", 2);
    sweep("ann");
    pool.set(CART, "before or after");

    fence("ann", 3);

    assertThat(pool.hget(Script.FENCES, "reopened")).isEmpty();
    assertThat(patrol().wantsPass(false)).isTrue();
    assertThat(patrol().wantsPass(false)).isFalse();
    assertThat(patrol().wantsPass(true)).isTrue();
    assertInDoubt();

    ReopenedKeys.callNew(server.config(), "ann");

    assertThat(store.verifier().count(OLD)).containsExactly(0);
    assertThat(sweep("ann")).isZero();
    assertThat(store.get("ann", "cart").orElseThrow().getGeneration()).isEqualTo(3);
  }

  /** As after a restore from before the erasure, which brings both fences before any sweep. */
  @Test
  void callingKeysOldDeletesOnlyThoseInDoubt() throws Exception {
    pool.set(CART, "old");
    pool.set("user:anne:cart", "another subject's");
    fence("ann", 2);
    assertThatIOException()
        .isThrownBy(() -> ReopenedKeys.callOld(server.config(), "ann"))
        .withMessageContaining("no reopening");
    fence("ann", 3);
    cache.write(Write.put("ann", 3, "new", VALUE), Duration.ZERO);
    assertInDoubt();

    ReopenedKeys.callOld(server.config(), "ann");
    pool.set("user:ann:later", "new");
    ReopenedKeys.callOld(server.config(), "ann");

    assertThat(store.verifier().count(OLD)).containsExactly(0);
    assertThat(pool.keys("user:*"))
        .containsExactlyInAnyOrder("user:anne:cart", "user:ann:new", "user:ann:later");
  }

  @Test
  void anAnswerHoldsForOneReopeningAndALaterErasureNeedsNone() throws Exception {
    pool.set(CART, "x");
    fence("ann", 3);
    ReopenedKeys.callNew(server.config(), "ann");
    fence("ann", 5);
    assertInDoubt();

    fence("ann", 6);

    assertThat(sweep("ann")).isEqualTo(1);
    assertThat(store.verifier().count(OLD)).containsExactly(0);
  }

  @Test
  void aKeyIsInDoubtOnceTheFencesAreLost() throws Exception {
    fence("ann", 2);
    sweep("ann");
    fence("ann", 3);
    pool.set(CART, "new");
    pool.del(Script.FENCES);
    store.engine().shutOutEarlierWriters();
    fence("ann", 2);
    fence("ann", 3);

    assertInDoubt();
  }

  @Test
  void aTombstoneOfAnEarlierReleaseCountsAsSweptOnlyByTheProgress() throws Exception {
    pool.set(CART, "x");
    fence("ann", 2);
    fence("ann", 3);
    pool.hdel(Script.FENCES, "u:ann", "marked_through");
    store.engine().shutOutEarlierWriters();
    assertInDoubt();

    store.engine().commit(Positions.range(1, 2));

    assertThat(store.verifier().count(OLD)).containsExactly(0);
  }

  @Test
  void aKeyWithAnUnencodedIdFailsTheCountAndTheExport() throws Exception {
    List<Target> shop = List.of(new Target("shop:7", Long.MAX_VALUE));
    cache.write(Write.put("shop", 1, "7:from-the-library", VALUE), Duration.ZERO);
    pool.set("user:shop:70:email", "x");
    fence("shop:7", 2);
    assertThat(store.verifier().count(shop)).containsExactly(0);
    pool.set("user:shop:7:email", "x");

    assertThat(sweep("shop:7")).isZero();
    for (int pass = 0; pass < 2; pass++) {
      assertThatIOException()
          .isThrownBy(() -> store.verifier().count(shop))
          .withMessageContaining("ids_are_encoded");
    }
    assertThatIOException()
        .isThrownBy(() -> store.list("shop:7", "", 100))
        .withMessageContaining("ids_are_encoded");

    RedisConfig usual = server.config();
    try (RedisStore told =
        RedisStore.open(
            new RedisConfig(usual.url(), usual.pattern(), null, null, null, true),
            "cache-0",
            "test")) {
      told.engine().shutOutEarlierWriters();
      assertThat(told.verifier().count(shop)).containsExactly(0);
    }
  }

  @Test
  void anExportHasTheFieldsThatAnotherClientAddedToTheLibrarysKey() throws Exception {
    pool.hset("user:ann:k", "email", "a@b.example");

    Row row = store.list("ann", "", 100).getRows(0);

    assertThat(row.getValue().toByteArray()).isEqualTo(pool.dump("user:ann:k"));
    assertThat(row.getGeneration()).isEqualTo(1);
  }

  private void assertInDoubt() throws IOException {
    store.engine().sweep(OLD, 100);
    store.engine().sweep(OLD, 100);
    List<RowScan.Row> suspects =
        patrol().scan("", 100).rows().stream()
            .filter(row -> row.subject().equals("ann") && row.generation() == 1)
            .toList();
    assertThat(suspects).hasSize(1);
    assertThatIOException()
        .isThrownBy(() -> patrol().remove(suspects))
        .withMessageContaining("reopened-keys");

    assertThat(pool.exists(CART)).isTrue();
    assertThatIOException()
        .isThrownBy(() -> store.verifier().count(OLD))
        .withMessageContaining("reopened-keys");
    assertThatIOException()
        .isThrownBy(() -> store.list("ann", "", 100))
        .withMessageContaining("reopened-keys");
  }

  private RowScan patrol() {
    return (RowScan) store.verifier();
  }
}
