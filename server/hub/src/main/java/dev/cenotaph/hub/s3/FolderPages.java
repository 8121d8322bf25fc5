package dev.cenotaph.hub.s3;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
  /** A cursor is the server's token. On a server with real folders, that is the last key. */
  ObjectStore.Listing<S3Object> page(String folder, String cursor, int limit) throws StoreFailure {
    // A token that ends so is the server's own, and holds only for the order of its walk.
    boolean afterKey = cursor.startsWith(folder) && !cursor.endsWith(".versions");
    if ((cursor.isEmpty() || afterKey) && calls.isFolder(folder) && calls.mayHaveVersions()) {
      return cut(folder, cursor, limit);
    }
    ObjectStore.Listing<S3Object> page = calls.objects(folder, cursor, limit);
    return new ObjectStore.Listing<>(filled(page.items(), Set.of()), page.next());
  }

  private ObjectStore.Listing<S3Object> cut(String folder, String after, int limit)
      throws StoreFailure {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    String cursor = "";
    do {
      S3Calls.Versions page = calls.versions(folder, cursor, S3Calls.PAGE);
      page.sizes().forEach(sizes::putIfAbsent);
      cursor = page.next();
    } while (!cursor.isEmpty());
    // The first listing has this character in place of any that XML cannot carry.
    Set<String> doubted = new HashSet<>(Sets.filter(sizes.keySet(), key -> key.contains("\uFFFD")));
    do {
      ObjectStore.Listing<S3Object> page = calls.objects(folder, cursor, S3Calls.PAGE);
      for (S3Object one : page.items()) {
        if (sizes.putIfAbsent(one.key(), one.size()) == null) {
          doubted.add(one.key());
        }
      }
      cursor = page.next();
    } while (!cursor.isEmpty());
    NavigableMap<String, Long> rest = sizes.tailMap(after, false);
    List<S3Object> page =
        rest.entrySet().stream()
            .limit(limit)
            .map(one -> S3Object.builder().key(one.getKey()).size(one.getValue()).build())
            .toList();
    String next = rest.size() > limit ? page.get(limit - 1).key() : "";
    return new ObjectStore.Listing<>(filled(page, doubted), next);
  }

  Optional<S3Calls.Head> filled(String key) throws StoreFailure {
    return calls.head(key).filter(found -> !found.placeholder());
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
