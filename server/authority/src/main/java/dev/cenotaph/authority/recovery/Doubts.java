package dev.cenotaph.authority.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.protocol.Generations;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The erasures of which the sources do not show whether they stand. To apply one may destroy rows
 * that were meant to stay, and to leave it out may serve an erased subject. So the recovery is
 * refused, and nothing is served, until the operator has ruled on each.
 */
final class Doubts {
  private final Ruling ruling;
  private final List<String> notes;
  private final Map<String, String> reasons = new TreeMap<>();
  private final Map<String, Intent> spared = new LinkedHashMap<>();

  /** By subject: the generation that a spared erasure in a disk's tail would have ended. */
  private final Map<String, Long> sparedFrom = new HashMap<>();

  /** One in a disk's tail. If it never committed, the subject's last erasure still stands. */
  private record Reopening(Act act, String why) {}

  private final List<Reopening> reopenings = new ArrayList<>();

  Doubts(Ruling ruling, List<String> notes) {
    this.ruling = ruling;
    this.notes = notes;
  }

  /**
   * Doubts a disk's erasures and reopenings beyond a position. Gives the position of the first
   * spared erasure, or else one that no log reaches.
   */
  long tail(Image disk, long committed) {
    long first = Long.MAX_VALUE;
    for (Act act : disk.view().acts(committed, disk.length() - committed)) {
      String why =
          "%s has %s's %s of %s from %s, which Raft may have discarded"
              .formatted(
                  disk.name(),
                  act.by(),
                  Generations.isTombstone(act.generation()) ? "erasure" : "reopening",
                  act.subject(),
                  Instant.ofEpochMilli(act.atMs()));
      if (!disk.view().controls().holds().holdsOf(act.subject()).isEmpty()) {
        why += " (they have been under a legal hold)";
      }
      if (!Generations.isTombstone(act.generation())) {
        reopenings.add(new Reopening(act, why));
      } else if (spares(act.subject(), disk.intents(act.position() - 1, 1).get(0), why)) {
        sparedFrom.merge(act.subject(), act.generation() - 1, Math::min);
        first = Math.min(first, act.position());
      }
    }
    return first;
  }

  /**
   * By subject, the erasures to repeat because only a disk's tail has undone them, and the operator
   * has not spared the subject.
   */
  Map<String, Intent> reopenedInDoubt(Image state) {
    Map<String, Intent> again = new LinkedHashMap<>();
    for (Reopening each : reopenings) {
      String subject = each.act.subject();
      List<Act> history = state.view().history(subject);
      Act last = Iterables.getLast(history, null);
      if (last != null
          && last.generation() == each.act.generation()
          && last.atMs() == each.act.atMs()) {
        Intent erasure = state.intents(history.get(history.size() - 2).position() - 1, 1).get(0);
        if (!spares(subject, erasure, each.why)) {
          again.put(subject, erasure);
        }
      }
    }
    return again;
  }

  /** Doubts an erasure that another history's reopening may have followed. */
  boolean spares(LastWords.Undone undone) {
    String why = "one history erased %s and another reopened them, in an unknown order";
    return spares(undone.subject(), undone.erasure(), why.formatted(undone.subject()));
  }

  /** Doubts an erasure, and tells whether the operator has spared its subject. */
  boolean spares(String subject, Intent asked, String why) {
    reasons.put(subject, why);
    boolean spare = ruling.spared().contains(subject);
    if (spare) {
      spared.put(subject, asked);
    }
    return spare;
  }

  /** Whether no copy's erasure of this generation may be repeated. */
  boolean protects(String subject, long generation) {
    return generation >= sparedFrom.getOrDefault(subject, Long.MAX_VALUE);
  }

  /**
   * Refuses unless the ruling covers every doubt, and gives the spared erasures by subject.
   *
   * @param held the subjects whose erasure a hold keeps out of the log
   */
  Map<String, Intent> settle(Set<String> held) {
    List<String> problems = new ArrayList<>();
    for (String subject : Sets.difference(ruling.spared(), reasons.keySet())) {
      problems.add(subject + " is named with --spare, but no erasure of theirs is in doubt");
    }
    Set<String> others = Sets.difference(reasons.keySet(), ruling.spared());
    if (!others.isEmpty() && !ruling.eraseOthers()) {
      others.forEach(subject -> problems.add(reasons.get(subject)));
      problems.add(
          "check your own records, name each subject whose rows must stay with --spare, and erase the others with --erase-doubtful");
    }
    RecoveryRefusedException.throwIfAny(problems);
    reasons.forEach(
        (subject, why) -> {
          String fate = held.contains(subject) ? "To be erased when their holds end," : "Erased";
          notes.add(
              "%s on the operator's word: %s."
                  .formatted(spared.containsKey(subject) ? "Spared" : fate, why));
        });
    return spared;
  }
}
