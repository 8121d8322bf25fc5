package dev.cenotaph.store.data;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.HistoryTag;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.PurgeMark;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.FrameRing;
import dev.cenotaph.store.log.Lender;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The frames that a replica has received since its last checkpoint, in a {@link FrameRing}. Each is
 * synced before it is applied, so a crash loses nothing that the replica has served. The files lie
 * inside the data that they continue, and go when that is replaced. Thread-safe.
 */
public final class ReceivedLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReceivedLog.class);
  private static final String FOLDER = "received";
  private static final long SEGMENT_BYTES = 8 << 20;

  private final Disk folder;
  private final ValueFiles values;
  private final FrameRing ring;

  /** The side files that the frames in the files name. */
  private final NavigableSet<Long> named = new TreeSet<>();

  private boolean redone;

  /** Frames that were sifted by fewer fences may hold bytes that the data is known to be rid of. */
  private long purgedFences;

  /** Nothing may be appended until an earlier process's frames are {@link #redone}. */
  public ReceivedLog(DataFolder data, ValueFiles values) {
    this(data, values, () -> false);
  }

  /** The same, with a rule for whether the engine may borrow a segment. */
  public ReceivedLog(DataFolder data, ValueFiles values, Io.Call<Boolean> lends) {
    this(
        new FolderDisk(pathIn(data)),
        new FolderLender(pathIn(data), lends),
        values,
        SEGMENT_BYTES,
        new SecureRandom());
    purgedFences = HistoryTag.lastFence(Io.call(new PurgeMark(data.current())::read));
  }

  /** The same, in a folder that goes when the data is replaced. */
  public ReceivedLog(
      Disk folder, Lender lender, ValueFiles values, long segmentBytes, RandomGenerator random) {
    ring = new FrameRing(folder, lender, segmentBytes, random.nextLong());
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
  public void rollForward(JournaledEngine engine, RollForward roll) throws IOException {
    try (Reader reader = readAfter(engine.marker().offset())) {
      long end = roll.apply(engine, reader::read, values);
      engine.checkpoint(new LogMarker(engine.marker().logId(), end));
    }
  }

  /** Deletes an earlier process's files, once a checkpoint covers all that they could give. */
  public synchronized void redone() {
    folder.list().forEach(folder::delete);
    redone = true;
  }

  public synchronized boolean isRedone() {
    return redone;
  }

  /**
   * Durably adds frames whose side files are synced. It leaves out erased subjects' records, since
   * the replica may have been purged of them before its primary was.
   *
   * @return the frames, each with its place if it is stored as it came
   */
  public synchronized List<Frame> append(List<Frame> frames, Supplier<Optional<Tombstones>> known)
      throws IOException {
    Tombstones tombstones = known.get().orElse(null);
    List<Frame> kept = new ArrayList<>(frames.size());
    Set<Long> sideFiles = new HashSet<>();
    for (Frame frame : frames) {
      if (tombstones == null) {
        sideFiles.addAll(values.offsetsIn(frame));
      }
      kept.add(tombstones == null ? frame : frame.without(tombstones, sideFiles));
    }
    if (!sideFiles.isEmpty()) {
      values.syncFolder();
      named.addAll(sideFiles);
    }
    List<Frame> stored =
        ring.append(kept, tombstones != null && tombstones.position() >= purgedFences);
    return IntStream.range(0, frames.size())
        .mapToObj(i -> (isWhole(kept.get(i), frames.get(i)) ? stored : frames).get(i))
        .toList();
  }

  /** Leaving a record out always shortens a frame. */
  private static boolean isWhole(Frame kept, Frame sent) {
    return kept.records().size() == sent.records().size();
  }

  /**
   * Begins a purge, and returns the end of the frames so far. Once a checkpoint is there, {@link
   * #trim} leaves nothing of them on the disk.
   */
  public synchronized long cut() {
    return ring.condemn();
  }

  /** Gives up the frames and side files that no start would need. */
  public synchronized void trim(long checkpoint, long applied) {
    if (!redone) {
      return;
    }
    ring.covered(checkpoint);
    named.headSet(checkpoint, true).clear();
    values.purge(0, applied, named);
  }

  @Override
  public synchronized void close() {
    ring.close();
  }

  /** It passes over damage, and over frames that do not come next. For one thread. */
  public static final class Reader implements AutoCloseable {
    private final Disk folder;
    private final Queue<String> unread;
    private @Nullable RecordFile oldFile;
    private long position;
    private long offset;

    private Reader(Disk folder, long offset) {
      this.folder = folder;
      this.offset = offset;
      Comparator<String> byNumber =
          Comparator.comparing(String::length).thenComparing(name -> name);
      unread = new ArrayDeque<>(folder.list().stream().sorted(byNumber).toList());
    }

    /** The next frames, or none at the end. */
    public List<Frame> read() {
      List<Frame> frames = new ArrayList<>();
      while (frames.isEmpty() && (oldFile != null || !unread.isEmpty())) {
        for (Frame frame : oldFile == null ? begin(unread.remove()) : readOld(oldFile)) {
          if (frame.after() == offset) {
            frames.add(frame);
            offset = frame.last();
          }
        }
      }
      return frames;
    }

    /** Up to 0.3.0, a file had a plain number for its name, and held pieces as they were sent. */
    private List<Frame> begin(String name) {
      if (Longs.tryParse(name) == null) {
        return FrameRing.read(folder, name, offset);
      }
      Disk.File raw = folder.open(name);
      try {
        oldFile = new RecordFile(raw, "received frames", 1);
      } catch (RuntimeException e) {
        raw.close();
        throw e;
      }
      position = oldFile.start();
      return List.of();
    }

    private List<Frame> readOld(RecordFile file) {
      RecordFile.Entry entry = file.next(position, file.end());
      if (entry == null) {
        close();
        return List.of();
      }
      position = entry.end();
      if (entry.damaged()) {
        LOG.error("A file in {} is damaged before byte {}", folder, entry.end());
        return List.of();
      }
      LogPiece piece = Io.call(() -> LogPiece.parseFrom(entry.bytes()));
      return piece.getFramesList().stream().map(Frame::from).toList();
    }

    @Override
    public void close() {
      if (oldFile != null) {
        oldFile.close();
        oldFile = null;
      }
    }
  }
}
