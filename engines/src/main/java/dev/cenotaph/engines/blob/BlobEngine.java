package dev.cenotaph.engines.blob;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.Purge;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.Snapshots;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;

/**
 * Blobs as files, in a folder for each subject. The file system is the only record of what exists.
 * A power cut may leave an unflushed file short, so a replayed write always writes it again.
 */
public final class BlobEngine implements RowEngine {
  private final BlobTree tree;
  private final SubjectFolders folders;
  private final BlobReader reader;
  private final FileThreads threads = new FileThreads();
  private final Unsynced unsynced;

  public BlobEngine(Path folder) throws IOException {
    tree = BlobTree.open(folder);
    unsynced = new Unsynced(folder, threads);
    folders = new SubjectFolders(tree);
    reader = new BlobReader(tree, folders);
    Files.deleteIfExists(tree.draft());
    // A killed process may have made or removed folders, which replay will then find no need to do.
    for (int bucket = 0; bucket < BlobTree.BUCKETS; bucket++) {
      unsynced.add(tree.bucket(bucket));
    }
  }

  @Override
  public void apply(List<Change> changes) throws IOException {
    for (Change change : changes) {
      if (change instanceof Change.Put put) {
        writeDraft(put.value());
        folders.use(put.subject(), names -> install(put, names));
      } else if (change instanceof Change.Delete delete) {
        folders.use(delete.subject(), names -> delete(delete, names));
      }
    }
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    long[] removed = new long[targets.size()];
    for (int i = 0; i < removed.length; i++) {
      Target target = targets.get(i);
      // Much quicker for an absent subject than the verifier's look, which also reports errors.
      if (tree.folderOf(target.subject()).toFile().exists()) {
        removed[i] =
            folders.bypass(
                target.subject(),
                () -> remove(tree.folderOf(target.subject()), find(target, limit)));
      }
    }
    return removed;
  }

  @Override
  public void flush() throws IOException {
    unsynced.sync();
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    flush();
    BlobTree copy = BlobTree.open(folder);
    Unsynced made = new Unsynced(folder, threads);
    for (int bucket = 0; bucket < BlobTree.BUCKETS; bucket++) {
      for (String subject : tree.subjectsIn(bucket)) {
        Path to = Files.createDirectory(copy.folderOf(subject));
        for (BlobName name : folders.locked(subject, () -> tree.all(subject))) {
          shareIfPresent(name.in(tree.folderOf(subject)), to);
        }
        made.add(to);
      }
      made.add(copy.bucket(bucket));
    }
    made.sync();
  }

  @Override
  public Verifier verifier() {
    return targets -> {
      long[] counts = new long[targets.size()];
      for (int i = 0; i < counts.length; i++) {
        Target target = targets.get(i);
        if (!tree.lacks(target.subject())) {
          counts[i] =
              folders.locked(target.subject(), () -> find(target, Integer.MAX_VALUE).size());
        }
      }
      return counts;
    };
  }

  @Override
  public RowScan rawScan() {
    return new BlobScan(tree, folders, this::remove);
  }

  @Override
  public void purge(Purge purge) {
    // A sweep deletes the files themselves.
  }

  @Override
  public Optional<StoredRow> get(String subject, String key, ReadFilter filter) throws IOException {
    return reader.get(subject, key, filter);
  }

  @Override
  public Page list(String subject, String cursor, int limit, ReadFilter filter) throws IOException {
    return reader.list(subject, cursor, limit, filter);
  }

  @Override
  public Page scan(String cursor, int limit, ReadFilter filter) throws IOException {
    return reader.scan(cursor, limit, filter);
  }

  @Override
  public void close() {
    threads.close();
  }

  private List<BlobName> find(Target target, int limit) throws IOException {
    return BlobTree.find(
        tree.folderOf(target.subject()),
        name -> name.generation() <= target.throughGeneration(),
        limit);
  }

  private void writeDraft(Value value) throws IOException {
    if (value instanceof Value.InFile large) {
      Files.copy(large.file(), tree.draft());
      return;
    }
    try (OutputStream out = Files.newOutputStream(tree.draft())) {
      value.load().writeTo(out);
    }
  }

  /** Gives the draft its name, and returns how many files it replaced. */
  private int install(Change.Put put, NavigableSet<BlobName> names) throws IOException {
    Path folder = tree.folderOf(put.subject());
    if (names.isEmpty()) {
      Files.createDirectories(folder);
      unsynced.add(tree.bucket(BlobTree.bucketOf(put.subject())));
    }
    BlobName name = new BlobName(put.key(), put.generation(), put.offset());
    unsynced.add(Files.move(tree.draft(), name.in(folder), ATOMIC_MOVE));
    names.remove(name);
    Collection<BlobName> others =
        names.subSet(BlobName.before(put.key()), BlobName.after(put.key()));
    int replaced = unlink(folder, others);
    others.clear();
    names.add(name);
    return replaced;
  }

  private int delete(Change.Delete delete, NavigableSet<BlobName> names) throws IOException {
    BlobName bound = new BlobName(delete.key(), delete.generation(), delete.offset());
    Collection<BlobName> older = names.subSet(BlobName.before(delete.key()), bound);
    int removed = remove(tree.folderOf(delete.subject()), older);
    older.clear();
    return removed;
  }

  /** Removes the subject's folder with its last blob, because its name is the subject's id. */
  private int remove(Path folder, Collection<BlobName> names) throws IOException {
    int removed = unlink(folder, names);
    try {
      Files.deleteIfExists(folder);
    } catch (DirectoryNotEmptyException e) {
      return removed;
    }
    unsynced.forget(folder);
    unsynced.add(Objects.requireNonNull(folder.getParent()));
    return removed;
  }

  private int unlink(Path folder, Collection<BlobName> names) throws IOException {
    List<Path> files = names.stream().map(name -> name.in(folder)).toList();
    threads.forEach(files, Files::delete);
    files.forEach(unsynced::forget);
    unsynced.add(folder);
    return names.size();
  }

  private static void shareIfPresent(Path file, Path folder) throws IOException {
    try {
      Snapshots.share(file, folder);
    } catch (NoSuchFileException e) {
      // Whatever removed it came after the flush, so it will be replayed on the copy.
      if (Files.exists(file)) {
        throw e;
      }
    }
  }
}
