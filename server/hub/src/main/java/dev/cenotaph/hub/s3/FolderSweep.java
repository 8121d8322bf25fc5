package dev.cenotaph.hub.s3;

import dev.cenotaph.hub.connector.StoreFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Empties a folder, and shows that it is empty, without trusting any one listing. A server may
 * answer with an empty one while it stops, and may leave some keys out of one kind or of both.
 */
record FolderSweep(S3Calls calls) {
  /** Removes about {@code limit} versions, and fewer only if the folder is then gone. */
  long remove(String folder, long limit) throws StoreFailure {
    long removed = calls.removeAll(folder, limit);
    while (removed < limit) {
      long unlisted = removeUnlisted(folder, limit - removed);
      if (unlisted == 0) {
        requireGone(folder);
        break;
      }
      removed += unlisted;
      removed += calls.removeAll(folder, limit - removed);
    }
    return removed;
  }

  /** It may stop at {@code enough}. A folder that holds what no listing shows counts as one. */
  long count(String folder, long enough) throws StoreFailure {
    long found = 0;
    String cursor = "";
    do {
      S3Calls.Versions page = calls.versions(folder, cursor, S3Calls.PAGE);
      found += page.all().size();
      cursor = page.next();
    } while (!cursor.isEmpty() && found < enough);
    if (found == 0) {
      found = calls.objects(folder, "", S3Calls.PAGE).items().size();
    }
    if (found == 0 && calls.isFolder(folder)) {
      return calls.isFilled(folder) ? 1 : 0;
    }
    return found;
  }

  /** Takes the newest version of each object that a listing of versions omits or misspells. */
  private long removeUnlisted(String folder, long limit) throws StoreFailure {
    List<ObjectIdentifier> found = new ArrayList<>();
    for (S3Object object :
        calls.objects(folder, "", (int) Math.min(limit, S3Connector.BATCH)).items()) {
      if (!object.key().endsWith("/")) {
        Optional<S3Calls.Head> head = calls.head(object.key());
        found.addAll(
            head.isPresent()
                ? List.of(head.get().version())
                : new ObjectDeletion(calls).filesOrPrune(object.key()));
      }
    }
    calls.delete(found);
    for (ObjectIdentifier one : found) {
      // No listing may show these folders once they are empty.
      for (int slash = one.key().lastIndexOf('/');
          slash >= folder.length();
          slash = one.key().lastIndexOf('/', slash - 1)) {
        calls.deleteFolder(one.key().substring(0, slash + 1));
      }
    }
    return found.size();
  }

  private void requireGone(String folder) throws StoreFailure {
    if (!calls.isFolder(folder)) {
      return;
    }
    prune(folder);
    if (calls.isFolder(folder)) {
      throw new StoreFailure(
          "the subject's folder holds objects that the server does not list or delete, as under .uploads/ or NAME.versions/. Remove the folder with the server's own tools");
    }
  }

  private void prune(String folder) throws StoreFailure {
    calls.deleteFolder(folder);
    Set<String> inner = new TreeSet<>(calls.someFolders(folder));
    inner.addAll(calls.filledFolders(folder, S3Calls.PAGE));
    inner.removeIf(one -> !one.startsWith(folder) || one.equals(folder));
    for (String one : inner) {
      prune(one);
    }
    if (!inner.isEmpty()) {
      calls.deleteFolder(folder);
    }
  }
}
