package dev.cenotaph.authority.replication;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/** One group's folder, or a copy of it, while no Raft server uses it. */
public final class StoppedGroup {
  private static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf(2L * Group.COMMAND_BYTES);

  private final Path folder;

  /** {@code raft} holds a folder for each group. */
  public StoppedGroup(Path raft, String group) {
    folder = raft.resolve(group);
  }

  /** A stopped node's own folder, once it is known to be of this format and cluster. */
  public static StoppedGroup of(NodeConfig config, String group) throws IOException {
    RatisServer.claimFolder(new Seat(config, group, 0, Seat.SnapshotInterval.DEFAULT));
    return new StoppedGroup(Replication.folder(config), group);
  }

  /**
   * Gives a machine the snapshot and all of the log, and says where that ends. Which of the last
   * entries were committed cannot be known here, so all count: whoever sent one was told either
   * that it had taken effect or that it still might.
   */
  public LogPosition replay(Machine machine) throws IOException {
    DurableFiles.createFolder(folder);
    LogPosition end = new Snapshots(folder).load(machine);
    for (LogSegmentPath segment : segments()) {
      List<LogEntryProto> entries = new ArrayList<>();
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          LARGEST_ENTRY,
          CorruptionPolicy.EXCEPTION,
          null,
          entries::add);
      for (LogEntryProto entry : entries) {
        if (entry.getIndex() > end.index() + 1) {
          throw new IOException("The Raft log lacks the entries after " + end);
        }
        if (entry.getIndex() > end.index()) {
          end = new LogPosition(entry.getTerm(), entry.getIndex());
          if (entry.hasStateMachineLogEntry()) {
            machine.apply(
                end.index(), RatisMachine.bytes(entry.getStateMachineLogEntry().getLogData()));
          }
        }
      }
    }
    return end;
  }

  /**
   * Makes a machine's state the group's, in one atomic step, as a snapshot beyond the log's end.
   * Ratis sends it to every member that is behind. The log must go, or the member would stand for
   * election on its last entry and, lacking its own floor, never win.
   */
  public void seed(Machine machine, LogPosition position) throws IOException {
    new Snapshots(folder).replace(machine, position);
    for (LogSegmentPath segment : segments()) {
      Files.delete(segment.getPath());
      DurableFiles.sync(segment.getPath().resolveSibling(""));
    }
  }

  private List<LogSegmentPath> segments() throws IOException {
    Path log = folder.resolve("log");
    if (!Files.exists(log)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(log)) {
      return files
          .map(LogSegmentPath::matchLogSegment)
          .filter(Objects::nonNull)
          .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
          .toList();
    }
  }
}
