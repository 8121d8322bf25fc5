package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.hub.connector.UnfencedStore;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A bucket at the level fenced or counted. Its rows are stored versions and delete markers. */
final class Bucket implements ObjectStore, UnfencedStore {
  private static final int RESERVE_ATTEMPTS = 3;
  private static final int NAMES_PER_PAGE = 256;
  private static final int PART_BYTES = 1 << 20;
  private static final String FOREIGN_CURSOR = "The cursor is from another subject or generation";

  /** A server with real folders may refuse a longer name. */
  private static final int SAFE_NAME_BYTES = 246;

  /** An export's page has its first few values, up to this size. */
  private static final int INLINE_BYTES = 64 << 10;

  private final S3Calls calls;
  private final BucketKeys keys;
  private final SideBySide each;
  private final StoreLevel level;
  private final ConditionProbe probe;
  private final PrefixCheck prefix;
  private final InnerStores inner;
  private final FolderSweep sweep;
  private final FolderPages pages;
  private final Links links;

  Bucket(
      S3Calls calls,
      BucketSettings settings,
      SideBySide each,
      StoreLevel level,
      Supplier<List<ByteString>> files) {
    this.calls = calls;
    keys = new BucketKeys(settings.prefix());
    this.each = each;
    this.level = level;
    probe = new ConditionProbe(calls, keys, each);
    prefix = new PrefixCheck(calls, keys, settings);
    inner = new InnerStores(calls, settings.bucket(), files);
    sweep = new FolderSweep(calls);
    pages = new FolderPages(calls, each);
    links =
        new Links(
            Hashing.hmacSha256(("cenotaph-download " + settings.secretKey()).getBytes(UTF_8)),
            settings.downloadBase());
  }

  @Override
  public void check() throws StoreFailure {
    calls.ping();
    prefix.requireNotMistyped();
    probe.require();
    prefix.remember();
  }

  @Override
  public List<String> needs() throws StoreFailure {
    calls.ping();
    prefix.requireNotMistyped();
    prefix.remember();
    return List.of();
  }

