package dev.cenotaph.engines.blob;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.kv.PageBuilder;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/** Gets and pages of blobs. A cursor is a subject and a key, encoded as in a path. */
final class BlobReader {
  private final BlobTree tree;
  private final SubjectFolders folders;

  private record Cursor(String subject, String key) {
    static Cursor parse(String text) {
      List<String> parts = Splitter.on('-').splitToList(text.isEmpty() ? "-" : text);
      checkArgument(parts.size() == 2, "The cursor is not one of a blob store");
      return new Cursor(BlobName.decode(parts.get(0)), BlobName.decode(parts.get(1)));
    }

    static String after(StoredRow row) {
      return BlobName.encode(row.subject()) + "-" + BlobName.encode(row.key());
    }
  }

  BlobReader(BlobTree tree, SubjectFolders folders) {
    this.tree = tree;
    this.folders = folders;
  }

  Optional<StoredRow> get(String subject, String key, ReadFilter filter) throws IOException {
    return folders.use(
        subject,
        names -> {
          BlobName name = names.floor(BlobName.after(key));
          return name != null && name.key().equals(key) && filter.shows(subject, name.generation())
              ? Optional.of(read(subject, name))
              : Optional.empty();
        });
  }

  Page list(String subject, String cursor, int limit, ReadFilter filter) throws IOException {
    PageBuilder page = new PageBuilder(limit);
    fill(page, subject, Cursor.parse(cursor).key(), filter);
    return finish(page);
  }

  Page scan(String cursor, int limit, ReadFilter filter) throws IOException {
    Cursor start = Cursor.parse(cursor);
    PageBuilder page = new PageBuilder(limit);
    int first = cursor.isEmpty() ? 0 : BlobTree.bucketOf(start.subject());
    for (int bucket = first; bucket < BlobTree.BUCKETS; bucket++) {
      for (String subject : tree.subjectsIn(bucket)) {
        if (bucket > first || subject.compareTo(start.subject()) >= 0) {
          fill(page, subject, subject.equals(start.subject()) ? start.key() : "", filter);
          if (page.isFull()) {
            return finish(page);
          }
        }
      }
    }
    return finish(page);
  }

  private static Page finish(PageBuilder page) {
    return new Page(
        page.rows(), page.isFull() ? Cursor.after(page.rows().get(page.rows().size() - 1)) : "");
  }

  /** Takes the folder's lock for one blob at a time, so that writes pass between them. */
  private void fill(PageBuilder page, String subject, String afterKey, ReadFilter filter)
      throws IOException {
    if (filter.deadThrough(subject) == Long.MAX_VALUE) {
      return;
    }
    for (String key = afterKey; !page.isFull(); ) {
      String after = key;
      Optional<StoredRow> row = folders.use(subject, names -> next(subject, names, after, filter));
      if (row.isEmpty()) {
        return;
      }
      page.add(row.get());
      key = row.get().key();
    }
  }

  private Optional<StoredRow> next(
      String subject, NavigableSet<BlobName> names, String afterKey, ReadFilter filter)
      throws IOException {
    for (BlobName name : names.tailSet(BlobName.after(afterKey))) {
      // A crash can leave a key's older file beside its newer one.
      boolean newest = name.equals(names.floor(BlobName.after(name.key())));
      if (newest && filter.shows(subject, name.generation())) {
        return Optional.of(read(subject, name));
      }
    }
    return Optional.empty();
  }

  /** A small blob is read now, since an overwrite could delete its file before it is opened. */
  private StoredRow read(String subject, BlobName name) throws IOException {
    Path file = name.in(tree.folderOf(subject));
    long size = Files.size(file);
    Value value =
        size > Limits.VALUE_BYTES
            ? new Value.InFile(file, size)
            : new Value.InMemory(UnsafeByteOperations.unsafeWrap(Files.readAllBytes(file)));
    return new StoredRow(name.offset(), subject, name.generation(), name.key(), value, 0);
  }
}
