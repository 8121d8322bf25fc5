package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.HoldBook;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Fences;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Requester;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;

/** Brings an image's fence log up to all that the other copies hold. */
final class Merge {
  /** Stands for the requester of a fence whose record of intent was lost. */
  static final String UNKNOWN = Act.UNKNOWN_AUTHOR;

  /** They are sorted in memory. */
  private static final long MOST_FROM_A_MIRROR = 5_000_000;

  private Merge() {}

  static Intent unknown() {
    return Intent.newBuilder().setBy(UNKNOWN).setAtMs(System.currentTimeMillis()).build();
  }

  static boolean isUnknown(Intent intent) {
    return intent.getBy().equals(UNKNOWN);
  }

  /** The longest of the copies. It refuses unless every other copy is a prefix of it. */
  static Chain longest(List<Chain> copies) {
    Chain longest = Collections.max(copies, comparingLong(Chain::length));
    List<String> problems = new ArrayList<>();
    for (Chain copy : copies) {
      long shared = copy.sharedWith(longest);
      if (shared < copy.length()) {
        problems.add(
            String.format(
                Locale.ROOT,
                "the fence logs of %s (%d entries) and %s (%d) disagree from entry %d",
                copy.name(),
                copy.length(),
                longest.name(),
                longest.length(),
                shared + 1));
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
    longer.forEachPage(image.length(), (page, after) -> append(image, page));
    if (!image.head().equals(longer.head())) {
      throw new RecoveryRefusedException(longer.name() + "'s fences do not match its own hash");
    }
  }

  /** Fills in the requesters that the image lacks, as far as another has the same fences. */
  static void takeRequesters(Image image, Image other) {
    long shared = other.equals(image) ? 0 : image.sharedWith(other);
    for (long after = 0; after < shared; after += Chain.PAGE) {
      int count = (int) Math.min(Chain.PAGE, shared - after);
      name(image, after, other.intents(after, count));
    }
  }

  /**
   * Repeats the erasures and reopenings that an overruled copy made after the two logs diverged, so
   * that no subject is at a lower generation here than there. Their positions are lost.
   *
   * @return by subject, the erasures that were left out because of a hold
   */
  static Map<String, Intent> repeat(Image image, Chain overruled, long shared, HoldMerge holds) {
    Map<String, Intent> deferred = new LinkedHashMap<>();
    overruled.forEachPage(
        shared,
        (page, after) -> {
          List<Intent> theirs = overruled.intents(after, page.size());
          Map<String, Long> generations = new HashMap<>();
          List<Fence> fences = new ArrayList<>();
          List<Intent> intents = new ArrayList<>();
          for (int i = 0; i < page.size(); i++) {
            String subject = page.get(i).getSubject();
            long here =
                generations.computeIfAbsent(subject, s -> image.view().subject(s).getGeneration());
            while (here < page.get(i).getGeneration()) {
              if (holds.protects(subject, here)) {
                deferred.putIfAbsent(subject, theirs.get(i));
                break;
              }
              generations.put(subject, ++here);
              fences.add(fence(subject, here));
              intents.add(theirs.get(i));
            }
          }
          if (!fences.isEmpty()) {
            append(image, fences);
            name(image, image.length() - fences.size(), intents);
          }
        });
    return deferred;
  }

  /**
   * A fence that only the stores had may carry out a held request, which says who asked and when.
   */
  static void nameFromRequests(Image image) {
    HoldBook book = image.view().controls().holds();
    for (long number : book.numbers().allRequests().stream().toArray()) {
      HeldRequest request = book.request(number).orElseThrow();
      if (request.getErasureId() != 0) {
        long before = request.getErasureId() - 1;
        Intent asked =
            image.intents(before, 1).get(0).toBuilder()
                .setBy(request.getBy())
                .setRequestedAtMs(request.getAtMs())
                .setTicket(request.getTicket())
                .setDueAtMs(request.getDueAtMs())
                .build();
        name(image, before, List.of(asked));
      }
    }
  }

  /** Erases a live subject. */
  static void erase(Image image, String subject, Intent asked) {
    append(image, List.of(fence(subject, image.view().subject(subject).getGeneration() + 1)));
    name(image, image.length() - 1, List.of(asked));
  }

  /**
   * Brings each subject up to its generation in an external store. Where the store kept a fence's
   * position, the fence gets that again if it is still free.
   *
   * @return by subject, the erasures that were left out because of a hold
   */
  static Map<String, Intent> reach(
      Image image, Mirrored store, BiPredicate<String, Long> held, List<String> notes) {
    long end = store.mirrored().getPosition();
    if (end == 0 || (end <= image.length() && image.headAt(end).equals(store.mirrored()))) {
      return Map.of();
    }
    Map<String, Intent> deferred = new LinkedHashMap<>();
    Deque<Fence> earlier = new ArrayDeque<>();
    List<MirrorPage.Entry> lasts = new ArrayList<>();
    for (MirrorPage.Entry entry : ahead(image, store)) {
      String subject = entry.getSubject();
      long here = image.view().subject(subject).getGeneration();
      if (LongStream.range(here, entry.getGeneration()).anyMatch(g -> held.test(subject, g))) {
        deferred.put(subject, unknown());
      } else {
        LongStream.range(here + 1, entry.getGeneration())
            .forEach(generation -> earlier.add(fence(subject, generation)));
        lasts.add(entry);
      }
    }
    List<Fence> fences = new ArrayList<>();
    for (MirrorPage.Entry last : lasts) {
      while (!earlier.isEmpty()
          && (earlier.element().getSubject().equals(last.getSubject())
              || image.length() + fences.size() + 1 < last.getPosition())) {
        fences.add(earlier.remove());
      }
      fences.add(fence(last.getSubject(), last.getGeneration()));
    }
    Lists.partition(fences, Chain.PAGE).forEach(page -> append(image, page));
    if (!fences.isEmpty()) {
      notes.add(
          String.format(
              Locale.ROOT,
              "Only %s's store had %d of the fences. They have new ids.",
              store.name(),
              fences.size()));
    }
    return deferred;
  }

  /** The subjects that are at a later generation in the store, in the order of their positions. */
  private static List<MirrorPage.Entry> ahead(Image image, Mirrored store) {
    Map<String, MirrorPage.Entry> ahead = new LinkedHashMap<>();
    long fences = 0;
    String cursor = "";
    do {
      MirrorPage page = store.listMirrored(cursor);
      for (MirrorPage.Entry entry : page.getEntriesList()) {
        if (Ids.flaw(entry.getSubject()) != null) {
          continue;
        }
        long lacking =
            entry.getGeneration() - image.view().subject(entry.getSubject()).getGeneration();
        if (lacking > 0 && ahead.put(entry.getSubject(), entry) == null) {
          fences += Math.min(lacking, MOST_FROM_A_MIRROR + 1);
        }
      }
      if (fences > MOST_FROM_A_MIRROR) {
        throw new RecoveryRefusedException(
            String.format(
                Locale.ROOT,
                "%s's store has over %d fences that no other source has; use a newer backup, or give them up with --overrule %1$s",
                store.name(),
                MOST_FROM_A_MIRROR));
      }
      cursor = page.getNext();
    } while (!cursor.isEmpty());
    return ahead.values().stream().sorted(comparingLong(MirrorPage.Entry::getPosition)).toList();
  }

  private static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }

  /** Gives the entries that follow a position these intents, where their own are unknown. */
  private static void name(Image image, long after, List<Intent> intents) {
    List<Intent> own = image.intents(after, intents.size());
    Salvage.Builder found = Salvage.newBuilder();
    Requester.Builder run = null;
    for (int i = 0; i < intents.size(); i++) {
      if (isUnknown(own.get(i)) && !isUnknown(intents.get(i))) {
        if (run == null || !intents.get(i).equals(intents.get(i - 1))) {
          // The other history may have numbered its requests differently.
          run = found.addRequestersBuilder().setFirst(after + i + 1);
          run.setIntent(intents.get(i).toBuilder().clearRequest());
        }
        run.setLast(after + i + 1);
      } else {
        run = null;
      }
    }
    if (found.getRequestersCount() > 0) {
      image.salvage(found);
    }
  }

  private static void append(Image image, List<Fence> fences) {
    image.apply(
        Change.newBuilder().setBy(UNKNOWN).setRecovered(Fences.newBuilder().addAllFences(fences)));
  }
}
