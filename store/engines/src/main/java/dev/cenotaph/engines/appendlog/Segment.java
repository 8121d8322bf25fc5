package dev.cenotaph.engines.appendlog;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.Snapshots;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * A stretch of the log: its records, their index, and one bit for each record that has been
 * removed. That bit is the removal itself. Every reader obeys it, and nothing else hides a record.
 *
 * <p>One thread appends and removes; any may read.
 */
final class Segment implements Closeable {
  private final Path folder;
  private final Name name;
  private final SharedFile file;
  private final BorrowedSegments borrowed;
  private final AtomicLongArray removed;
  private volatile Index index;
  private volatile KeyIndex keys;

  /** The place after the last record that has reached the file. */
  private volatile long end = Place.FIRST;

  /** The place after the last record that has been encoded. */
  private long next = Place.FIRST;

  /** How long its records would be with every value in them. Known only for the last segment. */
  private long wholeBytes = FileHeader.BYTES;

  private long lastOffset;
  private volatile boolean borrows;

  /** Names a segment's files. Each rewrite has a higher revision. */
  record Name(long firstOffset, long revision) {
    String records() {
      return stem() + ".records";
    }

    String index() {
      return stem() + ".index";
    }

    String keys() {
      return stem() + ".keys";
    }

    List<String> files() {
      return List.of(records(), index(), keys());
    }

    private String stem() {
      return firstOffset + (revision == 0 ? "" : "-" + revision);
    }
  }

  /** What the manifest keeps of a segment. */
  record State(Name name, long end, BitSet removed) {}

  /** The log's folder, and the segments of the write log that hold some of its values. */
  record Home(Path folder, BorrowedSegments borrowed) {}

  private Segment(Home home, Name name, SharedFile file, int maxRows) {
    folder = home.folder();
    borrowed = home.borrowed();
    this.name = name;
    this.file = file;
    MemoryIndex empty = new MemoryIndex();
    index = empty;
    keys = empty.keys();
    lastOffset = name.firstOffset() - 1;
    removed = new AtomicLongArray(maxRows / Long.SIZE + 1);
  }

  static Segment create(Home home, Name name, int maxRows) throws IOException {
    Path folder = home.folder();
    var file = SharedFile.open(folder.resolve(name.records()), CREATE_NEW, READ, WRITE);
    try {
      file.write(0, FileHeader.RECORDS.write(ByteBuffer.allocate(FileHeader.BYTES)).flip());
    } catch (IOException e) {
      // The next attempt takes the same name.
      file.close();
      Files.delete(folder.resolve(name.records()));
      throw e;
    }
    return new Segment(home, name, file, maxRows);
  }

  static Segment openSealed(Home home, State state) throws IOException {
    Path folder = home.folder();
    var file = SharedFile.open(folder.resolve(state.name().records()), READ);
    Closeable opened = file;
    try {
      Segment segment = restore(home, state, file, Place.ordinal(state.end()));
      opened = segment;
      Path keysFile = folder.resolve(state.name().keys());
      if (!Files.exists(keysFile)) {
        // The segment was sealed by a release that had no key index.
        DiskKeyIndex.write(segment.indexAgain().keys(), keysFile);
      }
      segment.openIndexes();
      return segment;
    } catch (IOException e) {
      opened.close();
      throw e;
    }
  }

