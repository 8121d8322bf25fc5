package dev.cenotaph.authority.replication;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.util.SizeInBytes;

/** The files of a group's Raft log, while no server uses them. */
record RaftLogFiles(Path groupFolder) {
  private static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf(2L * Group.COMMAND_BYTES);

  /** Oldest first. */
  List<LogSegmentPath> list() throws IOException {
    Path log = groupFolder.resolve("log");
    if (!Files.exists(log)) {
      return List.of();
    }
    return FileTrees.walk(log).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
        .toList();
  }

  /**
   * The open segment ends at its first damaged entry. Ratis writes over zeros, so it takes an entry
   * that a crash cut short for corruption. Should that one have been synced, the disk is merely
   * old, as the start-up gate assumes of every disk.
   */
  static List<LogEntryProto> read(LogSegmentPath segment) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        LARGEST_ENTRY,
        isOpen(segment) ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
        null,
        entries::add);
    return entries;
  }

  /**
   * Leaves a log that Ratis can start on. It would refuse a torn last entry, and take for synced
   * what a killed process had only written. It would also keep an open segment that ends before the
   * snapshot, stand for election on that, and fail at the gap with every append.
   */
  void mend(LogPosition snapshot) throws IOException {
    List<LogSegmentPath> all = list();
    if (all.isEmpty() || !isOpen(all.get(all.size() - 1))) {
      return;
    }
    LogSegmentPath open = all.get(all.size() - 1);
    List<LogEntryProto> entries = read(open);
    if (entries.isEmpty()) {
      Files.delete(open.getPath());
    } else if (entries.get(entries.size() - 1).getIndex() < snapshot.index()) {
      for (LogSegmentPath segment : all) {
        Files.delete(segment.getPath());
      }
    } else {
      try (FileChannel file = FileChannel.open(open.getPath(), WRITE)) {
        long whole = entries.stream().mapToLong(RaftLogFiles::storedBytes).sum();
        file.truncate(SegmentedRaftLogFormat.getHeaderLength() + whole).force(true);
      }
    }
    DurableFiles.sync(open.getPath().resolveSibling(""));
  }

  /** Its length, itself and its checksum. */
  private static long storedBytes(LogEntryProto entry) {
    int bytes = entry.getSerializedSize();
    return (long) CodedOutputStream.computeUInt32SizeNoTag(bytes) + bytes + Integer.BYTES;
  }

  private static boolean isOpen(LogSegmentPath segment) {
    return segment.getPath().toFile().getName().startsWith("log_inprogress_");
  }
}
