package dev.cenotaph.authority.recovery;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.recovery.LastWords.Undone;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.SubjectCalls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.protocol.Generations;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Judges the reopenings that other sources add after the state's own tombstones. Equal erasures
 * hash alike, so a source that seems to continue the state may be from a history that it has lost.
 * Its reopening is then older than any erasure that the state has acknowledged since.
 */
final class LateReopenings {
  /** {@code proven}: if the state is whole, the source cannot be continuing it. */
  private record Source(String name, boolean proven) {}

  private final Image state;
  private final View own;
  private final Histories histories;
  private final Supplier<Long> confirmations;
  private final Map<String, Undone> undone = new TreeMap<>();
  private long judged;

  /** For before any fence is added to the state. */
  LateReopenings(Image state, Histories histories) {
    this.state = state;
    this.histories = histories;
    own = state.asLoaded();
    judged = own.position();
    confirmations =
        Suppliers.memoize(
            () -> Image.events(own).filter(e -> e.getType().equals("holds_confirmed")).count());
  }

  /** Judges what other copies of the log have added. */
  void fromLogs(List<? extends Chain> stores) {
    // A store that had continued the state would show a mark that the state lacks.
    boolean marked = histories.allMarked();
    Map<String, Long> shared = new TreeMap<>();
    stores.forEach(store -> shared.merge(store.name(), store.sharedWith(state), Math::max));
    for (Act act : reopenings()) {
      List<Source> sources = new ArrayList<>();
      shared.forEach(
          (name, end) -> {
            if (end >= act.position()) {
              sources.add(new Source(name, marked));
            }
          });
      judge(act, sources);
    }
  }

  /** Judges what overruled copies have added, in case {@link LastWords} sees only one erasure. */
  void fromOverruled() {
    reopenings().forEach(act -> judge(act, List.of()));
  }

  /** Judges what an external store has just added. It keeps no mark. */
  void from(Mirrored mirror) {
    boolean lacksSome = mirror.mirrored().getPosition() < state.length();
    boolean forked = lacksSome && judged == own.position();
    reopenings().forEach(act -> judge(act, List.of(new Source(mirror.name(), forked))));
  }

  /** For once every subject has reached its highest generation. */
  List<Undone> undone() {
    return undone.values().stream()
        .filter(each -> !state.view().subject(each.subject()).getErased())
        .toList();
  }

  private List<Act> reopenings() {
    List<Act> found = new ArrayList<>();
    for (; judged < state.length(); judged = Math.min(judged + Chain.PAGE, state.length())) {
      state.view().acts(judged, Chain.PAGE).stream()
          .filter(act -> !Generations.isTombstone(act.generation()))
          .filter(act -> own.subject(act.subject()).getGeneration() + 1 == act.generation())
          .forEach(found::add);
    }
    return found;
  }

  private void judge(Act reopening, List<Source> sources) {
    String subject = reopening.subject();
    Act erasure = Streams.findLast(own.history(subject).stream()).orElseThrow();
    SubjectCalls calls = SubjectCalls.of(own, subject);
    boolean dated = !reopening.by().equals(Merge.UNKNOWN);
    // A node that is ahead confirms nothing, and each recovery forgets all confirmations.
    if (!calls.repeated()
        && ((dated && reopening.atMs() > erasure.atMs())
            || sources.stream()
                .anyMatch(source -> own.hasConfirmed(source.name, erasure.position())))) {
      return;
    }
    boolean later =
        state.era() > 0
            && (erasure.position() > own.recoveredAt() || calls.endInErasureAfter(state.era()))
            && sources.stream().anyMatch(Source::proven)
            && histories.current().contains(state)
            && !putBackUnseen()
            && !histories.mayBeBehind(state);
    Intent asked = state.intents(erasure.position() - 1, 1).get(0);
    undone.put(subject, new Undone(subject, asked, later));
  }

  /** Whether an operator has ever stood in for the stores, who would have noticed old disks. */
  private boolean putBackUnseen() {
    return confirmations.get() > recoveries() - (own.controls().holds().unconfirmed() ? 1 : 0);
  }

  private int recoveries() {
    return own.controls().saved().getLastTermsCount();
  }
}
