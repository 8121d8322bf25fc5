package dev.cenotaph.simulation.retention;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.StoreFault;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.Weather;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** One seed's erasures, reopenings, crashes, restores and faults in a {@link Bank}. */
final class RetentionRun {
  private static final List<String> SUBJECTS = List.of("ann", "bob", "cat", "dan", "eve");
  private static final Duration FAULTS_FOR = Duration.ofSeconds(40);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private record Standing(List<Erasure> erasures, Set<Long> retained, NodeCustody custody) {}

  final World world;
  private final Bank bank;
  private final Books books;
  private final List<Books.Data> backups = new ArrayList<>();

  /** The generation of each subject that is live, and that nobody has asked to erase. */
  private final Map<String, Long> live = new HashMap<>();

  private final Set<Books.Entry> mustStay = new HashSet<>();
  private final List<Books.Entry> written = new ArrayList<>();

  /** When each row came in behind the fence. The node learns of that from the repair. */
  private final Map<Books.Entry, Long> smuggledAtMs = new HashMap<>();

  private long restoredAt = -1;

  /** {@code tracer} gets a line for each thing of note, unless it is null. */
  RetentionRun(long seed, Consumer<String> tracer) {
    world = new World(seed, tracer);
    bank = new Bank(world);
    books = bank.books;
    SUBJECTS.forEach(subject -> live.put(subject, 1L));
    world.always(this::checkNothingGoesEarly);
  }

  void run() {
    world.setWeather(Weather.draw(world));
    while (world.now() < FAULTS_FOR.toNanos()) {
      act();
      world.note("books", books.data);
      look();
      world.pass(world.between(5, 1500));
    }
    world.setWeather(Weather.CALM);
    books.blocked.clear();
    mend();
    long deadline = world.now() + PATIENCE.toNanos();
    for (Optional<String> amiss = unfinished(); amiss.isPresent(); amiss = unfinished()) {
      world.require(world.now() < deadline, Promise.CONVERGES, "%s", amiss.get());
      world.pass(Duration.ofSeconds(1));
    }
    world.require(
        !smuggledAtMs.isEmpty() || bank.read(View::lapseCount) == 0,
        Promise.NO_FALSE_ALARM,
        "An erasure lapsed, though no row came in behind the fence");
    world.throwIfBroken();
  }

  private void act() {
    String subject = world.pick(SUBJECTS);
    switch (world.random().nextInt(24)) {
      case 0, 1, 2, 3, 4, 5, 6 -> write(subject);
      case 7, 8, 9 -> erase(subject);
      case 10, 11, 12 -> reopen(subject);
      case 13, 14 -> backups.add(books.data.copy());
      case 15 -> bank.crash(world.between(10, 2000));
      case 16 -> world.pick(bank.authorities.hosts()).crash(world.between(10, 1000));
      case 17 -> restore();
      case 18 -> books.blocked.add(subject);
      case 19 -> fault();
      case 20 -> books.blocked.clear();
      default -> mend();
    }
  }

  private void write(String subject) {
    if (live.containsKey(subject)) {
      long until = world.chance(0.6) ? books.nowMs() + world.between(500, 25_000).toMillis() : 0;
      Books.Entry row = books.add(subject, live.get(subject), until);
      written.add(row);
      mustStay.add(row);
    }
  }

  private void erase(String subject) {
    Long generation = live.remove(subject);
    if (generation != null) {
      bank.ask(
          authority -> authority.erase(List.of(Bank.change(subject, generation)), "operator"),
          results -> {});
    }
  }

  /** An answer that is lost leaves the subject unused. */
  private void reopen(String subject) {
    if (!live.containsKey(subject)) {
      long next =
          2
              + written.stream()
                  .filter(row -> row.subject().equals(subject))
                  .mapToLong(Books.Entry::generation)
                  .max()
                  .orElse(1);
      bank.ask(
          authority -> authority.reopen(Bank.change(subject, next - 1), "operator"),
          state ->
              bank.behindTheFence(
                  () -> {
                    if (written.stream()
                        .noneMatch(
                            row -> row.subject().equals(subject) && row.generation() >= next)) {
                      world.count("state: reopened");
                      live.put(subject, next);
                      write(subject);
                    }
                  }));
    }
  }

