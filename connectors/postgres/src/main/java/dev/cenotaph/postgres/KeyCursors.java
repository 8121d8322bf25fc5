package dev.cenotaph.postgres;

import dev.cenotaph.participant.Target;
import java.util.HashMap;
import java.util.Map;

/**
 * How far each subject's sweep has come through its join keys. Starting each batch at the first key
 * would take quadratic time. Only subjects whose last batch was full are here.
 */
final class KeyCursors {
  /** In hexadecimal, above every hash. */
  static final String END = "ff".repeat(33);

  /** Below every hash. It marks a step that has no keys, and whose last batch was full. */
  static final String BEGUN = "00";

  private final Map<Target, Map<String, String>> byTarget = new HashMap<>();

  /** Moves these targets' cursors to a new set, so that a batch which fails starts them afresh. */
  KeyCursors take(Iterable<Target> targets) {
    KeyCursors taken = new KeyCursors();
    for (Target target : targets) {
      Map<String, String> cursors = byTarget.remove(target);
      if (cursors != null) {
        taken.byTarget.put(target, cursors);
      }
    }
    return taken;
  }

  void keep(Target target, KeyCursors from) {
    byTarget.put(target, from.byTarget.getOrDefault(target, new HashMap<>()));
  }

  void clear() {
    byTarget.clear();
  }

  boolean has(Target target) {
    return byTarget.containsKey(target);
  }

  /** The hash at which a step of the sweep goes on. */
  String at(Target target, String step) {
    return byTarget.getOrDefault(target, Map.of()).getOrDefault(step, "");
  }

  void move(Target target, String step, String hash) {
    byTarget.computeIfAbsent(target, first -> new HashMap<>()).put(step, hash);
  }
}
