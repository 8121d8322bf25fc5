package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Iterables;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Fences;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Brings an image's fence log up to all that the other copies hold. */
final class Merge {
  /** Stands for the requester of a fence whose record of intent was lost. */
  private static final String UNKNOWN = "(unknown: recovered)";

  private Merge() {}

  /** The longest of the copies. It refuses unless every other copy is a prefix of it. */
  static Chain longest(List<Chain> copies) {
    Chain longest = Collections.max(copies, comparingLong(Chain::length));
    List<String> problems = new ArrayList<>();
    for (Chain copy : copies) {
      long shared = copy.sharedWith(longest);
      if (shared < copy.length()) {
        problems.add(
            "the fence logs of %s (%d entries) and %s (%d) disagree from entry %d"
                .formatted(
                    copy.name(), copy.length(), longest.name(), longest.length(), shared + 1));
      }
    }
    if (!problems.isEmpty()) {
      problems.add("name each copy that is not to be followed with --overrule");
    }
    RecoveryRefusedException.throwIfAny(problems);
    return longest;
  }

  /** Appends what a copy that continues the image holds beyond it. */
  static void extend(Image image, Chain longer) {
    longer.forEachPage(image.length(), page -> append(image, page));
    if (!image.head().equals(longer.head())) {
      throw new RecoveryRefusedException(longer.name() + "'s fences do not match its own hash");
    }
  }

  /**
   * Takes over the erasures of an overruled copy. Each subject that it erased after the two logs
   * diverged, and did not reopen, is erased again here unless it already is. The copy's positions
   * are lost, but its tombstones are not.
   */
  static void eraseAgain(Image image, Chain overruled, long shared) {
    Map<String, Long> generations = new LinkedHashMap<>();
    overruled.forEachPage(
        shared, page -> page.forEach(f -> generations.put(f.getSubject(), f.getGeneration())));
    List<Fence> tombstones = new ArrayList<>();
    generations.forEach(
        (subject, there) -> {
          long here = image.view().subject(subject).getGeneration();
          if (Generations.isTombstone(there) && !Generations.isTombstone(here)) {
            tombstones.add(Fence.newBuilder().setSubject(subject).setGeneration(here + 1).build());
          }
        });
    Iterables.partition(tombstones, Chain.PAGE).forEach(page -> append(image, page));
  }

  private static void append(Image image, List<Fence> fences) {
    image.apply(
        Change.newBuilder().setBy(UNKNOWN).setRecovered(Fences.newBuilder().addAllFences(fences)));
  }
}
