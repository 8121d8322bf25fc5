package dev.cenotaph.postgres.random;

import static com.google.common.collect.Sets.difference;
import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.postgres.attach.Attachment;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes, erasures, reopenings, new rules, restores and archived partitions, in random order. */
class RandomHistoryTest extends RandomHistory {
  private static final int STEPS = 150;

  static LongStream seeds() {
    return seeds(8);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyRowHasItsOwnersAtEveryStep(long seed) throws SQLException {
    run(
        seed,
        () -> {
          for (int step = 0; step < STEPS; step++) {
            step();
          }
          assertThat(outcomes.count("insert") + outcomes.count("update"))
              .as("writes accepted, of %s", outcomes)
              .isPositive();
          eraseEveryone();
          System.out.println("Seed " + seed + ": " + outcomes);
        });
  }

  static LongStream fewSeeds() {
    return seeds(3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewSeeds")
  void rowsFollowTheIdsThatMigrationsChange(long seed) throws SQLException {
    run(
        seed,
        () -> {
          for (int step = 1; step <= 75; step++) {
            step();
            if (step % 25 == 0) {
              changeAnId();
            }
          }
          eraseEveryone();
        });
  }

  private void changeAnId() throws Exception {
    List<Row> before = model.rows.stream().map(Row::copy).toList();
    model.changeId(any(liveSubjects()), writes.newSubject());
    StringBuilder statements = new StringBuilder();
    // Foreign keys to a subject's id lead to the first table.
    for (Row was : before.stream().sorted(Comparator.comparing(row -> row.table.name)).toList()) {
      for (var now : model.row(was.id()).values.entrySet()) {
        if (!Objects.equals(now.getValue(), was.values.get(now.getKey()))) {
          statements.append(schemaSql.update(was, now.getKey(), now.getValue())).append("; ");
        }
      }
    }
    log.add("-- attach after " + statements);
    new Attachment(config).attachAfter(statements.toString());
    server.sql("SELECT cenotaph.rows_are_old(relation, subject) FROM cenotaph.undated");
    conceal();
    checkEverything();
  }

  private void step() throws Exception {
    switch (random.nextInt(75)) {
      case 0, 1, 2 -> erase();
      case 3, 4 -> reopen();
      case 5, 6, 7 -> sweep();
      case 8 -> rareStep();
      default -> write();
    }
  }

  private void rareStep() throws Exception {
    switch (random.nextInt(3)) {
      case 0 -> restoreAnOlderDump();
      case 1 -> eraseWhileATableIsArchived();
      default -> {
        any(schema.tables).keep = true;
        changeRules();
      }
    }
  }

  private void restoreAnOlderDump() throws Exception {
    log.add("-- dump");
    // An agent does this each second. A move that has no date counts as missing from the dump.
    server.sql("SELECT cenotaph_private.date_moves(0, NULL)");
    server.dump();
    OwnershipModel dumped = model.begin(false);
    Set<Owner> receivers = new HashSet<>();
    Set<Owner> named = new HashSet<>();
    for (int i = 0; i < 10; i++) {
      OwnershipModel before = model.begin(false);
      write();
      receivers.addAll(model.receiversSince(before, link -> true));
      named.addAll(model.receiversSince(before, link -> link.kind() == Shape.Kind.SUBJECT));
    }
    erase();
    sweep();
    reopen();
    log.add("-- restore");
    store.close();
    server.restoreDump();
    claim();
    // The model gives the rows that have moved since the dump back to their former owners.
    Optional<String> closure =
        faultDetails().stream().filter(fault -> fault.contains("who are now erased")).findAny();
    if (closure.isPresent()) {
      assertThat(difference(model.dead(receivers), dumped.dead(receivers)))
          .as("erased receivers, for: %s", closure)
          .isNotEmpty();
      server.sql(closure.get().replaceAll(".*(SELECT .*\\)).*", "$1"));
    } else {
      assertThat(model.dead(named)).as("erased receivers, in a database that opens").isEmpty();
      // With rows that move, every restore holds erasures until then.
      server.sql("SELECT cenotaph.accept_lost_moves(max(lost_ms)) FROM cenotaph.move_group");
    }
    outcomes.add(closure.isPresent() ? "closed by a restore" : "restore");
    reconnect();
    Map<Integer, Long> generations = new TreeMap<>(model.generations);
    model = dumped;
    for (var subject : generations.entrySet()) {
      while (model.generation(subject.getKey()) < subject.getValue()) {
        install(subject.getKey(), model.generation(subject.getKey()) + 1);
      }
    }
    // Rows that are past their date wait for this after a restore, as RestoredHoldTest shows.
    answerThatNothingIsHeld();
    conceal();
    checkEverything();
    sweep();
  }

  /** Its partitions are copied out and dropped, and come back as new tables. */
  private void eraseWhileATableIsArchived() throws Exception {
    List<Shape> unkeyed =
        schema.tables.stream()
            .filter(table -> table.partitioned)
            .filter(
                table ->
                    schema.foreignKeys.stream()
                        .noneMatch(key -> key.from() == table || key.to() == table))
            .toList();
    if (unkeyed.isEmpty()) {
      return;
    }
    Shape table = any(unkeyed);
    log.add("-- archive " + table);
    List<Row> away = model.rows(row -> row.table == table);
    model.rows.removeAll(away);
    for (String part : SchemaSql.partitions(table)) {
      sql(admin, "CREATE TEMP TABLE away_%1$s AS TABLE %1$s; DROP TABLE %1$s".formatted(part));
    }
    erase();
    sweep();
    reopen();
    log.add("-- bring " + table + " back");
    for (String part : SchemaSql.partitions(table)) {
      sql(
          admin,
          """
          CREATE TABLE %1$s (LIKE %2$s INCLUDING ALL); INSERT INTO %1$s TABLE away_%1$s;
          DROP TABLE away_%1$s; ALTER TABLE %2$s ATTACH PARTITION %1$s %3$s"""
              .formatted(part, table, SchemaSql.bounds(part)));
    }
    model.rows.addAll(away);
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    sweep();
  }

  private void eraseEveryone() throws Exception {
    for (int subject : liveSubjects()) {
      erase(subject);
      if (random.nextBoolean()) {
        sweep();
      }
    }
    sweep();
    schema.everythingIsDue = true;
    changeRules();
    sweep();
  }
}
