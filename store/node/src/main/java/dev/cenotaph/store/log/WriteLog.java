package dev.cenotaph.store.log;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One log folder. It can be read once it is open, and written once it has {@link #begin begun}. */
public final class WriteLog implements AutoCloseable {
  /** How far past every known offset a log starts that replaces a lost one. */
  public static final long OFFSETS_SKIPPED = 1L << 40;

  private static final int STEPS_TO_DROP_ALL = 32;

  /** How a data folder or backup stands to this log. */
  public enum Fit {
    /** The log holds everything that follows it. */
    FOLLOWS,
    /** It ends before the log starts. */
    TOO_OLD,
    /** It holds records that this log does not: it is ahead, or from another history. */
    DIVERGED
  }

  private final Disk folder;
  private final SegmentIndex segments;
  private final SegmentIndex.Tail tail;
  private final ValueFiles files;
  private final Lineage earlier;
  private volatile History history;
  private volatile Lineage lineage;
  private volatile @Nullable GroupCommit writer;

  /** Opens a log, changing none of its records. */
  public WriteLog(LogFolder place) throws IOException {
    if (!place.exists()) {
      throw new LogDamagedException(place + " is missing");
    }
    folder = place.parent().folder(place.name());
    history = History.read(folder);
    earlier = Lineage.read(folder);
    lineage = history.after(earlier);
    segments = new SegmentIndex(folder, history.logId());
    tail = segments.load(history.epochs().get(0).after());
    files = new ValueFiles(folder.folder(LogFolder.VALUES), place.values());
  }

  /** The marker of a history that starts after this offset. */
  public static LogMarker newHistory(long after, RandomGenerator random) {
    return new LogMarker(random.nextLong() | 1, after);
  }

  /**
   * Creates an empty log that continues from a {@link #newHistory}, in a folder not yet there.
   *
   * @param earlier the lineage of the data that its first record follows
   * @param random for the log's id, which no client may be able to guess
   */
  public static void create(
      LogFolder place, LogMarker start, Lineage earlier, RandomGenerator random) {
    String draftName = place.name() + ".new";
    Disk draft = place.parent().folder(draftName);
    var first = new History.Epoch(start.logId(), start.offset());
    var history = new History(History.FORMAT, random.nextLong(), List.of(first));
    SegmentFile.create(draft, history.logId(), 1, SegmentFile.FIRST_FRAME);
    history.write(draft);
    earlier.write(draft);
    place.parent().rename(draftName, place.name());
  }

  /** Why synced records are missing from the end, if they are. Those before can still be read. */
  public @Nullable LogDamagedException tailDamage() {
    if (tail.damage() == null && tail.offset() < history.newest().after()) {
      return new LogDamagedException(
          "%s ends at offset %d, but once reached %d"
              .formatted(folder, tail.offset(), history.newest().after()));
    }
    return tail.damage();
  }

  public void checkTail() throws LogDamagedException {
    LogDamagedException damage = tailDamage();
    if (damage != null) {
      throw damage;
    }
  }

  /** Cuts off a torn write, starts a new epoch, and hands all later records to the sink. */
  public void begin(ChangeSink sink, LogEnvironment env) throws IOException {
    checkTail();
    var appender = new Appender(segments, tail, env.sizes().segmentBytes(), env.preparer());
    files.deleteAfter(tail.offset());
    var epoch = new History.Epoch(newHistory(tail.offset(), env.random()).logId(), tail.offset());
    History next = history.then(epoch, segments.start());
    next.write(folder);
    history = next;
    lineage = next.after(earlier);
    writer = new GroupCommit(appender, tail.offset(), files, sink, env);
  }

  /** Queues records, in the order of the calls. The caller bounds how many it has waiting. */
  public void append(Append append) {
    Objects.requireNonNull(writer, "the log has not begun").submit(append);
  }

  /** The id that a data folder records as it applies this log. */
  public long epochId() {
    return history.newest().id();
  }

  /** The id of the epoch that wrote the last record. Every complete copy of the log knows it. */
  public long lastWrittenEpochId() {
    return history.after(Lineage.NONE).writerOf(durableOffset());
  }

  public Lineage lineage() {
    return lineage;
  }

  /** Whether the log was created by a release in which the authority kept no mark of it. */
  public boolean predatesMarks() {
    return !folder.exists(Lineage.FILE);
  }

  /** How many times the log has begun, for as long as no segment has been dropped. */
  public int starts() {
    return history.epochs().size() - 1;
  }

  public long durableOffset() {
    GroupCommit current = writer;
    return current == null ? tail.offset() : current.durableOffset();
  }

  /** The offset that the oldest record comes after. */
  public long startOffset() {
    return segments.start();
  }

  public Fit fit(LogMarker marker) {
    if (marker.offset() > 0 && !reaches(marker) && !forgotten(marker)) {
      return Fit.DIVERGED;
    }
    return marker.offset() < startOffset() ? Fit.TOO_OLD : Fit.FOLLOWS;
  }

  /** Whether the log has been at this marker, or else was started to replace a log that had. */
  public boolean accountsFor(LogMarker marker) {
    return reaches(marker) || marker.offset() < history.epochs().get(0).after();
  }

  private boolean reaches(LogMarker marker) {
    return marker.offset() <= durableOffset() && lineage.includes(marker);
  }

  /**
   * Whether the marker may belong to an early epoch that this trimmed log no longer lists. A marker
   * of a log that was lost and replaced is told apart by lying about {@link #OFFSETS_SKIPPED} back.
   */
  private boolean forgotten(LogMarker marker) {
    long known = lineage.spans().get(0).after();
    return known < startOffset()
        && marker.offset() <= known
        && known - marker.offset() < OFFSETS_SKIPPED / 2;
  }

  /** Reads from the end of a frame, which is where every marker lies. */
  public LogReader readAfter(long offset) {
    return new LogReader(segments, this::durableOffset, offset);
  }

  public ValueFiles valueFiles() {
    return files;
  }

  /** The disk that the records past this offset take, to within a segment. */
  public long bytesAfter(long offset) {
    return segments.bytesAfter(offset) + files.bytesAfter(offset);
  }

  /**
   * Drops whole segments that end at or before this offset, as long as {@code keepBytes} of newer
   * ones are left. One thread calls this and {@link #bytesAfter}.
   */
  public void dropThrough(long offset, long keepBytes) {
    while (segments.secondStart() <= offset && bytesAfter(segments.secondStart()) >= keepBytes) {
      segments.dropOldest();
    }
    files.deleteThrough(startOffset());
  }

  /**
   * Like {@link #dropThrough}, but takes only one step of the way. A disk that is told of freed
   * blocks holds up every sync meanwhile, so a call frees little, and more if it has fallen behind.
   */
  public void dropTowards(long offset, long keepBytes) {
    dropThrough(segments.startAfterShare(offset, STEPS_TO_DROP_ALL), keepBytes);
  }

  /**
   * Removes the records that tombstones cover, up to an offset that the engine has applied. It
   * blocks, alongside every other call but {@link #close}, and one thread at a time may call.
   */
  public void purge(long through, Tombstones tombstones, Throttle throttle) throws IOException {
    Appender appender = Objects.requireNonNull(writer, "the log has not begun").appender();
    Io.checked(() -> new LogPurge(segments, appender, files, tombstones, throttle).run(through));
  }

  /** Closes the files, once the loops that it began with have finished their tasks. */
  @Override
  public void close() {
    if (writer != null) {
      writer.appender().close();
    }
  }
}
