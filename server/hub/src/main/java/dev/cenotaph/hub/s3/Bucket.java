package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket at the level fenced or counted. Its rows are stored versions and delete markers. */
final class Bucket implements ObjectStore, UnfencedStore {
  private static final int RESERVE_ATTEMPTS = 3;
  private static final int NAMES_PER_PAGE = 256;
  private static final int PART_BYTES = 1 << 20;

  /** An export's page has the values up to this size. */
  private static final int INLINE_BYTES = 64 << 10;

  private final S3Calls calls;
  private final BucketKeys keys;
  private final SideBySide each;
  private final StoreLevel level;
  private final ConditionProbe probe;

  Bucket(S3Calls calls, BucketKeys keys, SideBySide each, StoreLevel level) {
    this.calls = calls;
    this.keys = keys;
    this.each = each;
    this.level = level;
    probe = new ConditionProbe(calls, keys, each);
  }

  @Override
  public void check() throws StoreFailure {
    calls.ping();
    probe.require();
  }

  @Override
  public List<String> needs() throws StoreFailure {
    calls.ping();
    return List.of();
  }

  @Override
  public List<Long> removeThrough(List<Folder> folders, int limit) throws StoreFailure {
    return each.map(
        folders,
        last -> {
          long removed = 0;
          for (Folder folder : through(last)) {
            removed += calls.removeAll(keys.of(folder), limit - removed);
          }
          return removed;
        });
  }

  @Override
  public List<Answer> erase(List<Request> requests, int limit) throws StoreFailure {
    return removeThrough(Lists.transform(requests, one -> everything(one.subject())), limit)
        .stream()
        .map(
            removed ->
                new Answer(removed < limit ? Status.DONE : Status.MORE, removed, Duration.ZERO, ""))
        .toList();
  }

  @Override
  public List<Long> countThrough(List<Folder> folders) throws StoreFailure {
    return each.map(folders, last -> versionsThrough(last, S3Calls.PAGE));
  }

  @Override
  public List<Count> count(List<String> subjects) throws StoreFailure {
    return each.map(
        subjects,
        subject -> new Count(versionsThrough(everything(subject), Long.MAX_VALUE), NO_GUARD));
  }

  private long versionsThrough(Folder last, long enough) throws StoreFailure {
    long found = 0;
    for (Folder folder : through(last)) {
      String cursor = "";
      do {
        S3Calls.Versions page = calls.versions(keys.of(folder), cursor, S3Calls.PAGE);
        found += page.all().size();
        cursor = page.next();
      } while (!cursor.isEmpty() && found < enough);
    }
    return found;
  }

  @Override
  public Listing<Folder> folders(String cursor) throws StoreFailure {
    S3Calls.Versions page = calls.versions(keys.prefix(), cursor, S3Calls.PAGE);
    return new Listing<>(
        page.all().stream().flatMap(one -> keys.folderOf(one.key()).stream()).distinct().toList(),
        page.next());
  }

  @Override
  public Upload reserve(Folder folder, String name) throws StoreFailure {
    String key = keys.of(folder, name);
    probe.require();
    for (int attempt = 0; attempt < RESERVE_ATTEMPTS; attempt++) {
      Optional<String> present = calls.head(key).map(S3Calls.Head::tag);
      // A server with real folders mishandles an object that is also a folder, and hides some
      // folders.
      checkArgument(present.isPresent() || !name.contains("/"), "A new object's name has no slash");
      Optional<String> tag = present.isPresent() ? present : calls.createPlaceholder(key);
      if (tag.isPresent()) {
        return calls.signFill(key, tag.get());
      }
    }
    throw new StoreFailure("others keep creating and deleting that object");
  }

  @Override
  public Optional<String> download(Folder folder, String name) throws StoreFailure {
    String key = keys.of(folder, name);
    return isFilled(key) ? Optional.of(calls.signDownload(key)) : Optional.empty();
  }

  @Override
  public Listing<String> names(Folder folder, String cursor) throws StoreFailure {
    String prefix = keys.of(folder);
    Listing<S3Object> page = filled(prefix, cursor, NAMES_PER_PAGE);
    return new Listing<>(
        page.items().stream().map(one -> one.key().substring(prefix.length())).toList(),
        page.next());
  }

