package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.LogPosition;
import java.util.List;

/** The commands on a disk or in a backup, and where their Raft log ends. */
public record SurvivingLog(List<ByteString> commands, LogPosition end) {
  static SurvivingLog of(List<RaftDisk.Entry> log) {
    return new SurvivingLog(
        log.stream().map(RaftDisk.Entry::command).filter(command -> !command.isEmpty()).toList(),
        log.isEmpty()
            ? LogPosition.NONE
            : new LogPosition(log.get(log.size() - 1).term(), log.size() - 1));
  }
}
