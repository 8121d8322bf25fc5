package dev.cenotaph.store.data;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.BulkFiles;
import dev.cenotaph.core.DiskBudget;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.engines.Room;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.store.BackupInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A copy's backups, in numbered folders. One is built under another name and renamed when it is
 * durable. One thread takes and prunes them, and one replaces them; any may look and pin.
 *
 * <p>A backup that is set aside may hold the last copy of rows that an operator gave up. It stays
 * for a whole retention from then, and is listed and scrubbed, but never counts among the newest.
 */
public final class Backups implements BackupCatalog {
  private static final int RETAINED = 2;
  private static final Duration CLOCK_SLACK = Duration.ofMinutes(1);

  /** The disk's budget is lifted once a backup's writing, or a checkpoint, has taken this long. */
  static final Duration LONGEST_FLUSH = Duration.ofSeconds(40);

  /** One call of {@link #prune} is short, since checkpoints wait for the same thread. */
  private static final Duration PRUNING_TURN = Duration.ofSeconds(1);

  private static final Duration NOTE_RUNNING_EVERY = Duration.ofMinutes(1);

  private final Path root;
  private final Layout layout;
  private final int laidOutShards;
  private final Duration retention;
  private final Duration every;
  private final boolean blobs;

  /** A primary's log reaches back only to its backups, so it never deletes its last. */
  private final boolean needsOne;

  private final List<Backup> oldestFirst = new ArrayList<>();

  /** Expired or replaced, and still on the disk. */
  private final List<Backup> leaving = new ArrayList<>();

  private final Map<Path, Long> setAsideAtMs = new HashMap<>();
  private final Multiset<Backup> pinned = HashMultiset.create();
  private long lastNumber;
  private long notedRunningAtNanos = System.nanoTime();

  /** The backup that is being taken, whose files already hold rows. */
  private volatile @Nullable Entry drafted;

  private final InstantSource clock;
  private final SetAsideClock setAsideClock;
  private final LostLogs lostLogs;

  /** Changes a copy of a backup's snapshot. */
  interface Edit {
    void apply(Path copy) throws IOException;
  }

  public Backups(StoreSpec store, Layout layout) throws IOException {
    this(store, layout, InstantSource.system());
  }

  /** The clock says when a backup is due, and when it has expired. */
  public Backups(StoreSpec store, Layout layout, InstantSource clock) throws IOException {
    this.clock = clock;
    setAsideClock = new SetAsideClock(clock);
    root = layout.backups();
    this.layout = layout;
    laidOutShards = store.shards();
    retention = store.schedule().backupRetention();
    every = store.schedule().backupEvery();
    blobs = store.kind() == StoreKind.BLOB;
    needsOne = store.primary() == null;
    DurableFiles.createFolder(root);
    requireOwn(draft());
    requireOwn(Folders.trashBeside(draft()));
    Folders.retire(draft());
    lostLogs = new LostLogs(layout.log(), retention, clock, setAsideClock);
    List<Backup> found = new ArrayList<>();
    for (Path folder : MoreFiles.listFiles(root).stream().sorted().toList()) {
      String name = folder.getFileName().toString();
      if (isBackup(name)) {
        found.add(readAndTidy(folder));
        lastNumber = Math.max(lastNumber, Long.parseLong(name));
      }
    }
    // Up to 0.3.0 the names had the locale's own digits, and such numbers could be given twice.
    if (!found.stream().allMatch(backup -> backup.entry().id().matches("\\d+"))) {
      found.sort(Comparator.comparingLong(backup -> backup.entry().takenAtMs()));
    }
    for (Backup backup : found) {
      markIn(backup.folder()).skipStop();
      add(backup);
    }
  }

  /** The folder of the backups may be shared, and these are common names. */
  private static void requireOwn(Path unfinished) throws IOException {
    if (Files.exists(unfinished)
        && !(Files.isDirectory(unfinished)
            && new FolderDisk(unfinished).list().stream().allMatch(OwnNames.BACKUP::has))) {
      throw new IOException(
          unfinished
              + " has files that this node did not write, and the node needs that name. Move it away");
    }
  }

  /** The logs that are kept beside the backups that are set aside. */
  public LostLogs lostLogs() {
    return lostLogs;
  }

  /** The folders with rows that may exist nowhere else. */
  public List<Path> keptAside() {
    List<Backup> restorable = restorable();
    return Stream.concat(
            all().stream().filter(each -> !restorable.contains(each)).map(Backup::folder),
            lostLogs.folders().stream())
        .toList();
  }

  private SetAsideMark markIn(Path folder) {
    return new SetAsideMark(folder, clock);
  }

