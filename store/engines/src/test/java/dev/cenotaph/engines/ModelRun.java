package dev.cenotaph.engines;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.protocol.Generations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Plays a store's part at random, crashes included, and compares the engine with a list. */
final class ModelRun {
  private static final List<String> SUBJECTS = List.of("a", "ab", "../x", "a/b%", "z".repeat(128));
  private static final List<String> KEYS =
      List.of("k", "K", "k1", "k10", "..", "k/%", "k.1.1", "!", "~".repeat(128));

  private final JournaledStore store;
  private final boolean appends;
  private final Random random;
  private final List<Change> log = new ArrayList<>();
  private final Map<String, Long> generations = new HashMap<>();
  private final ReadFilter filter = subject -> Generations.deadThrough(generation(subject));

  /** The subject of each erasure; the first has position 1. */
  private final List<String> erasures = new ArrayList<>();

  /** The rows that readers should see, oldest first. */
  private final List<Change.Put> expected = new ArrayList<>();

  private long offset;

  ModelRun(JournaledStore store, boolean appends, long seed) {
    this.store = store;
    this.appends = appends;
    random = new Random(seed);
  }

  void step() throws IOException {
    switch (random.nextInt(22)) {
      case 0, 1 -> erase(pick(SUBJECTS));
      case 2, 3, 4 -> reopen(pick(SUBJECTS));
      case 5 -> store.engine().sweep(targets(pick(SUBJECTS)), 2);
      case 6 -> store.engine().checkpoint(new LogMarker(1, laggingOffset()));
      // A checkpoint that a crash will cut short, or a flush of the engine's own.
      case 7, 8 -> rows().flush();
      case 9 -> store.backUp(laggingOffset());
      case 10, 11 -> {
        store.crash();
        replay();
      }
      case 12 -> restore();
      case 13, 14 -> purge();
      default -> write();
    }
    check(pick(SUBJECTS));
  }

  void checkEverything() throws IOException {
    for (String subject : SUBJECTS) {
      finishErasures(subject);
      check(subject);
    }
    assertThat(Rows.readAll(7, cursor -> rows().scan(cursor, 7, Rows.SHOW_ALL)))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private void write() throws IOException {
    List<Change> batch = new ArrayList<>();
    for (int i = random.nextInt(20); i >= 0; i--) {
      String subject = pick(SUBJECTS);
      String key = pick(KEYS);
      if (Generations.isTombstone(generation(subject))) {
        continue;
      }
      offset += 1 + random.nextInt(2);
      boolean deletes = random.nextInt(8) == 0;
      if (deletes || !appends) {
        expected.removeIf(row -> row.subject().equals(subject) && row.key().equals(key));
      }
      if (deletes) {
        batch.add(new Change.Delete(offset, subject, generation(subject), key));
      } else {
        String text = ("word n" + offset + " ").repeat(random.nextInt(4) * random.nextInt(30));
        expected.add(Rows.put(offset, subject, generation(subject), key, text));
        batch.add(expected.get(expected.size() - 1));
      }
    }
    log.addAll(batch);
    rows().apply(batch);
  }

  private void erase(String subject) {
    if (!Generations.isTombstone(generation(subject))) {
      generations.put(subject, generation(subject) + 1);
      erasures.add(subject);
      expected.removeIf(row -> row.subject().equals(subject));
    }
  }

  private void reopen(String subject) throws IOException {
    finishErasures(subject);
    if (Generations.isTombstone(generation(subject))) {
      generations.put(subject, generation(subject) + 1);
    }
  }

  private void finishErasures(String subject) throws IOException {
    Positions pending = pending(subject);
    if (!pending.isEmpty()) {
      long removed;
      do {
        removed = store.engine().sweep(targets(subject), 5)[0];
      } while (removed >= 5);
      store.engine().commit(store.engine().progress().plus(pending));
    }
  }

  private Positions pending(String subject) {
    Positions all = Positions.NONE;
    for (int i = 0; i < erasures.size(); i++) {
      all = erasures.get(i).equals(subject) ? all.plus(Positions.of(i + 1L)) : all;
    }
    return all.minus(store.engine().progress());
  }

  private void purge() throws IOException {
    store.engine().checkpoint(new LogMarker(1, laggingOffset()));
    store.engine().purge(store.engine().progress(), Rows.tombstones(generations), Throttle.NONE);
  }

  private void restore() throws IOException {
    if (store.hasBackup()) {
      store.restore();
      replay();
    }
  }

  private void replay() throws IOException {
    long marker = store.engine().marker().offset();
    rows().apply(log.stream().filter(c -> c.offset() > marker && shows((Claim) c)).toList());
  }

  /** Writes go on while a checkpoint or backup is taken, so it holds more than its marker says. */
  private long laggingOffset() {
    return Math.max(store.engine().marker().offset(), offset - random.nextInt(30));
  }

  private void check(String subject) throws IOException {
    List<Change.Put> own = expected.stream().filter(row -> row.subject().equals(subject)).toList();
    int limit = 1 + random.nextInt(12);
    assertThat(Rows.readAll(limit, cursor -> rows().list(subject, cursor, limit, filter)))
        .containsExactlyInAnyOrderElementsOf(own);
    assertThat(Rows.readAll(limit, cursor -> rows().scan(cursor, limit, filter)))
        .containsExactlyInAnyOrderElementsOf(expected);

    String key = pick(KEYS);
    Optional<StoredRow> found = rows().get(subject, key, filter);
    assertThat(found.isPresent() ? Optional.of(Rows.asPut(found.get())) : Optional.empty())
        .isEqualTo(own.stream().filter(row -> row.key().equals(key)).reduce((a, b) -> b));

    if (pending(subject).isEmpty()) {
      assertThat(store.verifier().count(Rows.everyRowOf(subject))).containsExactly(own.size());
      assertThat(store.verifier().count(targets(subject))).containsExactly(0);
    }
    if (rows() instanceof TextSearch text) {
      assertThat(text.search("word", "", 1000, filter).rows())
          .map(Rows::asPut)
          .containsExactlyInAnyOrderElementsOf(
              expected.stream().filter(row -> row.value().size() > 0).toList());
    }
  }

  private boolean shows(Claim claim) {
    return filter.shows(claim.subject(), claim.generation());
  }

  private List<Target> targets(String subject) {
    return List.of(new Target(subject, filter.deadThrough(subject)));
  }

  private long generation(String subject) {
    return generations.getOrDefault(subject, Generations.FIRST);
  }

  private RowEngine rows() {
    return store.engine().rows();
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
