package dev.cenotaph.redis;

import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Other clients' keys that may or may not be an erased subject's, and so fail its count and export
 * until an operator decides. One may be from before or after a reopening, or may have the subject's
 * id with no encoding. Thread-safe.
 */
final class DoubtfulKeys {
  static final String UNDATED =
      "the subject was reopened, and other clients' keys of theirs may be from before. Say whether they are old or new, with cenotaph redis reopened-keys";

  private static final String UNENCODED =
      "a key has the subject's id with no percent-encoding. If it is the subject's, rename or delete it. If not, set ids_are_encoded in the store's file";

  /** In place of a subject, for a key that is in doubt unless the library wrote it. */
  private static final String NOBODY = "";

  private static final int MOST_REMEMBERED = 65_536;

  private final Server server;
  private final KeyPattern pattern;
  private final boolean idsAreEncoded;

  /**
   * One such key for each subject. A failed count is retried in halves, which then need no pass.
   */
  private final Map<String, String> examples =
      CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).<String, String>build().asMap();

  DoubtfulKeys(Server server, RedisConfig config) {
    this.server = server;
    pattern = config.keys();
    idsAreEncoded = Boolean.TRUE.equals(config.idsAreEncoded());
  }

  /** Those of the subjects whose keys another client may have named in another way. */
  Set<String> spelledInTwoWays(Collection<String> subjects) {
    return Set.copyOf(
        subjects.stream().filter(one -> !idsAreEncoded && pattern.encodes(one)).toList());
  }

  /** For each of the subjects that has any, one of these keys that has its id with no encoding. */
  Map<String, String> unencoded(List<String> names, Set<String> subjects) throws IOException {
    if (subjects.isEmpty()) {
      return Map.of();
    }
    List<String> alike = new ArrayList<>();
    List<String> owners = new ArrayList<>();
    for (String name : names) {
      for (String subject : pattern.unencodedSubjectsOf(name)) {
        if (subjects.contains(subject)) {
          alike.add(name);
          owners.add(subject);
        }
      }
    }
    long[] generations = server.generations(alike, Collections.nCopies(alike.size(), NOBODY));
    Map<String, String> found = new HashMap<>();
    for (int i = 0; i < generations.length; i++) {
      if (generations[i] == Server.IN_DOUBT) {
        found.put(owners.get(i), alike.get(i));
      }
    }
    return found;
  }

  /** Throws if a pass has found any. It is given one key for each subject. */
  void requireNone(Map<String, String> found) throws IOException {
    examples.putAll(found);
    if (!found.isEmpty()) {
      var one = found.entrySet().iterator().next();
      throw new IOException(isOwn(one.getKey(), one.getValue()) ? UNDATED : UNENCODED);
    }
  }

  /** Throws if a key that an earlier pass found is still in doubt. */
  void requireNoneKnown(Collection<String> subjects) throws IOException {
    for (String subject : subjects) {
      String name = examples.remove(subject);
      if (name != null) {
        String owner = isOwn(subject, name) ? subject : NOBODY;
        if (server.generations(List.of(name), List.of(owner))[0] == Server.IN_DOUBT) {
          requireNone(Map.of(subject, name));
        }
      }
    }
  }

  private boolean isOwn(String subject, String name) {
    return subject.equals(pattern.subjectOf(name));
  }
}
