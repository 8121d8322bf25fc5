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
      int member = followerInALastingTerm(cluster);
      cluster.commit(0, "first");
      cluster.commit(0, "torn in two");
      cluster.read(member);
      cluster.stop(member);
      tear(cluster.disk(member), "in two");

      ListMachine recovered = new ListMachine();
      new StoppedGroup(cluster.backUp(member).resolve("raft"), Replication.FENCE)
          .replay(recovered, () -> {});
      assertThat(recovered.commands()).containsOnly("first");

      cluster.start(member);
      assertThat(cluster.read(member)).containsExactly("first", "torn in two");
    }
  }

  @Test
  void damageBeforeTheLastEntryIsRefusedByARecoveryAndFetchedAgainByAMember() throws Exception {
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      int member = followerInALastingTerm(cluster);
      cluster.commit(0, "first");
      cluster.commit(0, "second");
      cluster.commit(0, "third");
      cluster.read(member);
      cluster.stop(member);
      Path group = cluster.disk(member).resolve("raft/fence");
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

      cluster.start(member);

      assertThat(cluster.read(member)).containsExactly("first", "second", "third");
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
      int member = followerInALastingTerm(cluster);
      cluster.commit(0, "first");
      cluster.read(member);
      cluster.stop(member);
      RaftLogFiles files = new RaftLogFiles(cluster.disk(member).resolve("raft/fence"));
      files.mend(LogPosition.NONE);
      Path open = Iterables.getLast(files.list()).getPath();
      byte[] whole = Files.readAllBytes(open);
      Files.setLastModifiedTime(open, FileTime.fromMillis(0));

      files.mend(LogPosition.NONE);

      assertThat(open).hasBinaryContent(whole);
      assertThat(Files.getLastModifiedTime(open).toMillis()).isPositive();
    }
  }

  /** A new term begins a new segment, and these tests need their commands in the last one. */
  private static int followerInALastingTerm(Cluster cluster) throws InterruptedException {
    return (cluster.lastingLeader() + 1) % 3;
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
