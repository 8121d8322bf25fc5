package dev.cenotaph.store.log;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.engines.Room;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Which segment file holds which offsets, and which files wait to be reused. Thread-safe. */
final class SegmentIndex {
  /**
   * Where the sound frames end.
   *
   * @param doubtfulBytes those at the end that one sync was to cover, which may have failed
   * @param damage null if nothing but a torn write lies beyond
   */
  record Tail(
      long sequence,
      long position,
      long doubtfulBytes,
      long offset,
      @Nullable LogDamagedException damage) {}

  private static final String DRAFT = "purged-segment.new";
  private static final String CUT_DRAFT = "cut-segment.new";
  private static final String RETIRED = ".retired";
  private static final int MOST_RETIRED = 32;

  private final Disk folder;
  private final Lender lender;
  private final long logId;
  private final Multiset<Long> revisions = ConcurrentHashMultiset.create();
  private final AtomicInteger cuts = new AtomicInteger();
  private final AtomicLong damagedThrough = new AtomicLong();

  /** Each segment's sequence number, by the offset that its first frame comes after. */
  private final NavigableMap<Long, Long> sequences = new ConcurrentSkipListMap<>();

  /** The files of dropped segments, which still hold their records. */
  private final Queue<String> retired = new ConcurrentLinkedQueue<>();

  /** A loan stays here, withdrawn, for as long as its file is being replaced. */
  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();

  SegmentIndex(Disk folder, Lender lender, long logId) {
    this.lender = lender;
    this.folder = folder;
    this.logId = logId;
  }

  /**
   * Indexes the files and checks every frame of the last one in use. It changes nothing.
   *
   * @param base where the log starts if it has no frame yet
   */
  Tail load(long base) throws IOException {
    List<Long> found = onDisk();
    if (found.isEmpty()) {
      throw new LogDamagedException(folder + " is missing a segment file");
    }
    retired.addAll(retiredOnDisk());

    Tail tail = null;
    LogDamagedException beyondTail = null;
    for (long sequence = found.get(found.size() - 1); sequence >= found.get(0); sequence--) {
      try (SegmentFile file = open(sequence)) {
        SegmentFile.Header first = file.header(SegmentFile.FIRST_FRAME);
        if (first != null) {
          tail = tail == null ? file.scan(sequence, first.after()) : tail;
          add(first.after(), sequence);
        } else if (tail == null && file.hasFrameBeyond(SegmentFile.FIRST_FRAME)) {
          throw file.damagedAt(SegmentFile.FIRST_FRAME);
        }
      } catch (LogDamagedException e) {
        // An older segment that is missing or damaged fails only the readers that need it.
        beyondTail = tail == null ? e : beyondTail;
      }
    }
    if (tail != null) {
      return beyondTail == null
          ? tail
          : new Tail(
              tail.sequence(), tail.position(), tail.doubtfulBytes(), tail.offset(), beyondTail);
    }
    if (beyondTail != null) {
      throw beyondTail;
    }
    if (found.get(0) != 1) {
      throw new LogDamagedException(folder + " is missing a segment file");
    }
    add(base, 1);
    return new Tail(1, SegmentFile.FIRST_FRAME, 0, base, null);
  }

  /** Removes whatever follows the tail, and syncs what a killed process may have left unsynced. */
  SegmentFile cutAt(Tail tail) throws IOException {
    List<Long> found = onDisk();
    for (long sequence = found.get(found.size() - 1); sequence > tail.sequence(); sequence--) {
      delete(sequence);
    }
    if (lender.isShared(SegmentFile.name(tail.sequence()))) {
      spareBorrowers(tail);
    }
    SegmentFile file = open(tail.sequence());
    file.truncate(tail.position());
    file.rewrite(tail.position() - tail.doubtfulBytes(), tail.position());
    file.sync();
    return file;
  }

