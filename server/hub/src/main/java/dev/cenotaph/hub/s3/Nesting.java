package dev.cenotaph.hub.s3;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What one walk through a prefix has seen of folders that hold folders. */
final class Nesting {
  private static final int MOST_FOLDERS = 40;

  private final String prefix;
  private final Set<String> folders = new HashSet<>();
  private final Set<String> parents = new HashSet<>();

  Nesting(String prefix) {
    this.prefix = prefix;
  }

  void add(String key) {
    String above = "";
    int slash = key.indexOf('/', prefix.length());
    for (; slash >= 0 && !isTooMuch(); slash = key.indexOf('/', slash + 1)) {
      if (!above.isEmpty()) {
        parents.add(above);
      }
      above = key.substring(0, slash + 1);
      if (folders.size() <= MOST_FOLDERS) {
        folders.add(above);
      }
    }
  }

  /** Whether there are too many places to search for each subject's folder. */
  boolean isTooMuch() {
    return folders.size() > MOST_FOLDERS && !parents.isEmpty();
  }

  List<String> parents() {
    return List.copyOf(parents);
  }
}
