package dev.cenotaph.store.log;

import com.google.common.base.Strings;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.primitives.Bytes;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a {@link NodeJournal}. Each is a {@link RecordFile}, with one record for each sync.
 * A record is a row of entries:
 *
 * <pre>
 * entry: shard:4 log id:8 sequence:8 position:8 length:4 bytes
 * </pre>
 *
 * <p>An entry repeats a write of frames to a segment. One at position -1 <em>releases</em> the
 * segment, which has been synced, and cancels its earlier entries.
 */
public final class JournalFiles {
  private static final Logger LOG = LoggerFactory.getLogger(JournalFiles.class);
  private static final String FORMAT = "journal";
  private static final int VERSION = 1;
  private static final Pattern NAME = Pattern.compile("(\\d{16})\\.journal");
  private static final int ENTRY_BYTES = 32;
  private static final long RELEASED = -1;

  record Segment(int shard, long logId, long sequence) {}

  private record Write(long position, ByteBuffer bytes) {}

  private JournalFiles() {}

  /** Whether a file of this name is part of a journal. */
  public static boolean isOne(String name) {
    return NAME.matcher(name).matches();
  }

  private static String name(long number) {
    return Strings.padStart(Long.toString(number), 16, '0') + ".journal";
  }

  static RecordFile open(Disk folder, long number) {
    Disk.File file = folder.open(name(number));
    try {
      return new RecordFile(file, FORMAT, VERSION);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  static void delete(Disk folder, long number) {
    folder.delete(name(number));
    // An earlier call may have failed between the two steps.
    folder.sync();
  }

  static byte[] written(Segment to, long position, ByteBuffer bytes) {
    ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES + bytes.remaining());
    entry.putInt(to.shard).putLong(to.logId).putLong(to.sequence).putLong(position);
    return entry.putInt(bytes.remaining()).put(bytes).array();
  }

  static byte[] released(Segment segment) {
    return written(segment, RELEASED, ByteBuffer.allocate(0));
  }

  static byte[] record(List<byte[]> entries) {
    return Bytes.concat(entries.toArray(byte[][]::new));
  }

  /**
   * Gives the segments whatever a crash has left only in the journal, and deletes that. It must
   * precede every reading of a stopped node's logs, and may be repeated.
   *
   * @param logs gives the folder of a shard's log, if it has one
   */
  public static void replay(Disk folder, IntFunction<Optional<Disk>> logs) throws IOException {
    List<Long> numbers =
        folder.list().stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .map(name -> Long.parseLong(name.group(1)))
            .toList();
    ListMultimap<Segment, Write> writes =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    numbers.forEach(number -> read(folder, number, writes));
    for (Segment segment : writes.keySet()) {
      Optional<Disk> log = logs.apply(segment.shard);
      if (log.isPresent()) {
        writeAgain(log.get(), segment, writes.get(segment));
      }
    }
    numbers.forEach(number -> delete(folder, number));
  }

  /**
   * A log that lacks a damaged record's frames shows that by its later frames or its sync mark. If
   * it has neither, the marks of its commits show it.
   */
  private static void read(Disk folder, long number, ListMultimap<Segment, Write> writes) {
    try (RecordFile file = open(folder, number)) {
      RecordFile.Entry next;
      for (long at = file.start(); (next = file.next(at, file.end())) != null; at = next.end()) {
        if (next.damaged()) {
          LOG.error("{}/{} is damaged at byte {}", folder, name(number), at);
        } else {
          take(ByteBuffer.wrap(next.bytes()), writes);
        }
      }
    }
  }

  private static void take(ByteBuffer record, ListMultimap<Segment, Write> writes) {
    while (record.hasRemaining()) {
      var segment = new Segment(record.getInt(), record.getLong(), record.getLong());
      long position = record.getLong();
      int length = record.getInt();
      ByteBuffer bytes = record.slice(record.position(), length);
      if (position == RELEASED) {
        writes.removeAll(segment);
      } else if (SegmentFile.beginsWithFrame(bytes)) {
        // Release 0.6.0 also copied zeros, which later frames have replaced.
        writes.put(segment, new Write(position, bytes));
      }
      record.position(record.position() + length);
    }
  }

  /** A segment that is missing, or is another log's, is for that log's opening to judge. */
  private static void writeAgain(Disk log, Segment segment, List<Write> writes) throws IOException {
    try (SegmentFile file = SegmentFile.open(log, segment.logId, segment.sequence)) {
      writes.forEach(write -> file.restore(write.bytes, write.position));
      file.sync();
    } catch (LogDamagedException e) {
      LOG.warn("The journal has frames for a segment that cannot take them: {}", e.getMessage());
    }
  }
}
