package dev.cenotaph.store.log;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.LogMark;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One log folder. It can be read once it is open. A shard's only copy writes it once it has {@link
 * #begin begun}. One of several calls {@link #prepare}, and then leads and follows by turns, making
 * every call that changes the log's end on the writer's loop.
 */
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
  private final @Nullable LogDamagedException tailDamage;
  private final ValueFiles files;
  private final Lineage earlier;
  private volatile History history;
  private volatile Lineage lineage;
  private volatile @Nullable Appender appender;
  private final AtomicLong committed = new AtomicLong();
  private volatile Consumer<LogMark> commitListener = mark -> {};
  private volatile Consumer<LogMark> writeListener = mark -> {};

  /** Opens a log, changing none of its records. */
  public WriteLog(LogFolder place) throws IOException {
    if (!place.exists()) {
      throw new LogDamagedException(place + " is missing");
    }
    folder = place.parent().folder(place.name());
    try {
      history = History.read(folder);
      earlier = Lineage.read(folder);
    } catch (JsonFiles.DamagedException e) {
      throw new LogDamagedException(String.valueOf(e.getMessage()));
    }
    lineage = history.after(earlier);
    segments = new SegmentIndex(folder, place.lender(), history.logId());
    tail = segments.load(history.epochs().get(0).after());
    // The tail is the one found now, so it says nothing of the epochs that begin later.
    tailDamage =
        tail.damage() == null && tail.offset() < history.newest().after()
            ? new LogDamagedException(
                String.format(
                    Locale.ROOT,
                    "%s ends at offset %d, but once reached %d",
                    folder,
                    tail.offset(),
                    history.newest().after()))
            : tail.damage();
    files = new ValueFiles(folder.folder(LogFolder.VALUES), place.values());
  }

  /** The marker of a history that starts after this offset. */
  public static LogMarker newHistory(long after, RandomGenerator random) {
    return new LogMarker(newId(random), after);
  }

  /**
   * Creates an empty log that continues from a {@link #newHistory}, in a folder not yet there.
   *
   * @param earlier the lineage of the data that its first record follows
   * @param random for the log's id, which no client may be able to guess
   */
  public static void create(
      LogFolder place, LogMarker start, Lineage earlier, RandomGenerator random) {
    create(place, new History.Epoch(start.logId(), start.offset(), 0), earlier, newId(random));
  }

  /**
   * Creates an empty log that continues the last epoch of another copy's lineage.
   *
   * @param id of the log that it replaces, if it may stand for that one in a takeover
   */
  public static void createAtEndOf(
      Lineage lineage, LogFolder place, OptionalLong id, RandomGenerator random) {
    Lineage.Span last = lineage.newest();
    create(
        place,
        new History.Epoch(last.epochId(), last.last(), last.number()),
        lineage,
        id.orElseGet(() -> newId(random)));
  }

  private static long newId(RandomGenerator random) {
    return random.nextLong() | 1;
  }

  private static void create(LogFolder place, History.Epoch first, Lineage earlier, long id) {
    String draftName = place.name() + ".new";
    Disk draft = place.parent().folder(draftName);
    var history = new History(History.FORMAT, id, List.of(first));
    SegmentFile.create(draft, history.logId(), 1);
    history.write(draft);
    earlier.write(draft);
    place.parent().rename(draftName, place.name());
  }

  /** Why synced records are missing from the end, if they are. Those before can still be read. */
  public @Nullable LogDamagedException tailDamage() {
    return tailDamage;
  }

  public void checkTail() throws LogDamagedException {
    LogDamagedException damage = tailDamage();
    if (damage != null) {
      throw damage;
    }
  }

  /** Cuts off a torn write, so that the log can be written. A second call does nothing. */
  public void prepare(LogEnvironment env) throws IOException {
    if (appender == null) {
      checkTail();
      JsonFiles.upgrade(folder, History.FILE, History.class);
      JsonFiles.upgrade(folder, Lineage.FILE, Lineage.class);
      appender = new Appender(segments, files, tail, env);
      files.deleteAfter(tail.offset());
    }
  }

  /** Starts an epoch in which this copy's own sync commits a record, and hands it to the sink. */
  public GroupCommit begin(ChangeSink sink, LogEnvironment env) throws IOException {
    prepare(env);
    return lead(epochNumber(), false, null, sink, env);
  }

  /**
   * Starts the epoch that the authority gave this number.
   *
   * @param vouched see {@link Lineage.Span#vouchedFor}
   * @param followers is given each frame just before this copy syncs it
   */
  public GroupCommit lead(
      long number,
      boolean vouched,
      @Nullable Consumer<Frame> followers,
      ChangeSink sink,
      LogEnvironment env) {
    long end = durableOffset();
    files.deleteAfter(end);
    enter(Lineage.Span.begun(newId(env.random()), vouched, end, number));
    var commits = new CommitQueue(end, sink, this::commit);
    return new GroupCommit(appender(), files, commits, followers, this::written, env);
  }

  /** Durably starts an epoch, which must begin where the log ends. */
  public void enter(Lineage.Span epoch) {
    checkArgument(
        epoch.after() == durableOffset() && epoch.after() == writtenOffset(),
        "An epoch must begin at the log's synced end");
    var next = new History.Epoch(epoch.epochId(), epoch.after(), epoch.number());
    keep(history.then(next, segments.start()));
  }

  /** Syncs frames from the primary, which must continue the log within its newest epoch. */
  public void append(List<Frame> frames) {
    append(frames, () -> {});
    finishSyncs();
  }

  /** The same, but on a slow disk it returns first, and runs the step once they are synced. */
  public void append(List<Frame> frames, Runnable synced) {
    checkArgument(frames.get(0).after() == writtenOffset(), "Frames must continue the log");
    appender().append(frames, stored -> {}, synced);
  }

  /** Returns once all that is written is synced. */
  public void finishSyncs() {
    appender().finishSyncs();
  }

  /** Says that no frame is expected soon. See {@link Appender#markSynced}. */
  public void markSynced() {
    appender().markSynced();
  }

  /**
   * Removes all but the first {@code epochsKept} of {@link #epochs}, and the frames past an offset.
   * An epoch's frames go before its entry does, so a crash leaves a log that it once was.
   */
  public void cutBack(int epochsKept, long end) throws IOException {
    checkArgument(end >= committedOffset(), "A committed record must not be cut");
    finishSyncs();
    while (history.epochs().size() > epochsKept) {
      cutFrames(history.newest().after());
      keep(history.withoutNewest());
    }
    cutFrames(end);
    files.deleteAfter(end);
    files.syncFolder();
  }

  private void cutFrames(long end) throws IOException {
    if (end < durableOffset()) {
      appender().cutBack(end);
    }
  }

  private void keep(History next) {
    next.write(folder);
    history = next;
    lineage = next.after(earlier);
  }

  private Appender appender() {
    return Objects.requireNonNull(appender, "the log is not prepared");
  }

  /** Says that no primary will ever cut the records up to here. */
  public void commit(long offset) {
    if (committed.getAndAccumulate(offset, Math::max) < offset) {
      commitListener.accept(lineage.markAt(offset));
    }
  }

  /** Sets the one listener, which hears of each commit before its writes are answered. */
  public void onCommit(Consumer<LogMark> listener) {
    commitListener = listener;
  }

  private void written(long offset) {
    writeListener.accept(lineage.markAt(offset));
  }

  /**
   * Sets the one listener for the frames that this copy makes. It hears of each before the sync,
   * once the end of the process could no longer lose it.
   */
  public void onWrite(Consumer<LogMark> listener) {
    writeListener = listener;
  }

  /** How far the log is known, since this process started, to be committed. */
  public long committedOffset() {
    return committed.get();
  }

  /** Tells a log from one that replaces it and may lack its committed records. */
  public long id() {
    return history.logId();
  }

  /** The authority's number for the newest epoch. */
  public long epochNumber() {
    return history.newest().number();
  }

  /** The end of the {@link #lineage}: the epochs since this log was created. */
  public List<Lineage.Span> epochs() {
    return history.after(Lineage.NONE).spans();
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
    Appender current = appender;
    return current == null ? tail.offset() : current.offset();
  }

  /** The same as {@link #durableOffset}, but with the frames whose syncs are under way. */
  public long writtenOffset() {
    Appender current = appender;
    return current == null ? tail.offset() : current.written();
  }

  /** The offset that the oldest record comes after. */
  public long startOffset() {
    return segments.start();
  }

  public SoundFrames soundAfter(long offset) throws IOException {
    return new SoundFrames(segments, files, offset);
  }

  /** Says that the records just after this offset cannot be read. */
  public void damagedAfter(long offset) {
    segments.damagedAfter(offset);
  }

  /** The same as {@link #startOffset}, unless damage has been found after that. */
  public long soundStartOffset() {
    return segments.soundStart();
  }

  /**
   * The end of the last segment that is known to be damaged, or 0 if none is. If that segment is
   * the newest, this is the highest offset there can be, and the next frame starts another.
   */
  public long closeOffDamage() throws IOException {
    return closeOff(soundStartOffset());
  }

  /** The same, for the segment that holds the record at this offset. */
  public long closeOff(long offset) throws IOException {
    if (offset <= startOffset()) {
      return 0;
    }
    appender().leave(segments.holding(offset - 1));
    return segments.nextStart(offset - 1);
  }

  public Fit fit(LogMarker marker) {
    if (marker.offset() > 0 && !reaches(marker) && !forgotten(marker)) {
      return Fit.DIVERGED;
    }
    return marker.offset() < startOffset() ? Fit.TOO_OLD : Fit.FOLLOWS;
  }

  /** Whether the log has been at this marker, or replaced a log that was known to reach it. */
  public boolean accountsFor(LogMarker marker) {
    return reaches(marker)
        || forgotten(marker)
        || marker.offset() <= history.epochs().get(0).after() - OFFSETS_SKIPPED;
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

  /** The same, but only as far as the log is committed. */
  public LogReader readCommittedAfter(long offset) {
    return new LogReader(segments, this::committedOffset, offset);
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
    // A committed frame always stays, so that cutting off the others never leaves the log empty.
    long through = epochNumber() == 0 ? offset : offset - 1;
    while (segments.secondStart() <= through && bytesAfter(segments.secondStart()) >= keepBytes) {
      segments.dropOldest();
    }
    files.deleteThrough(startOffset());
  }

  /**
   * Like {@link #dropThrough}, but takes only one step of the way. A disk that is told of freed
   * blocks holds up every sync meanwhile, so a call frees little, and more if it has fallen behind.
   */
  public void dropTowards(long offset, long keepBytes) {
    // The step ends just inside a segment, or the one before might have to stay.
    long step = segments.startAfterShare(offset, STEPS_TO_DROP_ALL);
    dropThrough(Math.min(offset, step + 1), keepBytes);
  }

  /**
   * Removes the records that tombstones cover, up to an offset that the engine has applied. It
   * blocks, alongside every other call but {@link #close}, and one thread at a time may call.
   */
  public void purge(long through, Tombstones tombstones, Throttle throttle) throws IOException {
    Io.checked(() -> new LogPurge(segments, appender(), files, tombstones, throttle).run(through));
  }

  /** Closes the files, once the loops that it began with have finished their tasks. */
  @Override
  public void close() {
    if (appender != null) {
      appender.close();
    }
  }
}
