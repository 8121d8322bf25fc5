package dev.cenotaph.authority.replication;

import static com.google.common.io.Files.fileTraverser;
import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import com.google.common.collect.MoreCollectors;
import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.cenotaph.authority.replication.MemberConfig.SnapshotInterval;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Random;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members start on logs as a crash can leave them. */
class CrashedLogTest {
  private static final String LOG = "raft/fence/log";

  @TempDir Path root;

  @Test
  void aHalfWrittenLastEntryIsDroppedAndFetchedAgain() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      cluster.commit(0, "torn in two");
      cluster.read(1);
      cluster.stop(1);
      tear(cluster.disk(1), "in two");

      ListMachine recovered = new ListMachine();
      new StoppedGroup(cluster.backUp(1).resolve("raft"), Replication.FENCE)
          .replay(recovered, () -> {});
      assertThat(recovered.commands()).containsOnly("first");

      cluster.start(1);
      assertThat(cluster.read(1)).containsExactly("first", "torn in two");
    }
  }

  @Test
  void damageBeforeTheLastEntryIsRefusedByARecoveryAndFetchedAgainByAMember() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      cluster.commit(0, "second");
      cluster.commit(0, "third");
      cluster.read(1);
      cluster.stop(1);
      Path group = cluster.disk(1).resolve("raft/fence");
      LogSegmentPath open = Iterables.getLast(new RaftLogFiles(group).list());
      byte[] whole = Files.readAllBytes(open.getPath());
      int end = Bytes.indexOf(whole, "second".getBytes(StandardCharsets.UTF_8));
      var entries = RaftLogFiles.read(open);
      for (int kept = 0; kept < end; kept++) {
        Files.write(open.getPath(), Arrays.copyOf(Arrays.copyOf(whole, kept), whole.length));
        var left = RaftLogFiles.read(open);
        assertThat(left).isEqualTo(entries.subList(0, left.size()));
      }
      Random random = new Random(1);
      for (int at = 0; at <= end; at++) {
        byte[] flipped = whole.clone();
        flipped[at] ^= (byte) (1 << random.nextInt(8));
        Files.write(open.getPath(), flipped);
        assertThatIOException()
            .as("byte %d", at)
            .isThrownBy(() -> RaftLogFiles.read(open))
            .withMessageContaining("damaged");
      }
      byte[] damaged = Files.readAllBytes(open.getPath());

      cluster.start(1);

      assertThat(cluster.read(1)).containsExactly("first", "second", "third");
      assertThat(group.resolve("damaged-log")).hasBinaryContent(damaged);
    }
  }

  @Test
  void aLogThatOutlivedAnInstalledSnapshotIsDropped() throws Exception {
    try (Cluster cluster = new Cluster(root, 3)) {
      cluster.snapshots = new SnapshotInterval(5, 8 << 20);
      cluster.startAll().commit(0, "first");
      int leader = cluster.leader();
      int member = (leader + 1) % 3;
      cluster.read(member);
      cluster.stop(member);
      Path old = cluster.backUp(member);
      cluster.start(member);
      for (int i = 0; i < 20; i++) {
        cluster.commit(leader, "c" + i);
      }
      cluster.read(member);
      cluster.stop(member);
      // The new snapshot is in place, and the log has yet to be purged.
      MoreFiles.deleteRecursively(cluster.disk(member).resolve(LOG), ALLOW_INSECURE);
      Files.move(old.resolve(LOG), cluster.disk(member).resolve(LOG));

      cluster.start(member);
      cluster.commit(leader, "last");

      assertThat(cluster.read(member)).hasSize(22).isEqualTo(cluster.read(leader));
    }
  }

  /** A sync alone would pass over the pages that an earlier one failed to write. */
  @Test
  void aWholeLogIsWrittenAgainBeforeItIsTrusted() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      cluster.read(1);
      cluster.stop(1);
      RaftLogFiles files = new RaftLogFiles(cluster.disk(1).resolve("raft/fence"));
      files.mend(LogPosition.NONE);
      Path open = Iterables.getLast(files.list()).getPath();
      byte[] whole = Files.readAllBytes(open);
      Files.setLastModifiedTime(open, FileTime.fromMillis(0));

      files.mend(LogPosition.NONE);

      assertThat(open).hasBinaryContent(whole);
      assertThat(Files.getLastModifiedTime(open).toMillis()).isPositive();
    }
  }

  /** Leaves the zeros that Ratis writes ahead, from a text on. */
  private static void tear(Path disk, String text) throws IOException {
    Path open =
        Streams.stream(fileTraverser().breadthFirst(disk.resolve(LOG).toFile()))
            .filter(file -> file.getName().startsWith("log_inprogress"))
            .map(File::toPath)
            .collect(MoreCollectors.onlyElement());
    byte[] bytes = Files.readAllBytes(open);
    int written = Bytes.indexOf(bytes, text.getBytes(StandardCharsets.UTF_8));
    Files.write(open, Arrays.copyOf(Arrays.copyOf(bytes, written), bytes.length + 4096));
  }
}
