package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Reads applied entries from a running server's log. */
record RatisLog(RaftLog log, AppliedIndex applied) implements CommittedLog {
  @Override
  public LogPosition end() {
    return applied.position();
  }

  @Override
  public Optional<LogPosition> read(
      LogPosition after, long through, long maxBytes, ObjLongConsumer<ByteString> reader)
      throws IOException {
    TermIndex known = log.getTermIndex(after.index());
    if (known != null && known.getTerm() != after.term()) {
      return Optional.empty();
    }
    LogPosition end = after;
    for (long bytes = 0; end.index() < through && bytes < maxBytes; ) {
      LogEntryProto entry = log.get(end.index() + 1);
      if (entry == null) {
        return Optional.empty();
      }
      if (entry.hasStateMachineLogEntry()) {
        reader.accept(
            RatisMachine.bytes(entry.getStateMachineLogEntry().getLogData()), entry.getIndex());
      }
      bytes += entry.getSerializedSize();
      end = new LogPosition(entry.getTerm(), entry.getIndex());
    }
    return Optional.of(end);
  }
}
