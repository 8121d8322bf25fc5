package dev.cenotaph.hub.s3;

import com.google.common.base.Suppliers;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Generations;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Notices a wrong prefix, under which every subject would count zero. One that is mistyped has no
 * folder while the bucket has others. One that is too short has the subjects' folders inside its
 * own. Where there are too many to look through, only the operator can say. Thread-safe.
 */
final class PrefixCheck {
  private static final int FEW_FOLDERS = 16;
  private static final int PAGES_PER_STEP = 10;
  private static final String MARKER = ".cenotaph-prefix";
  private static final String REMEDY =
      ". Correct the prefix, or set prefix_is_right in the store's file";

  private final S3Calls calls;
  private final BucketKeys keys;
  private final boolean vouchedFor;
  private final boolean idsAreEncoded;
  private final PrefixSurvey survey;
  private final Supplier<Boolean> recentMarking;
  private volatile boolean marked;

  /** Erasures may empty a prefix that is right. */
  private volatile boolean hadFolders;

  PrefixCheck(S3Calls calls, BucketKeys keys, BucketSettings settings) {
    this.calls = calls;
    this.keys = keys;
    survey = new PrefixSurvey(calls, keys, PAGES_PER_STEP);
    recentMarking =
        Suppliers.memoizeWithExpiration(
            () -> calls.leaveMarker(keys.prefix() + MARKER), Duration.ofMinutes(1));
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
      return;
    }
    Optional<List<S3Object>> others = calls.anyObjects(FEW_FOLDERS);
    if (others.isEmpty()) {
      throw new StoreFailure(
          "no subject's folder is under the prefix, and the keys may not look elsewhere" + REMEDY);
    }
    if (others.get().stream()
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

  private boolean hasMarker() throws StoreFailure {
    return calls.head(keys.prefix() + MARKER).isPresent();
  }

  /**
   * Comes before a sweep too, since the folder that is named like the subject may be a tenant's.
   *
   * @return every folder that could hold a subject's
   */
  List<String> requireSearchable() throws StoreFailure {
    if (vouchedFor) {
      return List.of();
    }
    Optional<Nesting> found = survey.nesting();
    if (found.isEmpty()) {
      throw new StoreFailure(
          "the hub is still looking through the prefix, in case the subjects' folders lie deeper. To spare it that, set prefix_is_right in the store's file");
    }
    if (found.get().isTooMuch()) {
      throw new StoreFailure(
          "the prefix has many folders, and some hold folders, so the subjects' own may lie deeper. See whether \"cenotaph erase SUBJECT --dry-run\" counts the files of a subject who has some"
              + REMEDY);
    }
    return found.get().parents();
  }

  /** For a subject that has nothing under the prefix. */
  void requireNoDeeperFolder(String subject) throws StoreFailure {
    for (String parent : requireSearchable()) {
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
}