  private void noteRunning() throws IOException {
    if (System.nanoTime() - notedRunningAtNanos > NOTE_RUNNING_EVERY.toNanos()) {
      notedRunningAtNanos = System.nanoTime();
      for (Backup backup : all()) {
        if (!restorable().contains(backup)) {
          markIn(backup.folder()).noteRunning();
        }
      }
      lostLogs.noteRunning();
    }
  }

  static String nameOf(long number) {
    return String.format(Locale.ROOT, "%010d", number);
  }

  static boolean isBackup(String folderName) {
    return folderName.matches("\\p{Nd}{10}");
  }

  /** A scrub that a crash cut short leaves its copy, or the snapshot that it had replaced. */
  private Backup readAndTidy(Path folder) throws IOException {
    Backup backup = Backup.read(folder, retention);
    FolderOwner.checkBackup(folder, Math.max(laidOutShards, backup.heldModulus()), layout);
    for (Path other : MoreFiles.listFiles(folder)) {
      if (other.getFileName().toString().matches("data(-\\d+)?") && !other.equals(backup.data())) {
        DurableFiles.sync(folder);
        Folders.delete(other);
      }
    }
    return backup;
  }

  private synchronized void add(Backup backup) {
    oldestFirst.add(backup);
    noteIfAside(backup.folder());
  }

  private synchronized void noteIfAside(Path folder) {
    if (markIn(folder).exists()) {
      setAsideAtMs.put(folder, markIn(folder).atMs());
    }
  }

  private synchronized long expiryOf(Backup backup) {
    Long asideAtMs = setAsideAtMs.get(backup.folder());
    return asideAtMs == null ? backup.entry().expiresAtMs() : asideAtMs + retention.toMillis();
  }

  private Entry entryOf(Backup backup) {
    Entry own = backup.entry();
    return new Entry(
        own.id(), own.takenAtMs(), expiryOf(backup), own.swept(), own.purged(), own.scrubbedAtMs());
  }

  BackupInfo infoOf(Backup backup) {
    return backup.info(expiryOf(backup));
  }

  /**
   * The backups that are set aside and near the expiry that earlier certificates give for them.
   * They may outlive it only without those subjects' rows.
   */
  public synchronized List<Backup> dueForScrub() {
    long soonMs = System.currentTimeMillis() + retention.toMillis() / 2;
    return oldestFirst.stream()
        .filter(
            backup -> {
              Entry own = backup.entry();
              long asideAtMs = setAsideAtMs.getOrDefault(backup.folder(), 0L);
              return asideAtMs > Math.max(own.takenAtMs(), own.scrubbedAtMs())
                  && own.expiresAtMs() <= soonMs;
            })
        .toList();
  }

  public synchronized List<Backup> all() {
    return List.copyOf(oldestFirst);
  }

  /** Those that are not set aside, oldest first. */
  public synchronized List<Backup> restorable() {
    return oldestFirst.stream().filter(each -> !setAsideAtMs.containsKey(each.folder())).toList();
  }

  /** Those that newer ones have replaced, and that go once nothing reads them. */
  public List<Backup> displaced() {
    List<Backup> restorable = restorable();
    return restorable.subList(0, Math.max(0, restorable.size() - RETAINED));
  }

  public Optional<Backup> newest() {
    return restorable().stream().reduce((older, newer) -> newer);
  }

  /** While a replaced snapshot is still on the disk, its backup is listed as not yet scrubbed. */
  @Override
  public synchronized List<Entry> backups() {
    Map<String, Entry> byId = new TreeMap<>();
    Stream.concat(leaving.stream(), oldestFirst.stream())
        .map(this::entryOf)
        .forEach(entry -> byId.putIfAbsent(entry.id(), entry));
    Optional.ofNullable(drafted).ifPresent(entry -> byId.putIfAbsent(entry.id(), entry));
    lostLogs.entries().forEach(entry -> byId.put(entry.id(), entry));
    return List.copyOf(byId.values());
  }

  /** Whether the schedule calls for another. The first is timed from the copy's first start. */
  public boolean anotherIsDue() throws IOException {
    Optional<Backup> newest = newest();
    long sinceMs =
        newest.isPresent()
            ? newest.get().entry().takenAtMs()
            : Math.min(changedAtMs(root), changedAtMs(FolderOwner.fileIn(layout)));
    return sinceMs + every.toMillis() <= clock.millis()
        || (sinceMs < Long.MAX_VALUE && isYetToCome(sinceMs));
  }

  /** Such a date came from a clock that was ahead, so the true one may be long past. */
  private boolean isYetToCome(long dateMs) {
    return setAsideClock.isAheadOfBoth(dateMs - CLOCK_SLACK.toMillis());
  }

