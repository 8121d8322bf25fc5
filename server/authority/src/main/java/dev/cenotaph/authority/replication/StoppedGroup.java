package dev.cenotaph.authority.replication;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.Membership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.ProtoUtils;

/** One group's folder, or a copy of it, while no Raft server uses it. */
public final class StoppedGroup {

  private final Path folder;

  /** {@code raft} holds a folder for each group. */
  public StoppedGroup(Path raft, String group) {
    folder = raft.resolve(group);
  }

  /** A stopped node's own folder, once it is known to be of this format and cluster. */
  public static StoppedGroup of(NodeConfig config, String group) throws IOException {
    RatisServer.claimFolder(memberOf(config, group));
    return new StoppedGroup(Replication.folder(config), group);
  }

  /**
   * Makes the authority nodes in the configuration the group's members, as of a seeded snapshot.
   */
  public static void seatConfigured(NodeConfig config, String group, LogPosition seeded)
      throws IOException {
    MemberConfig member = memberOf(config, group);
    if (!Files.exists(member.segments().resolve("raft-meta"))) {
      // Ratis formats only an empty folder, and then starts with the snapshot's member list.
      return;
    }
    Membership list = member.members();
    LogEntryProto entry =
        LogEntryProto.newBuilder()
            .setTerm(seeded.term())
            .setIndex(seeded.index())
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder()
                    .addAllPeers(ProtoUtils.toRaftPeerProtos(member.raftPeers(list, list.names()))))
            .build();

    // This is where Ratis keeps the last configuration that it applied.
    DurableFiles.replace(member.segments().resolve("raft-meta.conf"), entry.toByteArray());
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

  private static MemberConfig memberOf(NodeConfig config, String group) {
    int slot = group.equals(Replication.FENCE) ? 0 : 1;
    return new MemberConfig(
        config, new Grants(config.grants()), group, slot, MemberConfig.SnapshotInterval.DEFAULT);
  }
}
