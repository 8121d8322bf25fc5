package dev.cenotaph.hub.s3;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.cenotaph.core.Io;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Generations;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Notices a wrong prefix, under which every subject would count zero. One that is mistyped has no
 * folder while the bucket has others. One that is too short has a few, with the subjects' folders
 * inside them. Thread-safe.
 */
final class PrefixCheck {
  private static final int FEW_FOLDERS = 16;
  private static final int MOST_LISTINGS = 32;
  private static final String MARKER = ".cenotaph-prefix";
  private static final String REMEDY =
      ". Correct the prefix, or set prefix_is_right in the store's file";

  private final S3Calls calls;
  private final BucketKeys keys;
  private final boolean vouchedFor;
  private final boolean idsAreEncoded;
  private final Supplier<List<String>> parents =
      Suppliers.memoizeWithExpiration(() -> Io.call(this::findParents), Duration.ofMinutes(1));
  private final Supplier<Boolean> recentMarking =
      Suppliers.memoizeWithExpiration(this::mark, Duration.ofMinutes(1));
  private volatile boolean marked;

  /** Erasures may empty a prefix that is right. */
  private volatile boolean hadFolders;

  PrefixCheck(S3Calls calls, BucketKeys keys, BucketSettings settings) {
    this.calls = calls;
    this.keys = keys;
    vouchedFor = Boolean.TRUE.equals(settings.prefixIsRight());
    idsAreEncoded = Boolean.TRUE.equals(settings.idsAreEncoded());
  }

  void requireNotMistyped() throws StoreFailure {
    if (vouchedFor || hadFolders) {
      return;
    }
    if (calls.filledFolders(keys.prefix(), FEW_FOLDERS).stream()
            .anyMatch(folder -> keys.folderOf(folder).isPresent())
        || hasMarker()) {
      sawFolder();
    } else if (calls.objects("", "", FEW_FOLDERS).items().stream()
        .filter(one -> one.size() > 0 && !one.key().endsWith(MARKER))
        .anyMatch(one -> !one.key().startsWith(keys.prefix()))) {
      throw new StoreFailure(
          "the bucket has objects, but no subject's folder is under the prefix" + REMEDY);
    }
  }

  void sawFolder() {
    hadFolders = true;
  }

  /** Leaves a marker under a prefix that has had folders, for the hubs that open it later. */
  void remember() {
    if (hadFolders && !marked && !vouchedFor && !keys.prefix().isEmpty()) {
      marked = recentMarking.get();
    }
  }

  private boolean mark() {
    try {
      return hasMarker()
          || (!calls.locksNewObjects()
              && calls.createPlaceholder(keys.prefix() + MARKER).isPresent());
    } catch (StoreFailure e) {
      // Erasures must go on in a bucket that is full, or that takes no writes from the hubs.
      return false;
    }
  }

  private boolean hasMarker() throws StoreFailure {
    return calls.head(keys.prefix() + MARKER).isPresent();
  }

  /** For a subject that has nothing under the prefix. */
  void requireNoDeeperFolder(String subject) throws StoreFailure {
    List<String> candidates;
    try {
      candidates = vouchedFor ? List.of() : parents.get();
    } catch (UncheckedIOException e) {
      throw (StoreFailure) requireNonNull(e.getCause());
    }
    for (String parent : candidates) {
      if (!calls
          .objects(
              new BucketKeys(parent).of(new ObjectStore.Folder(subject, Generations.FIRST)), "", 1)
          .items()
          .isEmpty()) {
        throw new StoreFailure(
            "a folder with the subject's id lies deeper than the prefix" + REMEDY);
      }
    }
  }

  /** The hub cannot know whose such a folder is. */
  void requireNoUnescapedFolder(String subject) throws StoreFailure {
    Optional<String> folder = keys.unescaped(subject);
    if (!idsAreEncoded && folder.isPresent() && !calls.first(folder.get(), 1).isEmpty()) {
      throw new StoreFailure(
          "a folder has the subject's id with no percent-encoding. If it is the subject's, rename or delete it. If not, set ids_are_encoded in the store's file");
    }
  }

  /** The folders below the prefix that hold folders, wherever there are few to look through. */
  private List<String> findParents() throws StoreFailure {
    List<String> found = new ArrayList<>();
    Deque<String> unseen = new ArrayDeque<>(List.of(keys.prefix()));
    for (int listings = 0; listings < MOST_LISTINGS && !unseen.isEmpty(); listings++) {
      String folder = unseen.remove();
      List<String> inner = calls.filledFolders(folder, 4 * FEW_FOLDERS);
      if (listings > 0 && !inner.isEmpty()) {
        found.add(folder);
      }
      if (inner.size() <= FEW_FOLDERS) {
        unseen.addAll(inner);
      }
    }
    return found;
  }
}