  /**
   * An engine or a backup may need what lies past the tail, if damage passed for a torn write. They
   * keep that file, and the log goes on in a copy.
   */
  private synchronized void spareBorrowers(Tail tail) throws IOException {
    long sequence = tail.sequence();
    long unusedFrom;
    try (SegmentFile shared = open(sequence)) {
      SegmentFile.Header mark = shared.header(tail.position());
      unusedFrom = mark != null && mark.last() == mark.after() ? mark.end() : tail.position();
    }
    try (Disk.File shared = folder.open(SegmentFile.name(sequence))) {
      ByteBuffer rest = shared.readUpTo(unusedFrom, (int) Math.max(0, shared.size() - unusedFrom));
      if (rest.equals(ByteBuffer.allocate(rest.limit()))) {
        return;
      }
      try (Disk.File copy = folder.draft(CUT_DRAFT)) {
        for (long at = 0; at < tail.position(); at += DiskBudget.STEP_BYTES) {
          copy.write(
              shared.readUpTo(at, (int) Math.min(DiskBudget.STEP_BYTES, tail.position() - at)), at);
        }
        copy.sync();
      }
    }
    Loan ended = loanOf(sequence);
    ended.withdraw();
    try {
      folder.rename(CUT_DRAFT, SegmentFile.name(sequence));
    } finally {
      revisions.add(sequence);
      loans.remove(sequence, ended);
    }
  }

  /** Removes the sound frames past an offset, and says where the log now ends. */
  synchronized Tail cutBack(long end) throws IOException {
    cuts.incrementAndGet();
    long sequence = holding(Math.max(start(), end - 1));
    long position = SegmentFile.FIRST_FRAME;
    try (SegmentFile file = open(sequence)) {
      for (long offset = start(); offset != end; ) {
        SegmentFile.Header header = file.header(position);
        if (header == null || header.last() > end) {
          throw file.damagedAt(position);
        }
        position = header.end();
        offset = header.last();
      }
    }
    var tail = new Tail(sequence, position, 0, end, null);
    sequences.values().removeIf(later -> later > sequence);
    cutAt(tail).close();
    return tail;
  }

  /** Rises before sound frames are removed from the end. */
  int cuts() {
    return cuts.get();
  }

  SegmentFile create(long sequence) throws IOException {
    SegmentFile.create(folder, logId, sequence);
    return open(sequence);
  }

  /** Makes a segment of a retired file, or gives null if there is none. */
  @Nullable SegmentFile reuse(long sequence, long bytes) throws IOException {
    String name = retired.poll();
    if (name == null) {
      return null;
    }
    SegmentFile.reuse(folder, name, logId, sequence, bytes);
    return open(sequence);
  }

  /** Every retired file, including any whose reuse has failed. */
  synchronized List<String> retiredOnDisk() {
    return folder.list().stream().filter(name -> name.endsWith(RETIRED)).toList();
  }

  /** Deletes a file that holds no part of the log. It must not overlap {@link #reuse}. */
  void deleteUnused(String name) {
    retired.remove(name);
    folder.delete(name);
  }

  SegmentFile open(long sequence) throws IOException {
    return SegmentFile.open(folder, logId, sequence);
  }

  /** It is of a file that is opened after this call, unless it is found withdrawn after that. */
  Loan loanOf(long sequence) {
    return loans.computeIfAbsent(sequence, first -> new Loan(lender, sequence));
  }

  void add(long after, long sequence) {
    sequences.put(after, sequence);
  }

  /** The offset that the oldest record comes after. */
  long start() {
    return sequences.firstKey();
  }

  /** The offset that the newest segment with frames comes after. */
  long lastStart() {
    return sequences.lastKey();
  }

  /** Says that the records just after this offset cannot be read. */
  void damagedAfter(long offset) {
    damagedThrough.accumulateAndGet(offset + 1, Math::max);
  }

  /** Like {@link #start}, but past any damage that has been found. */
  long soundStart() {
    return Math.max(start(), damagedThrough.get());
  }

  /** The segment that holds the record after this offset. */
  long holding(long after) throws LogTrimmedException {
    Map.Entry<Long, Long> entry = sequences.floorEntry(after);
    if (entry == null) {
      throw new LogTrimmedException(after);
    }
    return entry.getValue();
  }

  /** The files that may hold records after this offset, even if their first frame is damaged. */
  List<Long> filesAfter(long offset) throws LogTrimmedException {
    long first = offset < start() ? 0 : holding(offset);
    return onDisk().stream().filter(sequence -> sequence >= first).toList();
  }

