package dev.cenotaph.hub.s3;

import static dev.cenotaph.hub.s3.S3Calls.VERSIONS;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists a folder's objects for apps and exports, without placeholders and the markers of folders.
 *
 * <p>With versions, a server that has real folders ends one kind of listing early, and skips keys
 * between the pages of the other. There, each page is cut from both listings of the whole folder.
 */
record FolderPages(S3Calls calls, SideBySide each) {
  private static final int LONGEST_PAGE = 4 * S3Calls.PAGE;

  /** Each costs three calls before an export begins. */
  private static final int FOLDERS_SEARCHED = 128;

  /** A cursor is the server's token. On a server with real folders, that is a key. */
  ObjectStore.Listing<S3Object> page(String folder, String cursor, int limit) throws StoreFailure {
    // A token that ends so is the server's own, and holds only for the order of its walk.
    boolean afterKey = cursor.startsWith(folder) && !cursor.endsWith(VERSIONS);
    if ((cursor.isEmpty() || afterKey) && calls.isFolder(folder) && calls.mayHaveVersions()) {
      return cut(folder, cursor, limit);
    }
    ObjectStore.Listing<S3Object> page = calls.objects(folder, cursor, limit);
    return new ObjectStore.Listing<>(filled(page.items(), Set.of()), page.next());
  }

  private ObjectStore.Listing<S3Object> cut(String folder, String after, int limit)
      throws StoreFailure {
    NavigableMap<String, Long> sizes = newestVersions(folder);
    Map<String, Long> others = new HashMap<>();
    String cursor = "";
    do {
      ObjectStore.Listing<S3Object> page = calls.objects(folder, cursor, S3Calls.PAGE);
      page.items().forEach(one -> others.putIfAbsent(one.key(), one.size()));
      cursor = page.next();
    } while (!cursor.isEmpty());
    if (!others.keySet().equals(sizes.keySet())) {
      // The first kind leaves out what it fails to look up, and the second may have ended early.
      newestVersions(folder).forEach(sizes::putIfAbsent);
    }
    // The first kind has this character in place of any that XML cannot carry.
    Set<String> doubted = new HashSet<>(Sets.filter(sizes.keySet(), key -> key.contains("\uFFFD")));
    doubted.addAll(Sets.difference(others.keySet(), sizes.keySet()));
    others.forEach(sizes::putIfAbsent);
    List<S3Object> page = new ArrayList<>();
    // A hub of release 0.4.0 gives the cursor to the server, which compares it with the folders of
    // versions. So a page ends where one text lies after all of those, and before the next key.
    String beyond = "";
    String last = "";
    for (var one : sizes.tailMap(after, false).entrySet()) {
      boolean clear = beyond.compareTo(one.getKey()) < 0;
      if (page.size() >= (clear ? limit : LONGEST_PAGE)) {
        return new ObjectStore.Listing<>(filled(page, doubted), clear ? beyond : last);
      }
      last = one.getKey();
      beyond = Comparators.max(beyond, last + VERSIONS + "~");
      page.add(S3Object.builder().key(last).size(one.getValue()).build());
    }
    return new ObjectStore.Listing<>(filled(page, doubted), "");
  }

  /** Their sizes, by key. */
  private NavigableMap<String, Long> newestVersions(String folder) throws StoreFailure {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    String cursor = "";
    do {
      S3Calls.Versions page = calls.versions(folder, cursor, S3Calls.PAGE);
      page.sizes().forEach(sizes::putIfAbsent);
      cursor = page.next();
    } while (!cursor.isEmpty());
    return sizes;
  }

  /**
   * SeaweedFS lists nothing under {@code .uploads/} or {@code NAME.versions/}. It does say whether
   * a folder has the former, and it names a folder that holds nothing but such folders.
   */
  void requireNoneHidden(String folder) throws StoreFailure {
    List<String> level = calls.isFolder(folder) ? List.of(folder) : List.of();
    int left = FOLDERS_SEARCHED;
    while (!level.isEmpty()) {
      List<String> next = new ArrayList<>();
      for (List<String> some : Lists.partition(level, S3Connector.BATCH)) {
        each.map(some, this::foldersBesideNoneHidden).forEach(next::addAll);
      }
      left -= level.size();
      level = next.subList(0, Math.min(left, next.size()));
    }
  }

  private List<String> foldersBesideNoneHidden(String folder) throws StoreFailure {
    List<String> inner =
        calls.filledFolders(folder, FOLDERS_SEARCHED).stream()
            .filter(one -> !one.equals(folder))
            .toList();
    String uploads = folder + ".uploads/";
    if ((calls.isFolder(uploads) && calls.first(uploads, 1).isEmpty())
        || (inner.isEmpty()
            && calls.first(folder, 1).isEmpty()
            && calls.objects(folder, "", 1).items().isEmpty()
            && calls.isFilled(folder))) {
      throw new StoreFailure(
          "the subject has a folder .uploads/ or NAME.versions/, which the server does not list. Rename it with the server's own tools");
    }
    return inner;
  }

  Optional<S3Calls.Head> filled(String key) throws StoreFailure {
    return calls.sureHead(key).filter(found -> !found.placeholder());
  }

  private List<S3Object> filled(List<S3Object> listed, Set<String> doubted) throws StoreFailure {
    List<S3Object> objects = new ArrayList<>(listed);
    objects.removeIf(one -> one.size() == 0 && one.key().endsWith("/"));
    List<S3Object> doubtful =
        objects.stream()
            .filter(one -> one.size() == S3Calls.PLACEHOLDER_BYTES || doubted.contains(one.key()))
            .toList();
    for (List<S3Object> some : Lists.partition(doubtful, S3Connector.BATCH)) {
      each.map(some, one -> filled(one.key()).isPresent() ? List.of() : List.of(one))
          .forEach(objects::removeAll);
    }
    return objects;
  }
}
