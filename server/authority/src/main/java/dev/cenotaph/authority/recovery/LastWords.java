package dev.cenotaph.authority.recovery;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.protocol.Generations;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the subjects whom one history left erased while another erased and reopened them. The
 * reopened generation is the higher, but the erasure must stand if it was asked for later.
 */
final class LastWords {
  /**
   * An erasure that the merged log would undo.
   *
   * @param later false if nothing shows whether it came after the reopening
   */
  record Undone(String subject, Intent erasure, boolean later) {}

  private record Word(long generation, Intent intent) {}

  private final Image state;
  private final List<Image> current;

  /** By subject: the last fence of each history, if the others do not share it. */
  private final ListMultimap<String, Word> words = ArrayListMultimap.create();

  private final Set<String> judged = new HashSet<>();

  /**
   * Reads the state, which has the followed log and nothing from the others yet.
   *
   * @param current the disks of the authority that ran last
   */
  LastWords(Image state, List<Chain> overruled, List<Image> current) {
    this.state = state;
    this.current = current;
    List<Chain> tips = new ArrayList<>();
    for (Chain copy : overruled) {
      if (tips.stream().noneMatch(tip -> tip.sharedWith(copy) == copy.length())) {
        tips.removeIf(tip -> tip.sharedWith(copy) == tip.length());
        tips.add(copy);
      }
    }
    tips.forEach(this::read);
  }

  private void read(Chain copy) {
    long shared = state.sharedWith(copy);
    Map<String, Word> last = new LinkedHashMap<>();
    copy.forEachPage(
        shared,
        (page, after) -> {
          List<Intent> intents = copy.intents(after, page.size());
          for (int i = 0; i < page.size(); i++) {
            last.put(
                page.get(i).getSubject(), new Word(page.get(i).getGeneration(), intents.get(i)));
          }
        });
    last.forEach(
        (subject, word) -> {
          words.put(subject, word);
          Act own = Iterables.getLast(state.view().history(subject), null);
          if (own != null && (own.position() > shared || madeApart(own, copy))) {
            judged.add(subject);
            Intent intent = state.intents(own.position() - 1, 1).get(0);
            words.put(subject, new Word(own.generation(), intent));
          }
        });
  }

  /** Two histories that made the same fence in the same place hash alike. */
  private static boolean madeApart(Act own, Chain copy) {
    Intent theirs = copy.intents(own.position() - 1, 1).get(0);
    return !own.by().equals(Merge.UNKNOWN)
        && !Merge.isUnknown(theirs)
        && own.atMs() != theirs.getAtMs();
  }

  /** For once every subject has reached its highest generation. */
  List<Undone> undone() {
    List<Undone> undone = new ArrayList<>();
    for (String subject : words.keySet().stream().sorted().toList()) {
      long now = state.view().subject(subject).getGeneration();
      List<Word> reopenings =
          words.get(subject).stream().filter(word -> word.generation == now).toList();
      if (Generations.isTombstone(now) || reopenings.isEmpty()) {
        continue;
      }
      words.get(subject).stream()
          .filter(word -> Generations.isTombstone(word.generation) && word.generation < now)
          .filter(erasure -> reopenings.stream().noneMatch(r -> follows(subject, r, erasure)))
          .map(
              erasure ->
                  new Undone(
                      subject,
                      erasure.intent,
                      reopenings.stream().allMatch(r -> follows(subject, erasure, r))))
          .max(Comparator.comparing(Undone::later))
          .ifPresent(undone::add);
    }
    return undone;
  }

  /** Whether the state's own last fence for a subject is among those that were compared. */
  boolean judges(String subject) {
    return judged.contains(subject);
  }

  /** Stores keep no times. What only they hold is older than the last authority's own commands. */
  private boolean follows(String subject, Word word, Word other) {
    if (Merge.isUnknown(word.intent)) {
      return false;
    }
    if (!Merge.isUnknown(other.intent)) {
      return word.intent.getAtMs() > other.intent.getAtMs();
    }
    return current.stream()
        .flatMap(disk -> disk.asLoaded().history(subject).stream())
        .anyMatch(act -> act.atMs() == word.intent.getAtMs());
  }
}