  private void restore() {
    if (!backups.isEmpty()) {
      bank.restore(world.pick(backups));
      world.note("fault: restore", books.data);
      restoredAt = world.now();
      mustStay.retainAll(books.data.rows.values());
    }
  }

  private void fault() {
    if (written.isEmpty() || world.chance(0.5)) {
      bank.addFault(StoreFault.Kind.UNCLASSIFIED_TABLE, false);
      return;
    }
    bank.addFault(StoreFault.Kind.BROKEN_FENCE, true);
    Books.Entry old = world.pick(written);
    smuggledAtMs.put(books.add(old.subject(), old.generation(), old.keptUntilMs()), books.nowMs());
  }

  private void mend() {
    if (books.data.faults.stream().anyMatch(StoreFault::getMayHoldErasedRows)) {
      books.data.repairedAtMs = books.nowMs();
      books.data.rows.values().stream()
          .filter(smuggledAtMs::containsKey)
          .forEach(row -> smuggledAtMs.put(row, books.nowMs()));
    }
    books.data.faults.clear();
  }

  private void checkNothingGoesEarly() {
    mustStay.removeIf(
        row ->
            row.keptUntilMs() <= books.nowMs()
                && live.getOrDefault(row.subject(), 0L) != row.generation());
    for (Books.Entry row : mustStay) {
      world.require(
          books.data.rows.containsEntry(row.subject(), row),
          Promise.NO_WRITE_IS_LOST,
          "%s has gone",
          row);
    }
  }

  /** A restore is noticed at the next start, so only a store that has served since is judged. */
  private void look() {
    long askedAt = world.now();
    long askedAtMs = books.nowMs();
    if (bank.serving()) {
      bank.ask(
          authority -> authority.controls().read(RetentionRun::standing),
          standing -> {
            if (restoredAt < askedAt) {
              standing.erasures.forEach(erasure -> judge(erasure, standing, askedAtMs));
            }
          });
    }
  }

  private void judge(Erasure erasure, Standing standing, long askedAtMs) {
    boolean retained = standing.retained.contains(erasure.getId());
    world.note("erasure", erasure.getId(), erasure.getPendingStoresList(), retained);
    if (Positions.from(standing.custody.getWithdrawn()).contains(erasure.getId())) {
      world.count("state: withdrawn");
    }
    if (erasure.getPendingStoresCount() > 0) {
      return;
    }
    world.count(retained ? "state: retained" : "state: complete");
    for (Books.Entry row : books.rows(erasure.getSubject(), erasure.getGeneration())) {
      long smuggled = smuggledAtMs.getOrDefault(row, 0L);
      boolean unknown =
          smuggled >= askedAtMs
              || smuggled > standing.custody.getRepairedAtMs()
              || (smuggled > 0 && !books.data.faults.isEmpty());
      world.require(
          unknown || (retained && row.keptUntilMs() > 0),
          Promise.COMPLETE_MEANS_ZERO,
          "Erasure %d waits for no store, which holds %s",
          erasure.getId(),
          row);
    }
  }

  private Optional<String> unfinished() {
    Standing standing = bank.read(RetentionRun::standing);
    for (Erasure erasure : standing.erasures) {
      if (erasure.getPendingStoresCount() > 0
          || standing.retained.contains(erasure.getId())
          || erasure.getStoresOrThrow(Bank.STORE).getPurgedAtMs() == 0
          || !books.rows(erasure.getSubject(), erasure.getGeneration()).isEmpty()) {
        return Optional.of(erasure + " leaves " + books.data.rows);
      }
    }
    boolean atRest =
        bank.serving()
            && books.data.reminders.isEmpty()
            && bank.read(
                    view ->
                        view.controls().saved().getAlertsCount() + view.catalog().retainedCount())
                == 0;
    return atRest ? Optional.empty() : Optional.of("The store is not at rest: " + bank.status());
  }

  private static Standing standing(View view) {
    List<Erasure> erasures = new ArrayList<>();
    Set<Long> retained = new HashSet<>();
    for (long id = 1; id <= view.position(); id++) {
      view.erasure(id).ifPresent(erasures::add);
      if (view.catalog().isRetained(id)) {
        retained.add(id);
      }
    }
    return new Standing(erasures, retained, view.stores().get(0).nodes().get(0).custody());
  }
}
