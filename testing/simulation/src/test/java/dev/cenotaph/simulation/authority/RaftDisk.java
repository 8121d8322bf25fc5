package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.LogPosition;
import java.util.ArrayList;
import java.util.List;

/** One member's Raft state on disk. The term and vote are synced as they change. */
final class RaftDisk {
  /** A leader's first entry has an empty command, and so has one that changes the seats. */
  record Entry(long term, ByteString command, Seats seats) {}

  final List<Entry> log = new ArrayList<>();
  int synced;
  long term;
  String votedFor;

  LogPosition last() {
    return positionOf(log.size() - 1);
  }

  LogPosition positionOf(int index) {
    return index < 0 ? LogPosition.NONE : new LogPosition(log.get(index).term, index);
  }

  /** The disk as a crash at this moment would leave it. */
  RaftDisk afterCrash() {
    RaftDisk left = new RaftDisk();
    left.log.addAll(log.subList(0, synced));
    left.synced = synced;
    left.term = term;
    left.votedFor = votedFor;
    return left;
  }
}
