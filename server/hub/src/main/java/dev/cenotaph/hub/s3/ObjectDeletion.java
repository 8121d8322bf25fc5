package dev.cenotaph.hub.s3;

import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/**
 * Deletes every version of one object, and leaves no delete marker, which could land after a sweep
 * and would keep the object's name.
 *
 * <p>Each version's deletion can fail by itself, so the newest goes only once it is the last. Only
 * calls that cannot fail silently show that none is left.
 */
record ObjectDeletion(S3Calls calls) {
  private static final int MOST_ROUNDS = 1000;
  private static final int MOST_IDLE_ROUNDS = 3;

  /** How a server with real folders names a version's file, before its id. */
  private static final String VERSION_FILE = "v_";

  void delete(String key) throws StoreFailure {
    List<ObjectIdentifier> last = List.of();
    for (int round = 0, idle = 0; round < MOST_ROUNDS && idle < MOST_IDLE_ROUNDS; round++) {
      List<ObjectIdentifier> due = next(key);
      if (due.isEmpty()) {
        return;
      }
      idle += due.equals(last) ? 1 : 0;
      calls.delete(due);
      last = due;
    }
    throw new StoreFailure("the object still has versions; ask again");
  }

  /** Some older versions, or the newest if there is no other. */
  private List<ObjectIdentifier> next(String key) throws StoreFailure {
    Set<ObjectIdentifier> all = new LinkedHashSet<>();
    List<ObjectIdentifier> newest = new ArrayList<>();
    Predicate<ObjectIdentifier> own = one -> one.key().equals(key);
    String cursor = "";
    do {
      // A page may be short, or even empty, before the end.
      S3Calls.Versions page = calls.versions(key, cursor, S3Calls.PAGE);
      page.all().stream().filter(own).forEach(all::add);
      page.latest().stream().filter(own).forEach(newest::add);
      cursor = page.all().stream().allMatch(own) ? page.next() : "";
    } while (!cursor.isEmpty() && all.size() < 2);
    if (newest.size() > 1) {
      // A server may say that of the version from before versioning too.
      newest.removeIf(one -> "null".equals(one.versionId()));
    }
    if (newest.isEmpty()) {
      // Some servers list longer names first, and leave out what they fail to look up.
      all.addAll(filesOrPrune(key));
      (all.isEmpty() ? calls.sureHead(key) : calls.head(key))
          .ifPresent(head -> newest.add(head.version()));
    }
    newest.forEach(all::remove);
    return all.isEmpty() ? newest : all.stream().limit(S3Calls.PAGE).toList();
  }

  /**
   * Some versions in the object's real folder, if it has one. An empty one is removed, since the
   * server may go on listing the object from it.
   */
  List<ObjectIdentifier> filesOrPrune(String key) throws StoreFailure {
    String folder = key + S3Calls.VERSIONS + "/";
    if (!calls.isFolder(folder)) {
      return List.of();
    }
    String files = folder + VERSION_FILE;
    List<ObjectIdentifier> found =
        calls.objects(files, "", S3Calls.PAGE).items().stream()
            .map(file -> S3Calls.version(key, file.key().substring(files.length())))
            .toList();
    if (found.isEmpty()) {
      calls.deleteFolder(folder);
    }
    return found;
  }
}
