package dev.cenotaph.authority.replication;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.RecordScan;
import java.io.IOException;
import java.nio.ByteBuffer;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a group's Raft log, while no server uses them. */
record RaftLogFiles(Path groupFolder) {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLogFiles.class);
  private static final String DAMAGED_COPY = "damaged-log";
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

  /** The position of the last entry that is not torn. It throws if damage may hide a later one. */
  LogPosition last() throws IOException {
    for (LogSegmentPath segment : Lists.reverse(list())) {
      LogEntryProto last = Iterables.getLast(read(segment), null);
      if (last != null) {
        return new LogPosition(last.getTerm(), last.getIndex());
      }
    }
    return LogPosition.NONE;
  }

  /** Every entry but a torn last one. It throws if damage hides some. */
  static List<LogEntryProto> read(LogSegmentPath segment) throws IOException {
    List<LogEntryProto> entries = readSound(segment);
    if (isOpen(segment) && isDamaged(segment, entries)) {
      throw new IOException(
          segment.getPath()
              + " is damaged, and holds later entries. Use another member or a backup, or start"
              + " this member once, which cuts its log at the damage");
    }
    return entries;
  }

  /**
   * The open segment ends at its first bad entry. Ratis writes over zeros, so it takes an entry
   * that a crash cut short for corruption.
   */
  private static List<LogEntryProto> readSound(LogSegmentPath segment) throws IOException {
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
   * what a killed process or a failed sync had left in the page cache. It would also keep an open
   * segment that ends before the snapshot, stand for election on that, and fail at the gap with
   * every append.
   *
   * <p>A damaged open segment is cut as a torn one is, after a copy has been set aside. The disk is
   * then merely old, as the start-up gate assumes of every disk, so the member fetches the rest.
   */
  void mend(LogPosition snapshot) throws IOException {
    List<LogSegmentPath> all = list();
    if (all.isEmpty() || !isOpen(all.get(all.size() - 1))) {
      return;
    }
    LogSegmentPath open = all.get(all.size() - 1);
    List<LogEntryProto> entries = readSound(open);
    if (isDamaged(open, entries)) {
      Path copy = Files.copy(open.getPath(), groupFolder.resolve(DAMAGED_COPY), REPLACE_EXISTING);
      DurableFiles.sync(copy);
      LOG.error(
          "{} is damaged at byte {}. The rest will come from the other members; a copy is in {}",
          open.getPath(),
          endOf(entries),
          copy);
    }
    if (entries.isEmpty()) {
      Files.delete(open.getPath());
    } else if (entries.get(entries.size() - 1).getIndex() < snapshot.index()) {
      for (LogSegmentPath segment : all) {
        Files.delete(segment.getPath());
      }
    } else {
      Disk folder = new FolderDisk(open.getPath().resolveSibling(""));
      try (Disk.File file = folder.open(open.getPath().toFile().getName())) {
        file.truncate(endOf(entries));
        file.rewrite(0, file.size());
        file.sync();
      }
    }
    DurableFiles.sync(open.getPath().resolveSibling(""));
  }

  private static boolean isDamaged(LogSegmentPath open, List<LogEntryProto> sound)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(open.getPath()));
    var scan =
        new RecordScan(
            new RaftFraming(), (at, length) -> bytes.slice((int) at, length), bytes.limit());
    // Ratis reads no entry if the file's header is bad, and the first may then be sound.
    return scan.recordAfter(endOf(sound) - 1) < bytes.limit();
  }

  private static long endOf(List<LogEntryProto> entries) {
    return SegmentedRaftLogFormat.getHeaderLength()
        + entries.stream().mapToLong(RaftLogFiles::storedBytes).sum();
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