  private static long changedAtMs(Path path) throws IOException {
    return Files.exists(path) ? Files.getLastModifiedTime(path).toMillis() : Long.MAX_VALUE;
  }

  /**
   * Takes a backup while the engine runs. It trusts the rows, which {@link CopyContext#backUp} has
   * read.
   *
   * @param applied how far the log had been applied before this call
   */
  public Backup take(JournaledEngine engine, LogMarker applied) throws IOException {
    return take(engine, applied, () -> {});
  }

  /**
   * The same for a shard's only copy. It shares no file with the data, so one bad block spares it.
   */
  Backup takeApart(JournaledEngine engine, LogMarker applied, DiskRoom room) throws IOException {
    return take(engine, applied, () -> unshareDraft(room));
  }

  /** Takes a backup that is set aside from the start, so that it displaces no other. */
  public Backup takeAside(JournaledEngine engine, LogMarker applied) throws IOException {
    return take(engine, applied, () -> markAside(draft()));
  }

  /** On the thread that prunes. */
  public void setAside(Predicate<Backup> givenUp) throws IOException {
    for (Backup backup : restorable()) {
      if (givenUp.test(backup)) {
        markAside(backup.folder());
        noteIfAside(backup.folder());
      }
    }
  }

  /** Deletes these, waiting for any that is being read. On the thread that prunes. */
  public void drop(List<Backup> dropped) throws IOException {
    while (leave(dropped)) {
      prune();
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** Lets the backups go that were set aside at these markers. Any thread may call. */
  public synchronized void release(Collection<LogMarker> ends) {
    leave(
        oldestFirst.stream()
            .filter(each -> setAsideAtMs.containsKey(each.folder()) && ends.contains(each.marker()))
            .toList());
  }

  /** Finishes deleting those that have expired. On the thread that prunes. */
  public void finishPruning() throws IOException {
    List<Backup> unfinished;
    synchronized (this) {
      unfinished = leaving.stream().filter(this::leavesWhole).toList();
    }
    drop(unfinished);
  }

  private boolean leavesWhole(Backup backup) {
    return all().stream().noneMatch(kept -> kept.folder().equals(backup.folder()));
  }

  /** Says whether any is still on the disk. A scrub may be replacing one, which waits for that. */
  private synchronized boolean leave(List<Backup> dropped) {
    Set<Path> folders = dropped.stream().map(Backup::folder).collect(Collectors.toSet());
    for (Backup backup : all()) {
      if (folders.contains(backup.folder()) && !pinned.contains(backup)) {
        oldestFirst.remove(backup);
        leaving.add(backup);
      }
    }
    return Stream.concat(leaving.stream(), oldestFirst.stream())
        .anyMatch(backup -> folders.contains(backup.folder()));
  }

  private void markAside(Path folder) throws IOException {
    markIn(folder).write(setAsideClock.latestMs());
  }

  private Backup take(JournaledEngine engine, LogMarker applied, Room.Writing finishDraft)
      throws IOException {
    Path folder = root.resolve(nameOf(++lastNumber));
    long takenAtMs = System.currentTimeMillis();
    String id = folder.getFileName().toString();
    long expiresAtMs = takenAtMs + retention.toMillis();
    drafted = new Entry(id, takenAtMs, expiresAtMs, engine.progress(), engine.purged(), 0);
    Backup backup;
    try (var unused = DiskBudget.node().dueIn(LONGEST_FLUSH)) {
      DurableFiles.createFolder(draft());
      engine.snapshot(Backup.dataIn(draft(), 0), applied);
      new Backup.Manifest(Backup.Manifest.FORMAT, takenAtMs, Folders.bytes(draft()), 0, 0)
          .write(draft());
      FolderOwner.label(draft(), layout);
      // A split's child counts its own epochs, and may be repaired from this.
      new DataFolder(layout.data())
          .lineage()
          .through(applied.offset())
          .unnumbered()
          .write(new FolderDisk(draft()));
      finishDraft.run();
      backup = publish(folder);
    } finally {
      Folders.delete(draft());
      drafted = null;
    }
    prune();
    return backup;
  }

  /** Without a backup the log would grow until it filled the disk, so a shared one is better. */
  private void unshareDraft(DiskRoom room) throws IOException {
    try {
      room.forLastingWorkIn(root)
          .use(
              Folders.bytes(draft()),
              "give a backup its own files",
              () -> Folders.unshare(draft()));
    } catch (Room.Lack e) {
      LoggerFactory.getLogger(Backups.class)
          .error(
              "{} in {}. It shares the data's, so one bad block can spoil both",
              e.getMessage(),
              root);
    }
  }

  /** A folder that stayed without being listed would escape every scrub and certificate. */
  private Backup publish(Path folder) throws IOException {
    try {
      DurableFiles.rename(draft(), folder);
      Backup backup = Backup.read(folder, retention);
      add(backup);
      return backup;
    } catch (IOException | RuntimeException e) {
      try {
        if (!Files.exists(draft())) {
          Folders.retire(folder);
        }
      } catch (IOException again) {
        Fatal.halt("Cannot remove a backup that has failed", again);
      }
      throw e;
    }
  }

  /**
   * Puts an edited copy in place of a pinned backup's snapshot. It is a real copy, because the
   * snapshot shares files with the live data. The manifest switches from one to the other.
   */
  void replace(Backup old, Edit edit) throws IOException {
    int scrubs = old.scrubs() + 1;
    Path copy = Backup.dataIn(old.folder(), scrubs);
    if (Backup.read(old.folder(), retention).scrubs() != scrubs) {
      Folders.delete(copy);
      long bytes = fill(copy, old, edit);
      new Backup.Manifest(
              Backup.Manifest.FORMAT,
              old.entry().takenAtMs(),
              bytes,
              scrubs,
              System.currentTimeMillis())
          .write(old.folder());
    }
    // This also completes an earlier attempt that failed just after the switch.
    DurableFiles.sync(old.folder());
    Backup edited = Backup.read(old.folder(), retention);
    synchronized (this) {
      oldestFirst.set(oldestFirst.indexOf(old), edited);
      leaving.add(old);
    }
  }

  private static long fill(Path copy, Backup old, Edit edit) throws IOException {
    try {
      DurableFiles.createFolder(copy);
      DiskRoom.forWorkIn(copy)
          .use(old.bytes(), "scrub a backup", () -> Folders.copy(old.data(), copy));
      edit.apply(copy);
      Folders.sync(copy);
      return Folders.bytes(copy);
    } catch (IOException | RuntimeException e) {
      Folders.delete(copy);
      throw e;
    }
  }

  /**
   * Deletes replaced snapshots, and backups that have expired or are not among the newest. Large
   * ones take many calls.
   */
  public void prune() throws IOException {
    lostLogs.prune();
    noteRunning();
    long untilNanos = System.nanoTime() + PRUNING_TURN.toNanos();
    Folders.Deleter inTime = folder -> BulkFiles.deleteFolder(folder, blobs, untilNanos);
    for (Backup backup : due()) {
      boolean replaced = !leavesWhole(backup);
      if (!(replaced ? inTime.delete(backup.data()) : Folders.retire(backup.folder(), inTime))) {
        return;
      }
      DurableFiles.sync(replaced ? backup.folder() : root);
      synchronized (this) {
        leaving.remove(backup);
      }
    }
  }

  /** Takes the authority's time of day. Until then no backup that is set aside expires. */
  public void heardTime(long authorityMs) {
    setAsideClock.heard(authorityMs);
  }

  private synchronized boolean hasExpired(Backup backup) {
    return setAsideAtMs.containsKey(backup.folder())
        ? setAsideClock.hasPassed(expiryOf(backup))
        : expiryOf(backup) <= clock.millis() || isYetToCome(backup.entry().takenAtMs());
  }

  private synchronized List<Backup> due() {
    List<Backup> displaced = displaced();
    Backup needed = needsOne ? newest().orElse(null) : null;
    for (Backup backup : all()) {
      if ((displaced.contains(backup) || hasExpired(backup))
          && !backup.equals(needed)
          && pinned.stream().noneMatch(pin -> pin.folder().equals(backup.folder()))) {
        oldestFirst.remove(backup);
        setAsideAtMs.remove(backup.folder());
        leaving.add(backup);
      }
    }
    return leaving.stream().filter(backup -> !pinned.contains(backup)).toList();
  }

  /** Whether {@link #prune} has yet to delete something. */
  public synchronized boolean isDeleting() {
    return !leaving.isEmpty();
  }

  /** Keeps the newest backup until it is {@link #unpin}ned. */
  public synchronized Optional<Backup> pinNewest() {
    Optional<Backup> newest = newest();
    newest.ifPresent(pinned::add);
    return newest;
  }

  public synchronized @Nullable Backup pinFirst(Predicate<Backup> wanted) {
    Optional<Backup> first = oldestFirst.stream().filter(wanted).findFirst();
    first.ifPresent(pinned::add);
    return first.orElse(null);
  }

  public synchronized void unpin(Backup backup) {
    pinned.remove(backup);
  }

  private Path draft() {
    return root.resolve("draft");
  }
}
