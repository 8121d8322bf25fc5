package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Io;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.store.Restore;
import dev.cenotaph.store.data.Layout;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with the only copies of six shards, which share a barrier and a journal. */
class SharedJournalTest {
  private static final String NODE = "ledger-0";
  private static final StoreSpec LEDGER =
      new StoreSpec("ledger", StoreKind.KEY_VALUE, 6, null).withCopies(1, 1);
  private static final List<String> SUBJECTS =
      IntStream.range(0, LEDGER.shards()).mapToObj(SharedJournalTest::ofShard).toList();

  private TestCluster cluster;
  private Path log;

  @Test
  void theJournalKeepsConfirmedWritesAndNoErasedOne(@TempDir Path dir) throws Exception {
    try (TestCluster up = TestCluster.up(dir, new Topology(3, List.of(LEDGER)))) {
      cluster = up;
      log = Layout.of(cluster.layout.config(NODE)).log();
      soon().until(() -> !holding("\"level\":" + Levels.NEWEST, "level.json").isEmpty());
      writeToEach("first");

      writeAndLosePower("second");
      cluster.restart(NODE);
      assertThat(SUBJECTS).allMatch(subject -> cluster.firstCount(NODE, subject) == 2);

      cluster.send(NODE, cluster.tokens.operator(), "POST", "/v1/backup", "").expect(200);
      writeToEach("third");
      writeAndLosePower("fourth");
      Restore.newest(cluster.layout.config(NODE));
      cluster.restart(NODE);
      assertThat(SUBJECTS).allMatch(subject -> cluster.firstCount(NODE, subject) == 4);

      aPurgeReachesTheJournal();
    }
  }

  /** The segments lose these frames, which only the journal has synced. */
  private void writeAndLosePower(String key) throws IOException {
    writeToEach(key);
    cluster.node(NODE).kill();

    List<Path> segments = holding(key, ".log");
    assertThat(segments).hasSameSizeAs(SUBJECTS);
    for (Path segment : segments) {
      try (FileChannel file = FileChannel.open(segment, WRITE)) {
        file.truncate(text(segment).indexOf(key));
      }
    }
  }

  private void aPurgeReachesTheJournal() {
    cluster.put(NODE, SUBJECTS.get(0), 1, "secret").expect(200);
    assertThat(holding("secret", ".journal")).isNotEmpty();

    String id = cluster.erase(SUBJECTS.get(0));
    cluster.awaitComplete(id);
    cluster.operate("POST", "/v1/purge", Map.of()).expect(202);
    soon()
        .until(
            () -> cluster.look("/v1/erasures/" + id + "/certificate").json().path("stores"),
            stores -> stores.elements().next().hasNonNull("purged_at"));

    assertThat(holding("secret", "")).isEmpty();
  }

  private void writeToEach(String key) {
    SUBJECTS.forEach(subject -> cluster.put(NODE, subject, 1, key).expect(200));
  }

  private List<Path> holding(String wanted, String suffix) {
    return Io.call(() -> FileTrees.walk(log)).stream()
        .filter(file -> file.toString().endsWith(suffix) && Files.isRegularFile(file))
        .filter(file -> Io.call(() -> text(file)).contains(wanted))
        .toList();
  }

  private static String text(Path file) throws IOException {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException justDeleted) {
      return "";
    }
  }

  private static String ofShard(int shard) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> "s" + i)
        .filter(subject -> LEDGER.shardMap().shardOf(subject) == shard)
        .findFirst()
        .orElseThrow();
  }
}
