package dev.cenotaph.store.data;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames that a replica has received since its last checkpoint, in numbered files. Each is
 * synced before it is applied, so a crash loses nothing that the replica has served. The files lie
 * inside the data that they continue, and go when that is replaced. Thread-safe.
 */
public final class ReceivedLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReceivedLog.class);
  private static final String FOLDER = "received";
  private static final int VERSION = 1;

  /** A file that takes no more frames, and the end of its last one. */
  private record Full(long number, long last) {}

  private final Disk folder;
  private final ValueFiles values;
  private final Queue<Full> full = new ArrayDeque<>();

  /** The side files that the frames in the files name. */
  private final NavigableSet<Long> named = new TreeSet<>();

  private @Nullable RecordFile file;
  private long number;
  private long fileAfter;
  private long last;
  private boolean redone;

  /** Nothing may be appended until an earlier process's frames are {@link #redone}. */
  public ReceivedLog(DataFolder data, ValueFiles values) {
    this(new FolderDisk(pathIn(data)), values);
  }

  /** The same, in a folder that goes when the data is replaced. */
  public ReceivedLog(Disk folder, ValueFiles values) {
    this.folder = folder;
    this.values = values;
  }

  private static Path pathIn(DataFolder data) {
    return data.current().resolve(FOLDER);
  }

  /** How far data that is not open goes, together with what it has received. */
  public static LogMarker endOf(DataFolder data) throws IOException {
    LogMarker marker = data.marker();
    if (!Files.isDirectory(pathIn(data))) {
      return marker;
    }
    long end = marker.offset();
    try (var reader = new Reader(new FolderDisk(pathIn(data)), end)) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        end = frames.get(frames.size() - 1).last();
      }
    }
    return new LogMarker(marker.logId(), end);
  }

  /** Reads the frames of an earlier process that continue from this offset. */
  public Reader readAfter(long offset) {
    return new Reader(folder, offset);
  }

  /** Takes the frames into the engine of a stopped node, which has no gate to pass them through. */
  public void rollForward(JournaledEngine engine, Tombstones tombstones) throws IOException {
    long end = engine.marker().offset();
    try (Reader reader = readAfter(end)) {
      for (List<Frame> frames = reader.read(); !frames.isEmpty(); frames = reader.read()) {
        List<Change> changes = new ArrayList<>();
        for (Frame frame : frames) {
          RecordCodec.decode(frame.without(tombstones, new HashSet<>()), values, changes);
        }
        engine.apply(changes);
        end = frames.get(frames.size() - 1).last();
      }
    } catch (LogDamagedException e) {
      LOG.error("What the replica received after offset {} is lost: {}", end, e.getMessage());
    }
    engine.checkpoint(new LogMarker(engine.marker().logId(), end));
  }

  /** Deletes an earlier process's files, once a checkpoint covers all that they could give. */
  public synchronized void redone() {
    for (long old : numbersIn(folder)) {
      folder.delete(Long.toString(old));
    }
    redone = true;
  }

  public synchronized boolean isRedone() {
    return redone;
  }

  /**
   * Durably adds frames whose side files are synced. It leaves out erased subjects' records, since
   * the replica may have been purged of them before its primary was.
   */
  public synchronized void append(List<Frame> frames, Supplier<Optional<Tombstones>> known)
      throws IOException {
    Tombstones tombstones = known.get().orElse(null);
    LogPiece.Builder piece = LogPiece.newBuilder();
    Set<Long> sideFiles = new HashSet<>();
    for (Frame frame : frames) {
      if (tombstones == null) {
        sideFiles.addAll(values.offsetsIn(frame));
      }
      piece.addFrames(
          (tombstones == null ? frame : frame.without(tombstones, sideFiles)).toMessage());
    }
    if (!sideFiles.isEmpty()) {
      values.syncFolder();
      named.addAll(sideFiles);
    }
    try {
      if (file == null) {
        fileAfter = frames.get(0).after();
        full.add(new Full(++number, Long.MAX_VALUE));
        file = open(folder, number);
      }
      file.appendDurably(piece.build().toByteArray());
    } catch (RuntimeException e) {
      // After a failed sync, a later one of the same file would prove nothing.
      cut();
      throw e;
    }
    last = frames.get(frames.size() - 1).last();
  }

  /** Has later frames go to another file, and returns the end of those so far. */
  public synchronized long cut() {
    if (file != null) {
      file.close();
      file = null;
    }
    if (full.remove(new Full(number, Long.MAX_VALUE))) {
      full.add(new Full(number, last));
    }
    return last;
  }

  /** Deletes the files and side files that no start would need. */
  public synchronized void trim(long checkpoint, long applied) {
    if (!redone) {
      return;
    }
    if (checkpoint > fileAfter) {
      cut();
    }
    while (!full.isEmpty() && full.element().last() <= checkpoint) {
      folder.delete(Long.toString(full.element().number()));
      full.remove();
    }
    named.headSet(checkpoint, true).clear();
    values.purge(0, applied, named);
  }

  @Override
  public void close() {
    cut();
  }

  private static List<Long> numbersIn(Disk folder) {
    return folder.list().stream().map(Longs::tryParse).filter(Objects::nonNull).sorted().toList();
  }

  private static RecordFile open(Disk folder, long number) {
    Disk.File raw = folder.open(Long.toString(number));
    try {
      return new RecordFile(raw, "received frames", VERSION);
    } catch (RuntimeException e) {
      raw.close();
      throw e;
    }
  }

  /** It passes over damage, and over frames that do not come next. For one thread. */
  public static final class Reader implements AutoCloseable {
    private final Disk folder;
    private final Queue<Long> unread;
    private @Nullable RecordFile file;
    private long position;
    private long offset;

    private Reader(Disk folder, long offset) {
      this.folder = folder;
      this.offset = offset;
      unread = new ArrayDeque<>(numbersIn(folder));
    }

    /** The next frames, or none at the end. */
    public List<Frame> read() {
      List<Frame> frames = new ArrayList<>();
      while (frames.isEmpty() && (file != null || !unread.isEmpty())) {
        if (file == null) {
          file = open(folder, unread.remove());
          position = file.start();
        }
        RecordFile.Entry entry = file.next(position, file.end());
        if (entry == null) {
          close();
        } else {
          position = entry.end();
          addNext(entry, frames);
        }
      }
      return frames;
    }

    private void addNext(RecordFile.Entry entry, List<Frame> frames) {
      if (entry.damaged()) {
        LOG.error("A file in {} is damaged before byte {}", folder, entry.end());
        return;
      }
      for (var sent : Io.call(() -> LogPiece.parseFrom(entry.bytes())).getFramesList()) {
        if (sent.getAfter() == offset) {
          frames.add(Frame.from(sent));
          offset = sent.getLast();
        }
      }
    }

    @Override
    public void close() {
      if (file != null) {
        file.close();
        file = null;
      }
    }
  }
}
