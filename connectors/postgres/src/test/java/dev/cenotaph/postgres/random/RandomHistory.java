package dev.cenotaph.postgres.random;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Target;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.random.RandomWrites.Write;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.function.Executable;

/** The steps of a generated history, each done to both the database and the model. */
@SuppressWarnings("NullAway.Init") // Set as a run begins.
abstract class RandomHistory extends AttachedBank {
  private static final int MOST_BATCHES = 1000;

  /** PostgreSQL's own refusals, by a foreign key or a unique one. RESTRICT has its own from 18. */
  private static final Set<String> CONSTRAINTS = Set.of("23503", "23505", "23001");

  /** Each erasure's position in the fence log. */
  private final BiMap<Fence, Long> tombstones = HashBiMap.create();

  final List<String> log = new ArrayList<>();
  final List<Owner> erased = new ArrayList<>();
  final Multiset<String> outcomes = HashMultiset.create();
  Random random;
  RandomSchema schema;
  SchemaSql schemaSql;
  RandomWrites writes;
  OwnershipModel model;
  Connection admin;
  boolean swept = true;

  static LongStream seeds(int usually) {
    long first = Long.getLong("postgres.firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("postgres.seeds", usually));
  }

  /** Attaches the seed's schema, and runs the history. A failure shows every step so far. */
  final void run(long seed, Executable history) throws SQLException {
    // Random's own first draws are alike for neighbouring seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
    schema = new RandomSchema(random);
    schemaSql = new SchemaSql(schema);
    writes = new RandomWrites(random, schema);
    model = new OwnershipModel(schema);
    String tables = schemaSql.tables(schema.firstRows);
    try {
      // Compiling takes far longer than reading so few rows.
      server.sql("ALTER DATABASE bank SET jit = off");
      add(tables, schemaSql.entries());
      if (random.nextBoolean()) {
        server.sql("ANALYZE");
      }
      reconnect();
      checkEverything();
      history.execute();
    } catch (Throwable e) {
      throw new AssertionError(
          "Seed %s: %s%n%s%n%s;%n%s%n%s"
              .formatted(seed, e, schemaSql.entries(), tables, String.join("\n", log), bothSides()),
          e);
    }
  }

  final void reconnect() throws SQLException {
    app = connect("app");
    admin = connect("postgres");
  }

  final Comparison comparison() {
    return new Comparison(model, app, admin, store);
  }

  final void write() throws Exception {
    renew();
    Write write = writes.next(model);
    OwnershipModel outcome = write.outcome();
    String statements = "BEGIN; " + String.join("; ", write.statements()) + "; COMMIT;";
    log.add(statements);
    try {
      sql(app, statements);
    } catch (SQLException e) {
      sql(app, "ROLLBACK");
      log.add("-- " + e.getSQLState());
      assertThat(e.getSQLState())
          .as("%s", e)
          .isIn(Sets.union(CONSTRAINTS, Sets.union(outcome.objections, outcome.doubts)));
      outcomes.add(e.getSQLState());
      return;
    }
    assertThat(outcome.objections).as("reasons to refuse the last write").isEmpty();
    outcomes.add(write.kind());
    OwnershipModel before = model;
    model = outcome;
    String written = model.rows.toString();
    new ErasureModel(model).conceal();
    if (!written.equals(model.rows.toString())) {
      awaitReview();
    }
    comparison().checkVisibility();
    comparison().checkValues();
    for (int subject : liveSubjects()) {
      if (!rowsOf(before, subject).equals(rowsOf(model, subject))) {
        comparison().checkExport(subject);
      }
    }
  }

  /**
   * A hidden row has gained a live owner, or is kept no longer. The agent finds that in its time.
   */
  private void awaitReview() {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              conceal();
              comparison().checkVisibility();
              comparison().checkValues();
            });
  }

  /** Erases a live subject as far as the acknowledgement. */
  final void erase() throws Exception {
    List<Integer> live = liveSubjects();
    if (live.size() > 1) {
      erase(any(live));
    }
  }

  final void erase(int subject) throws Exception {
    if (swept && erased.stream().noneMatch(owner -> owner.subject() == subject)) {
      comparison().checkPreview(subject);
    }
    erased.add(new Owner(subject, model.generation(subject)));
    swept = false;
    advance(subject);
  }

  final void reopen() throws Exception {
    List<Integer> closed =
        erased.stream().map(Owner::subject).filter(each -> !model.isLive(each)).toList();
    if (!closed.isEmpty()) {
      advance(any(closed));
    }
  }

  /** Moves a subject to its next generation. */
  void advance(int subject) throws Exception {
    long generation = model.generation(subject) + 1;
    log.add("-- fence " + schema.subject(subject) + " at " + generation);
    install(subject, generation);
    conceal();
    checkEverything();
  }

  final void install(int subject, long generation) throws IOException {
    String id = schema.subject(subject);
    fence(id, generation);
    model.generations.put(subject, generation);
    if (Generations.isTombstone(generation)) {
      tombstones.put(
          Fence.newBuilder().setSubject(id).setGeneration(generation).build(), logPosition());
    }
  }

  /** The authority's answer about every erasure so far, which a node gets before it sweeps. */
  final void answerThatNothingIsHeld() throws IOException {
    log.add("-- no holds");
    renew();
    store.engine().heedHolds(tombstones.inverse(), Positions.NONE, 0);
  }

  final void conceal() throws IOException {
    renew();
    store.engine().conceal(Duration.ofMinutes(1));
    new ErasureModel(model).conceal();
  }

  /** Sweeps every erasure so far, in batches of a random size, until none makes progress. */
  void sweep() throws Exception {
    int limit = any(List.of(1, 3, 1000));
    boolean together = random.nextBoolean();
    log.add("-- sweep " + erased + " by " + limit + (together ? " together" : ""));
    List<Row> blocked = new ErasureModel(model).sweep();
    List<Target> targets = erased.stream().map(owner -> Comparison.target(model, owner)).toList();
    List<IOException> errors = new ArrayList<>();
    long[] changed = {1};
    for (int batch = 0; changed[0] > 0; batch++) {
      assertThat(batch).as("batches").isLessThan(MOST_BATCHES);
      renew();
      changed[0] = 0;
      errors.clear();
      if (together && blocked.isEmpty() && !targets.isEmpty()) {
        changed[0] = Arrays.stream(store.engine().sweep(targets, limit)).sum();
        continue;
      }
      for (Target target : targets) {
        IOException error =
            catchIOException(() -> changed[0] += store.engine().sweep(List.of(target), limit)[0]);
        if (error != null) {
          errors.add(error);
        }
      }
    }
    if (blocked.isEmpty()) {
      assertThat(errors).as("errors of the last sweep").isEmpty();
    } else {
      assertThat(errors)
          .as("errors of a sweep that cannot delete %s", blocked)
          .isNotEmpty()
          .allMatch(error -> error.toString().contains("_fkey"));
    }
    swept = true;
    checkEverything();
    for (Owner owner : erased) {
      comparison().checkWhatIsLeft(owner);
    }
  }

  /** Attaches again, which changes nobody's rows. */
  final void changeRules() throws Exception {
    log.add("-- attach " + schemaSql.entries());
    add("", schemaSql.entries());
    conceal();
    checkEverything();
  }

  final void checkEverything() throws Exception {
    comparison().checkVisibility();
    comparison().checkValues();
    for (int subject : liveSubjects()) {
      comparison().checkExport(subject);
    }
  }

  final void renew() throws IOException {
    store.engine().grant(() -> Duration.ofMinutes(1));
  }

  final List<Integer> liveSubjects() {
    return IntStream.rangeClosed(1, writes.subjects()).filter(model::isLive).boxed().toList();
  }

  final <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String bothSides() throws SQLException {
    List<String> lines = new ArrayList<>();
    for (Shape table : schema.tables) {
      model.rows(row -> row.table == table).forEach(row -> lines.add("Model: " + row));
      lines.addAll(
          server.sql(
              "SELECT 'Stored: %1$s ' || jsonb_strip_nulls(to_jsonb(t))::text FROM %1$s t"
                  .formatted(table)));
    }
    return String.join("\n", lines);
  }

  private static List<Integer> rowsOf(OwnershipModel model, int subject) {
    Owner owner = new Owner(subject, model.generation(subject));
    return model.rows(row -> row.owners().contains(owner)).stream().map(Row::id).toList();
  }
}
