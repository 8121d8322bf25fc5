package dev.cenotaph.hub.s3;

import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.hub.connector.ObjectStore.Listing;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Lists the subjects' folders that hold any version, for the patrol and the {@link PrefixSurvey}.
 *
 * <p>A server with real folders walks {@code a/} before {@code a-1/}, whose keys sort first. If a
 * page ends in the former, the next skips the latter. So such folders are listed apart.
 */
record FolderWalk(S3Calls calls, BucketKeys keys) {
  Listing<Folder> page(String cursor) throws StoreFailure {
    Set<Folder> found = new LinkedHashSet<>();
    String next = page(cursor, key -> keys.folderOf(key).ifPresent(found::add));
    return new Listing<>(List.copyOf(found), next);
  }

  /** Hands over a page's keys, and gives the next cursor, which is empty at the end. */
  String page(String cursor, Consumer<String> found) throws StoreFailure {
    return addPage(keys.prefix(), cursor, found);
  }

  private String addPage(String prefix, String cursor, Consumer<String> found) throws StoreFailure {
    S3Calls.Versions page = calls.versions(prefix, cursor, S3Calls.PAGE);
    page.all().forEach(one -> found.accept(one.key()));
    String name = folderAt(page.next());
    if (!name.isEmpty() && !name.equals(folderAt(cursor)) && hidesOthers(name)) {
      for (char next = ' '; next < '/'; next++) {
        String at = "";
        do {
          at = addPage(name + next, at, found);
        } while (!at.isEmpty());
      }
    }
    return page.next();
  }

  /**
   * The path of the folder in which a cursor lies, without its last slash. Empty if there is none.
   */
  private String folderAt(String cursor) {
    String key = cursor.substring(cursor.indexOf(' ') + 1);
    return key.substring(0, Math.max(0, key.indexOf('/', keys.prefix().length())));
  }

  private boolean hidesOthers(String name) throws StoreFailure {
    return calls.isFolder(name + "/")
        && calls.someFolders(name).stream().anyMatch(other -> other.compareTo(name + "/") < 0);
  }
}
