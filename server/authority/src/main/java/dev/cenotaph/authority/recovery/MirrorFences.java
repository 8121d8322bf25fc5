package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparingLong;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.LongStream;

/** The fences that an external store has beyond a log. The store keeps only each subject's last. */
record MirrorFences(Mirrored store, View log) {
  /** They are sorted in memory. */
  private static final long MOST = 5_000_000;

  /**
   * Puts each subject's last fence where the store has it, as far as the earlier ones can fill the
   * gaps.
   *
   * @param after the position that the first will follow
   */
  List<Fence> inOrder(long after) {
    long end = store.mirrored().getPosition();
    if (end == 0 || (end <= log.position() && log.headAt(end).equals(store.mirrored()))) {
      return List.of();
    }
    List<MirrorPage.Entry> lasts = ahead();
    Deque<Fence> earlier = new ArrayDeque<>();
    for (MirrorPage.Entry last : lasts) {
      LongStream.range(generation(last) + 1, last.getGeneration())
          .forEach(generation -> earlier.add(fence(last.getSubject(), generation)));
    }
    List<Fence> fences = new ArrayList<>();
    for (MirrorPage.Entry last : lasts) {
      while (!earlier.isEmpty()
          && (earlier.element().getSubject().equals(last.getSubject())
              || after + fences.size() + 1 < last.getPosition())) {
        fences.add(earlier.remove());
      }
      fences.add(fence(last.getSubject(), last.getGeneration()));
    }
    return fences;
  }

  /** The subjects that are at a later generation in the store, in the order of their positions. */
  private List<MirrorPage.Entry> ahead() {
    Map<String, MirrorPage.Entry> ahead = new LinkedHashMap<>();
    long fences = 0;
    String cursor = "";
    do {
      MirrorPage page = store.listMirrored(cursor);
      for (MirrorPage.Entry entry : page.getEntriesList()) {
        long lacking =
            Ids.flaw(entry.getSubject()) == null ? entry.getGeneration() - generation(entry) : 0;
        if (lacking > 0 && ahead.put(entry.getSubject(), entry) == null) {
          fences += Math.min(lacking, MOST + 1);
        }
      }
      if (fences > MOST) {
        throw new RecoveryRefusedException(
            String.format(
                Locale.ROOT,
                "%s's store has over %d fences that no other source has; use a newer backup, or give them up with --overrule %1$s",
                store.name(),
                MOST));
      }
      cursor = page.getNext();
    } while (!cursor.isEmpty());
    return ahead.values().stream().sorted(comparingLong(MirrorPage.Entry::getPosition)).toList();
  }

  private long generation(MirrorPage.Entry entry) {
    return log.subject(entry.getSubject()).getGeneration();
  }

  private static Fence fence(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }
}
