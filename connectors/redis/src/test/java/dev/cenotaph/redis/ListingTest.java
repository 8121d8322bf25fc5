package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Walks of the keys, for an export or a sweep. */
class ListingTest extends CacheFixture {
  private static final int CROWD = 120_000;

  @Test
  void aPageOfALargeDatabaseIsBoundedAndASmallLimitDoesNotSlowThePass() throws Exception {
    addCrowd();

    assertThat(store.list("nobody", "", 1).getNext()).isNotEmpty();
    assertThat(listAll("ann", 1)).extracting(Row::getKey).containsExactly("k");
    assertThat(scans()).isLessThan(CROWD / 200);
  }

  @Test
  void aPageFetchesNoValueThatItWouldLeaveOut() throws Exception {
    int size = 600_000;
    for (int i = 0; i < 20; i++) {
      pool.set("user:bo:" + i, "v".repeat(size));
    }
    server.raw(redis -> redis.configResetStat());

    List<Row> rows = store.list("bo", "", 1000).getRowsList();

    assertThat(rows).hasSize(20).allMatch(row -> row.getSize() == size);
    assertThat(rows).filteredOn(row -> !row.getValue().isEmpty()).hasSize(1);
    String sent = pool.info("stats").replaceFirst("(?s).*total_net_output_bytes:(\\d+).*", "$1");
    assertThat(Long.parseLong(sent)).isLessThan(2L * size);
  }

  @Test
  void aLowLimitDoesNotSlowASweepAndStillHolds() throws Exception {
    addCrowd();
    for (int i = 0; i < 1000; i++) {
      String name = "user:ann:" + i;
      pool.set(name, "v");
    }
    fence("ann", 2);
    fence("nobody", 2);

    assertThat(store.engine().sweep(List.of(new Target("nobody", 1)), 2)).containsExactly(0);
    assertThat(scans()).isLessThan(CROWD / 200);
    assertThat(store.engine().sweep(List.of(new Target("ann", 1)), 20)[0]).isBetween(20L, 40L);
  }

  @Test
  void everyKeyThatIsCountedIsListedUnderANameThatFindsIt() throws Exception {
    String subject = "ann%40x";
    List<String> names =
        List.of(
            "user:ann%2540x:k",
            "user:ann%40x:k",
            "user:ann%2540x:red shoes",
            "user:ann%2540x:caf\u00c3\u00a9",
            "user:ann%2540x:\u00ff",
            "user:ann%2540x:name user:ann%40x:k",
            "user:ann%2540x:",
            "user:ann%2540x:" + "long".repeat(100));
    names.forEach(name -> pool.set(name.getBytes(ISO_8859_1), name.getBytes(ISO_8859_1)));
    pool.set("user:ann%40y:k", "someone else's");

    List<Row> rows = listAll(subject, 1000);

    assertThat(rows)
        .extracting(row -> row.getValue().toString(ISO_8859_1))
        .containsExactlyInAnyOrderElementsOf(names);
    assertThat(rows)
        .extracting(Row::getKey)
        .contains("k", "name user:ann%40x:k", "red shoes", "caf\u00e9");
    for (Row row : rows) {
      assertThat(store.get(subject, row.getKey())).contains(row);
    }
    assertThat(store.verifier().count(List.of(new Target(subject, 1))))
        .containsExactly(names.size());
    assertThatIllegalArgumentException().isThrownBy(() -> store.get(subject, "name user:ann:k"));
  }

  @Test
  void noKeyIsListedTwiceWhenTheServerShrinksItsTable() throws Exception {
    List<RowPage> pages = pagesAmongACrowd();
    shrinkTable();

    for (int i = 1; i < pages.size(); i++) {
      assertThat(store.list("ann", pages.get(i - 1).getNext(), 8).getRowsList())
          .noneMatch(pages.get(i - 1).getRowsList()::contains);
    }
  }

  /** An agent that has just taken over has no memory, nor has one that listed many keys since. */
  @Test
  void anAgentThatCannotRememberWhatWasListedFailsOnlyIfTheTableHasShrunk() throws Exception {
    List<RowPage> pages = pagesAmongACrowd();
    List<RowPage> pauses =
        pages.stream()
            .filter(page -> page.getRowsCount() > 0 && !page.getNext().isEmpty())
            .toList();
    shrinkTable();
    store.close();
    store = server.takeCharge();

    int failed = 0;
    for (RowPage page : pauses) {
      try {
        assertThat(store.list("ann", page.getNext(), 8).getRowsList())
            .noneMatch(page.getRowsList()::contains);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("Start again");
        failed++;
      }
    }
    assertThat(failed).isPositive();
  }

  @Test
  void aSubjectWithMoreKeysThanAreRememberedIsListedWhole() throws Exception {
    String script = "for i = 1, 12000 do redis.call('SET', 'user:bob:' .. i, 'v') end";
    server.raw(redis -> redis.eval(script));

    assertThat(listAll("bob", 1000))
        .extracting(Row::getKey)
        .hasSize(12_000)
        .doesNotHaveDuplicates();
  }

  private List<RowPage> pagesAmongACrowd() throws IOException {
    addCrowd();
    for (int i = 0; i < 250; i++) {
      pool.set("user:ann:" + i, "v");
    }
    List<RowPage> pages = new ArrayList<>(List.of(store.list("ann", "", 8)));
    while (!Iterables.getLast(pages).getNext().isEmpty()) {
      pages.add(store.list("ann", Iterables.getLast(pages).getNext(), 8));
    }
    return pages;
  }

  private void shrinkTable() {
    forCrowd("'DEL', name");
    await().atMost(Duration.ofMinutes(1)).until(this::tableIsSmall);
  }

  private boolean tableIsSmall() {
    byte[] stats =
        (byte[])
            server.raw(
                redis -> redis.sendCommand(() -> "DEBUG".getBytes(ISO_8859_1), "HTSTATS", "0"));
    return !new String(stats, ISO_8859_1).matches("(?s).*table size: \\d{5}.*");
  }

  private List<Row> listAll(String subject, int limit) throws IOException {
    List<Row> rows = new ArrayList<>();
    String cursor = "";
    do {
      RowPage page = store.list(subject, cursor, limit);
      rows.addAll(page.getRowsList());
      cursor = page.getNext();
    } while (!cursor.isEmpty());
    return rows;
  }

  private void addCrowd() {
    forCrowd("'SET', name, 'v'");
  }

  private void forCrowd(String command) {
    String script = "for i = 1, %d do local name = 'user:' .. i .. ':k' redis.call(%s) end";
    server.raw(redis -> redis.eval(script.formatted(CROWD, command)));
  }

  private long scans() {
    String stats = server.raw(redis -> redis.info("commandstats"));
    return Long.parseLong(stats.replaceFirst("(?s).*cmdstat_scan:calls=(\\d+).*", "$1"));
  }
}
