package dev.cenotaph.authority.replication;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;

/** One group's folder, or a copy of it, while no Raft server uses it. */
public final class StoppedGroup {

  private final Path folder;

  /** {@code raft} holds a folder for each group. */
  public StoppedGroup(Path raft, String group) {
    folder = raft.resolve(group);
  }

  /** A stopped node's own folder, once it is known to be of this format and cluster. */
  public static StoppedGroup of(NodeConfig config, String group) throws IOException {
    RatisServer.claimFolder(
        new MemberConfig(
            config, new Grants(config.grants()), group, 0, MemberConfig.SnapshotInterval.DEFAULT));
    return new StoppedGroup(Replication.folder(config), group);
  }

  /**
   * Gives a machine the snapshot and all of the log, and says where that ends. Which of the last
   * entries were committed cannot be known here.
   *
   * @param atSnapshot runs when the machine holds the snapshot alone, all of which was committed
   */
  public LogPosition replay(Machine machine, Runnable atSnapshot) throws IOException {
    DurableFiles.createFolder(folder);
    LogPosition end = new Snapshots(folder).load(machine);
    atSnapshot.run();
    for (LogSegmentPath segment : new RaftLogFiles(folder).list()) {
      for (LogEntryProto entry : RaftLogFiles.read(segment)) {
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
   * Ratis sends it to every member that is behind, and the next start drops the log.
   */
  public void seed(Machine machine, LogPosition position) throws IOException {
    new Snapshots(folder).replace(machine, position);
  }
}