  /** The size of the segments that lie wholly past this offset. */
  long bytesAfter(long offset) {
    long bytes = 0;
    for (long sequence : sequences.tailMap(offset, true).values()) {
      bytes += folder.size(SegmentFile.name(sequence));
    }
    return bytes;
  }

  /** Where the second segment starts, or the highest offset there can be if there is only one. */
  long secondStart() {
    return nextStart(start());
  }

  /** Where the first segment past this offset starts, or the highest offset there can be. */
  long nextStart(long after) {
    Long next = sequences.higherKey(after);
    return next == null ? Long.MAX_VALUE : next;
  }

  /**
   * Where the segment starts that follows this share of those before an offset, and at least one.
   */
  long startAfterShare(long offset, int oneIn) {
    List<Long> starts = List.copyOf(sequences.headMap(offset, true).keySet());
    return starts.size() < 2 ? offset : starts.get(Math.max(1, starts.size() / oneIn));
  }

  /** Segments' sequence numbers, by the offset that each comes after. */
  Map<Long, Long> startingBefore(long offset) {
    return new TreeMap<>(sequences.headMap(offset));
  }

  /** Starts a file that is to take a segment's place. There is one at a time. */
  SegmentFile draft(long sequence) {
    return SegmentFile.draft(folder, DRAFT, logId, sequence);
  }

  /** Runs what writes a copy of the segment, or throws if that may not fit. */
  void withRoomToCopy(long sequence, Room.Writing copying) throws IOException {
    new Room(folder::freeBytes)
        .use(folder.size(SegmentFile.name(sequence)), "rewrite the write log", copying);
  }

  /**
   * Puts the synced draft in a segment's place, unless that has been dropped meanwhile.
   *
   * @param cutsBefore as {@link #cuts} was before the segment was read. After a cut, the draft
   *     could bring back frames that were removed.
   */
  void replaceByDraft(long sequence, int cutsBefore) {
    Loan ended = loanOf(sequence);
    ended.withdraw();
    try {
      folder.freeAfter(SegmentFile.name(sequence), () -> moveDraftTo(sequence, cutsBefore));
    } finally {
      loans.remove(sequence, ended);
    }
  }

  private synchronized boolean moveDraftTo(long sequence, int cutsBefore) {
    if (cutsBefore != cuts()) {
      throw new UncheckedIOException(new IOException("The log was cut back during its purge"));
    }
    if (!sequences.containsValue(sequence)) {
      return false;
    }
    try {
      folder.rename(DRAFT, SegmentFile.name(sequence));
    } finally {
      // A rename whose sync failed has replaced the file all the same.
      revisions.add(sequence);
    }
    return true;
  }

  /** Rises when the segment's file has been replaced. */
  int revision(long sequence) {
    return revisions.count(sequence);
  }

  /** Deletes the drafts, and segments before the log's start, which nothing can read. */
  synchronized void dropStrays() {
    folder.delete(DRAFT);
    folder.delete(CUT_DRAFT);
    deleteThrough(sequences.firstEntry().getValue() - 1);
  }

  /** Drops the oldest segment, and any before it whose first frame is unreadable. */
  synchronized void dropOldest() {
    // Blocks that have gone bad once are not trusted again.
    boolean sound = soundStart() == start();
    long oldest = sequences.pollFirstEntry().getValue();
    String name = SegmentFile.name(oldest);
    deleteThrough(oldest - 1);
    loanOf(oldest).withdraw();
    if (sound && retired.size() < MOST_RETIRED && folder.exists(name) && !lender.isShared(name)) {
      folder.rename(name, oldest + RETIRED);
      retired.add(oldest + RETIRED);
    }
    delete(oldest);
  }

  private void deleteThrough(long oldest) {
    for (long sequence : onDisk()) {
      if (sequence <= oldest) {
        delete(sequence);
      }
    }
  }

  /** One at a time and durably, so that a crash leaves no gap in the sequence. */
  private void delete(long sequence) {
    loanOf(sequence).withdraw();
    folder.delete(SegmentFile.name(sequence));
    loans.remove(sequence);
    revisions.setCount(sequence, 0);
  }

  private List<Long> onDisk() {
    return folder.list().stream()
        .flatMapToLong(name -> SegmentFile.sequenceIn(name).stream())
        .boxed()
        .toList();
  }
}