  @Override
  public List<Long> removeThrough(List<Folder> folders, int limit) throws StoreFailure {
    prefix.requireSearchable();
    return each.map(
        folders,
        last -> {
          long removed = 0;
          for (Folder folder : through(last)) {
            removed += sweep.remove(keys.of(folder), limit - removed);
          }
          if (removed > 0) {
            prefix.sawFolder();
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
    return countEach(folders, S3Calls.PAGE);
  }

  @Override
  public List<Count> count(List<String> subjects) throws StoreFailure {
    return count(subjects, Long.MAX_VALUE);
  }

  @Override
  public List<Count> count(List<String> subjects, long enough) throws StoreFailure {
    return countEach(Lists.transform(subjects, Bucket::everything), enough).stream()
        .map(rows -> new Count(Math.min(rows, enough), NO_GUARD))
        .toList();
  }

  private List<Long> countEach(List<Folder> folders, long enough) throws StoreFailure {
    List<Long> counts =
        each.map(
            folders,
            last -> {
              long found = 0;
              for (Folder folder : through(last)) {
                found += sweep.count(keys.of(folder), enough - found);
              }
              if (found == 0) {
                prefix.requireNoDeeperFolder(last.subject());
                prefix.requireNoUnescapedFolder(last.subject());
              }
              return found;
            });
    // A server that is stopping may list nothing, but it no longer finds the bucket either.
    calls.ping();
    return counts;
  }

  @Override
  public Listing<Folder> folders(String cursor) throws StoreFailure {
    return new FolderWalk(calls, keys).page(cursor);
  }

  @Override
  public Upload reserve(Folder folder, String name) throws StoreFailure {
    String key = keys.of(folder, name);
    inner.requireNoneIn(keys.of(folder));
    prefix.requireNotMistyped();
    probe.require();
    for (int attempt = 0; attempt < RESERVE_ATTEMPTS; attempt++) {
      Optional<String> present = calls.head(key).map(S3Calls.Head::tag);
      Optional<String> tag = present.isPresent() ? present : create(key, name);
      if (tag.isPresent()) {
        return calls.signFill(key, tag.get());
      }
    }
    checkArgument(!calls.isFolder(key + "/"), "The subject has a folder of this name");
    throw new StoreFailure("others keep creating and deleting that object");
  }

  private Optional<String> create(String key, String name) throws StoreFailure {
    BucketKeys.checkNew(name);
    try {
      return calls.createPlaceholder(key);
    } catch (StoreFailure e) {
      // With versions, such a server gives no reason, but leaves the folder that it made for them.
      if (name.getBytes(UTF_8).length <= SAFE_NAME_BYTES
          || !(S3Calls.isTooLong(e) || calls.isFolder(key + S3Calls.VERSIONS + "/"))) {
        throw e;
      }
      new ObjectDeletion(calls).filesOrPrune(key);
      throw new IllegalArgumentException(
          "The server refused this name. Keep it within " + SAFE_NAME_BYTES + " bytes");
    }
  }

  @Override
  public Optional<String> tag(Folder folder, String name) throws StoreFailure {
    inner.requireNoneIn(keys.of(folder));
    Optional<S3Calls.Head> head = pages.filled(keys.of(folder, name));
    return head.isEmpty() ? Optional.empty() : Optional.of(head.get().readableTag());
  }

  @Override
  public Optional<Content> open(Folder folder, String name, String tag, @Nullable String range)
      throws StoreFailure {
    return calls.open(keys.of(folder, name), tag, range);
  }

  @Override
  public Links links() {
    return links;
  }

  /**
   * A cursor names its folder. A hub of release 0.4.0 passes it to the server as it is, so a token
   * that is a key stays unchanged: such a server would take any other text for a key too.
   */
  @Override
  public Listing<String> names(Folder folder, String cursor) throws StoreFailure {
    String path = keys.of(folder);
    String label = "/" + path;
    checkArgument(
        cursor.isEmpty() || cursor.startsWith(path) || cursor.startsWith(label), FOREIGN_CURSOR);
    inner.requireNoneIn(path);
    Listing<S3Object> page =
        pages.page(
            path,
            cursor.startsWith(label) ? cursor.substring(label.length()) : cursor,
            NAMES_PER_PAGE);
    String next = page.next();
    return new Listing<>(
        page.items().stream().map(one -> one.key().substring(path.length())).toList(),
        next.isEmpty() || next.startsWith(path) ? next : label + next);
  }

  @Override
  public void delete(Folder folder, String name) throws StoreFailure {
    inner.requireNoneIn(keys.of(folder));
    for (Folder one : live(folder)) {
      new ObjectDeletion(calls).delete(keys.of(one, name));
    }
  }

  /** An item's key is its path below the prefix. */
  @Override
  public Optional<Page> export(String subject, String cursor) throws StoreFailure {
    prefix.requireNoUnescapedFolder(subject);
    List<Folder> had = through(everything(subject));
    List<Folder> all = withEmptied(live(had.get(had.size() - 1)), subject, cursor);
    if (cursor.isEmpty()) {
      prefix.requireNotMistyped();
      for (Folder folder : all) {
        pages.requireNoneHidden(keys.of(folder));
      }
    }
    Listing<S3Object> page = page(all, cursor, S3Calls.PAGE);
    if (cursor.isEmpty() && page.items().isEmpty() && page.next().isEmpty()) {
      prefix.requireNoDeeperFolder(subject);
    }
    int inline = Math.min(S3Connector.BATCH, page.items().size());
    List<Item> items = new ArrayList<>();
    each.map(page.items().subList(0, inline), this::item)
        .forEach(item -> item.ifPresent(items::add));
    page.items().stream().skip(inline).map(this::withoutValue).forEach(items::add);
    calls.ping();
    return Optional.of(new Page(folderAt(all, cursor).generation(), items, page.next()));
  }

  /** A folder that the last page led to may have lost its last object since, and be unlisted. */
  private List<Folder> withEmptied(List<Folder> listed, String subject, String cursor) {
    if (level == StoreLevel.FENCED || cursor.isEmpty()) {
      return listed;
    }
    Stream<Folder> next =
        keys.folderOf(keys.prefix() + cursor).filter(one -> one.subject().equals(subject)).stream();
    return Stream.concat(listed.stream(), next)
        .distinct()
        .sorted(Comparator.comparingLong(Folder::generation))
        .toList();
  }

  private Optional<Item> item(S3Object object) throws StoreFailure {
    return object.size() == 0 || object.size() > INLINE_BYTES
        ? Optional.of(withoutValue(object))
        : calls
            .read(object.key(), 0, INLINE_BYTES)
            .map(whole -> new Item(path(object.key()), whole.bytes(), whole.size()));
  }

  private Item withoutValue(S3Object object) {
    return new Item(path(object.key()), ByteString.EMPTY, object.size());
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

  /** Goes through the folders in turn. A cursor is a folder's path, and a place in that folder. */
  private Listing<S3Object> page(List<Folder> all, String cursor, int limit) throws StoreFailure {
    Folder folder = folderAt(all, cursor);
    Listing<S3Object> page =
        pages.page(keys.of(folder), cursor.substring(cursor.indexOf('/') + 1), limit);
    Optional<String> next =
        page.next().isEmpty()
            ? all.stream().skip(all.indexOf(folder) + 1L).map(keys::of).findFirst()
            : Optional.of(keys.of(folder) + page.next());
    return new Listing<>(page.items(), next.map(this::path).orElse(""));
  }

  private Folder folderAt(List<Folder> all, String cursor) {
    return cursor.isEmpty()
        ? all.get(0)
        : keys.folderOf(keys.prefix() + cursor)
            .filter(all::contains)
            .orElseThrow(() -> new IllegalArgumentException(FOREIGN_CURSOR));
  }

  /**
   * Below the level fenced, writers that pass no gate go on using an earlier folder. Apps never
   * read from one, since a restore puts erased objects there too.
   */
  private List<Folder> live(Folder present) throws StoreFailure {
    return level == StoreLevel.FENCED ? List.of(present) : through(present);
  }

  /** The subject's first folder, and those that it has up to this one, oldest first. */
  private List<Folder> through(Folder last) throws StoreFailure {
    Folder first = new Folder(last.subject(), Generations.FIRST);
    inner.requireNoneIn(keys.of(first));
    Set<String> later = new HashSet<>();
    if (last.generation() > Generations.FIRST) {
      later.addAll(calls.numberedFolders(keys.ofLaterFolders(last.subject())));
      later.addAll(calls.filledFolders(keys.ofLaterFolders(last.subject()), S3Calls.PAGE));
    }
    return Stream.concat(
            Stream.of(first), later.stream().flatMap(name -> keys.folderOf(name).stream()))
        .filter(
            one -> one.subject().equals(last.subject()) && one.generation() <= last.generation())
        .sorted(Comparator.comparingLong(Folder::generation))
        .toList();
  }

  private static Folder everything(String subject) {
    return new Folder(subject, Long.MAX_VALUE);
  }
}