  /** Cuts off whatever followed the last flush, and indexes the rest again. */
  static Segment openLast(Home home, State state, int maxRows) throws IOException {
    var file = SharedFile.open(home.folder().resolve(state.name().records()), READ, WRITE);
    try {
      Segment segment = restore(home, state, file, Math.max(maxRows, Place.ordinal(state.end())));
      file.channel().truncate(Place.position(state.end()));
      segment.indexAgain();
      return segment;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private MemoryIndex indexAgain() throws IOException {
    RecordReader records = records(RecordReader.DENSE_BYTES);
    while (next < end) {
      indexNext(records.moveTo(Place.position(next)).fields(), records.length());
    }
    MemoryIndex built = (MemoryIndex) index;
    built.settle();
    return built;
  }

  private void openIndexes() throws IOException {
    index = new DiskIndex(folder.resolve(name.index()));
    keys = new DiskKeyIndex(folder.resolve(name.keys()));
  }

  private static Segment restore(Home home, State state, SharedFile file, int maxRows)
      throws IOException {
    boolean borrows = FileHeader.RECORDS.check(file.read(0, FileHeader.BYTES), file.path());
    if (file.channel().size() < Place.position(state.end())) {
      throw FileHeader.damaged(file.path());
    }
    Segment segment = new Segment(home, state.name(), file, maxRows);
    segment.borrows = borrows;
    long[] words = state.removed().toLongArray();
    for (int i = 0; i < words.length; i++) {
      segment.removed.setPlain(i, words[i]);
    }
    segment.end = state.end();
    return segment;
  }

  /** An empty segment that is to take this one's place. */
  Segment successor(int maxRows) throws IOException {
    Name later = new Name(name.firstOffset(), name.revision() + 1);
    return create(new Home(folder, borrowed), later, maxRows);
  }

  Path recordsFile() {
    return file.path();
  }

  long firstOffset() {
    return name.firstOffset();
  }

  /** The offset of the last record. It is known only for the last segment. */
  long lastOffset() {
    return lastOffset;
  }

  long end() {
    return end;
  }

  /** Where the next record would be, if no value were borrowed. */
  long wholeNext() {
    return Place.of(Place.ordinal(next), Math.toIntExact(wholeBytes));
  }

  /** Whether any of its values may be borrowed. */
  boolean borrows() {
    return borrows;
  }

  /** Encodes a record into a buffer that must next go to this segment's {@link #write}. */
  void append(PackedPut put, ByteBuffer buffer) throws IOException {
    BorrowedSegments.Extent value = borrowed.borrow(put);
    if (value == null) {
      indexNext(put, RecordReader.encode(put, buffer));
      return;
    }
    if (!borrows) {
      file.write(0, FileHeader.ofBorrowingRecords());
      borrows = true;
    }
    indexNext(put, RecordReader.encode(put, value, firstOffset(), buffer));
  }

  /** The same, for a copy of another segment's record, which is given its own value. */
  void append(RecordReader record, ByteBuffer buffer) throws IOException {
    indexNext(record.fields(), RecordReader.encode(record.fields(), record.value(), buffer));
  }

  /** Writes the buffer's records, shows them to readers and clears it. */
  void write(ByteBuffer buffer) throws IOException {
    file.write(Place.position(end), buffer.flip());
    buffer.clear();
    ((MemoryIndex) index).settle();
    end = next;
  }

  /** About how much heap the index takes until it is sealed. */
  long indexHeapBytes() {
    return index instanceof MemoryIndex open ? open.heapBytes() : 0;
  }

  /** Syncs the records and moves the indexes to disk. No append may follow. */
  void seal() throws IOException {
    MemoryIndex full = (MemoryIndex) index;
    DiskIndex.write(full, folder.resolve(name.index()));
    DiskKeyIndex.write(full.keys(), folder.resolve(name.keys()));
    openIndexes();
    sync();
  }

  void sync() throws IOException {
    file.channel().force(false);
  }

  /** Throws if an index on disk is damaged. */
  void checkIndexes() throws IOException {
    if (index instanceof DiskIndex sealed) {
      sealed.check();
    }
    if (keys instanceof DiskKeyIndex sealed) {
      sealed.check();
    }
  }

  boolean mayHold(long subjectHash) {
    return !(index instanceof DiskIndex sealed) || sealed.mayHold(subjectHash);
  }

  /** May name places beyond the {@link #end}, whose records are still in a buffer. */
  List<Run> runs(long subjectHash) throws IOException {
    return index.runs(subjectHash);
  }

  /** May name places beyond the {@link #end}, as {@link #runs} does. */
  KeyIndex keys() {
    return keys;
  }

  /** The place of the first record whose offset is at least this, or else the end. */
  long placeOf(long offset) throws IOException {
    if (offset <= firstOffset()) {
      return Place.FIRST;
    }
    long limit = end;
    long place = Math.min(index.placeNear(offset), limit);
    RecordReader records = records(4 * RecordReader.SPARSE_BYTES);
    while (place < limit && records.moveTo(Place.position(place)).offset() < offset) {
      place = Place.after(place, records.length());
    }
    return place;
  }

  /** A reader of every record that was before the end when this was called. */
  RecordReader records(int windowBytes) {
    return new RecordReader(
        file, firstOffset(), Place.position(end), windowBytes, borrowed.new Reader());
  }

  boolean isRemoved(long place) {
    int ordinal = Place.ordinal(place);
    return (removed.get(ordinal / Long.SIZE) & 1L << ordinal) != 0;
  }

  void setRemoved(long place, boolean gone) {
    int ordinal = Place.ordinal(place);
    long word = removed.getPlain(ordinal / Long.SIZE);
    removed.setRelease(ordinal / Long.SIZE, gone ? word | 1L << ordinal : word & ~(1L << ordinal));
  }

  boolean hasRemovals() {
    return IntStream.range(0, removed.length()).anyMatch(word -> removed.get(word) != 0);
  }

  State state() {
    long upTo = end;
    long[] words = new long[removed.length()];
    for (int i = 0; i < words.length; i++) {
      words[i] = removed.get(i);
    }
    return new State(name, upTo, BitSet.valueOf(words).get(0, Place.ordinal(upTo)));
  }

  void linkInto(Path other) throws IOException {
    for (String part : name.files()) {
      Snapshots.share(folder.resolve(part), other);
    }
  }

  /** The copy may run past the end that its manifest gives; opening it cuts that off. */
  void copyInto(Path other) throws IOException {
    BulkFiles.copy(file.path(), other.resolve(name.records()));
  }

  /** Closes the segment and deletes its files. */
  void discard() throws IOException {
    close();
    for (String part : name.files()) {
      BulkFiles.delete(folder.resolve(part));
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (index instanceof DiskIndex sealed) {
        sealed.close();
      }
      if (keys instanceof DiskKeyIndex sealed) {
        sealed.close();
      }
    }
  }

  private void indexNext(PackedPut put, int recordBytes) {
    ((MemoryIndex) index).add(put, next);
    next = Place.after(next, recordBytes);
    wholeBytes += RecordReader.wholeBytes(put);
    lastOffset = put.offset;
  }
}