  /** A delete marker could land after a sweep, and would keep the object's name. */
  @Override
  public void delete(Folder folder, String name) throws StoreFailure {
    String key = keys.of(folder, name);
    List<ObjectIdentifier> listed =
        calls.first(key, S3Calls.PAGE).stream().filter(one -> one.key().equals(key)).toList();
    if (!listed.isEmpty()) {
      // The oldest go first, so that none of them becomes the newest.
      calls.delete(Lists.reverse(listed));
    }
    // One page may not have them all, and some servers list longer names first.
    for (int left = S3Calls.PAGE; left > 0; left--) {
      Optional<S3Calls.Head> newest = calls.head(key);
      if (newest.isEmpty()) {
        return;
      }
      calls.delete(List.of(newest.get().version()));
    }
    throw new StoreFailure("the object still has versions; ask again");
  }

  /**
   * An item's key is its path below the prefix. A cursor is a folder's path and the server's own.
   */
  @Override
  public Optional<Page> export(String subject, String cursor) throws StoreFailure {
    List<Folder> all = through(everything(subject));
    // Writers that pass no gate go on using the first folder after a reopening.
    Folder start = level == StoreLevel.FENCED ? all.get(all.size() - 1) : all.get(0);
    Folder folder = cursor.isEmpty() ? start : ownFolder(subject, cursor);
    Listing<S3Object> page =
        filled(keys.of(folder), cursor.substring(cursor.indexOf('/') + 1), S3Connector.BATCH);
    Optional<String> next =
        page.next().isEmpty()
            ? all.stream()
                .filter(one -> one.generation() > folder.generation())
                .map(keys::of)
                .findFirst()
            : Optional.of(keys.of(folder) + page.next());
    return Optional.of(
        new Page(
            folder.generation(),
            each.map(page.items(), this::item).stream().flatMap(Optional::stream).toList(),
            next.map(this::path).orElse("")));
  }

  private Optional<Item> item(S3Object object) throws StoreFailure {
    String path = path(object.key());
    return object.size() == 0 || object.size() > INLINE_BYTES
        ? Optional.of(new Item(path, ByteString.EMPTY, object.size()))
        : calls
            .read(object.key(), 0, INLINE_BYTES)
            .map(whole -> new Item(path, whole.bytes(), whole.size()));
  }

  @Override
  public Optional<Part> part(String subject, String key, long offset) throws StoreFailure {
    ownFolder(subject, key);
    return calls.read(keys.prefix() + key, offset, PART_BYTES);
  }

  private Folder ownFolder(String subject, String path) throws StoreFailure {
    return keys.folderOf(keys.prefix() + path)
        .filter(folder -> folder.subject().equals(subject))
        .orElseThrow(() -> new StoreFailure("that object is not the subject's"));
  }

  private String path(String key) {
    return key.substring(keys.prefix().length());
  }

  /** A page without placeholders, and without the empty objects that only mark folders. */
  private Listing<S3Object> filled(String prefix, String after, int limit) throws StoreFailure {
    ListObjectsV2Response page = calls.objects(prefix, after, limit);
    boolean more = !Boolean.FALSE.equals(page.isTruncated());
    if (more && Strings.isNullOrEmpty(page.nextContinuationToken())) {
      throw new StoreFailure("ListObjectsV2 gave neither a cursor nor the end");
    }
    List<S3Object> objects = new ArrayList<>(page.contents());
    objects.removeIf(one -> one.size() == 0 && one.key().endsWith("/"));
    List<S3Object> doubtful =
        objects.stream().filter(one -> one.size() == S3Calls.PLACEHOLDER_BYTES).toList();
    for (List<S3Object> some : Lists.partition(doubtful, S3Connector.BATCH)) {
      each.map(some, one -> isFilled(one.key()) ? List.of() : List.of(one))
          .forEach(objects::removeAll);
    }
    return new Listing<>(objects, more ? page.nextContinuationToken() : "");
  }

  private boolean isFilled(String key) throws StoreFailure {
    return calls.head(key).filter(found -> !found.placeholder()).isPresent();
  }

  /** The subject's first folder, and those that it has up to this one, oldest first. */
  private List<Folder> through(Folder last) throws StoreFailure {
    List<String> later =
        last.generation() == Generations.FIRST
            ? List.of()
            : calls.folders(keys.ofLaterFolders(last.subject()));
    return Stream.concat(
            Stream.of(new Folder(last.subject(), Generations.FIRST)),
            later.stream().flatMap(name -> keys.folderOf(name).stream()))
        .filter(
            one -> one.subject().equals(last.subject()) && one.generation() <= last.generation())
        .sorted(Comparator.comparingLong(Folder::generation))
        .toList();
  }

  private static Folder everything(String subject) {
    return new Folder(subject, Long.MAX_VALUE);
  }
}
