package dev.cenotaph.postgres.random;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.google.common.base.Splitter;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import dev.cenotaph.protocol.Json;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A generated history whose steps overlap. The order in which they commit is not known, so the end
 * is judged by what holds in every order: each row has the owners that its links lead to, no row of
 * a live parent is lost, and an erasure that was found complete stays so.
 */
class RacingWritersTest extends RandomHistory {
  private static final int WRITERS = 5;
  private static final int STEPS = 500;
  private static final int STEPS_PER_ERASURE = 70;

  /** A refusal, a constraint, or the server's own way out of a race. */
  private static final String EXPECTED = "CE00[1456]|2BP01|23503|23505|23001|40001|40P01|55P03";

  private final Queue<Callable<?>> steps = new ConcurrentLinkedQueue<>();
  private final BlockingQueue<Connection> connections = new LinkedBlockingQueue<>();
  private final Multiset<String> results = ConcurrentHashMultiset.create();
  private final Set<String> complete = ConcurrentHashMap.newKeySet();
  private final Set<Row> inserted = ConcurrentHashMap.newKeySet();
  private final Set<Integer> changed = new HashSet<>();

  static LongStream seeds() {
    return seeds(3);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noRaceLosesARowLeavesOneOrGivesOneTheWrongOwner(long seed) throws SQLException {
    run(
        seed,
        () -> {
          renew();
          plan();
          race();
          System.out.println("Seed " + seed + ": " + results);
          assertThat(results.count("committed")).isGreaterThan(STEPS / 20);
          judge();
        });
  }

  /** The model only keeps the writes plausible here, by supposing that they run in order. */
  private void plan() {
    for (int step = 1; step <= STEPS; step++) {
      if (step % STEPS_PER_ERASURE == 0 && liveSubjects().size() > 2) {
        int subject = any(liveSubjects());
        model.generations.put(subject, 2L);
        new ErasureModel(model).sweep();
        steps.add(() -> eraseAmidWriters(schema.subject(subject)));
        continue;
      }
      RandomWrites.Write write = writes.next(model);
      String level =
          any(List.of("READ COMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"));
      String pause = "; SELECT pg_sleep(0.00" + random.nextInt(10) + "); ";
      String statements =
          "BEGIN ISOLATION LEVEL "
              + level
              + pause
              + String.join(";", write.statements())
              + pause
              + "COMMIT";
      List<Row> added =
          write.kind().equals("insert")
              ? List.of(Iterables.getLast(write.outcome().rows))
              : List.of();
      Pattern.compile("WHERE id = (\\d+)")
          .matcher(statements)
          .results()
          .forEach(id -> changed.add(Integer.valueOf(id.group(1))));
      steps.add(() -> commit(statements) && inserted.addAll(added));
      if (write.outcome().objections.isEmpty()) {
        model = write.outcome();
      }
    }
  }

  private void race() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(WRITERS);
    try {
      for (int i = 0; i < WRITERS; i++) {
        Connection connection = connect("app");
        sql(connection, "SET lock_timeout = '200ms'");
        connections.add(connection);
      }
      for (Future<?> step : steps.stream().map(threads::submit).toList()) {
        step.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private boolean commit(String statements) throws Exception {
    Connection connection = connections.take();
    try {
      sql(connection, statements);
      results.add("committed");
      return true;
    } catch (SQLException e) {
      sql(connection, "ROLLBACK");
      assertThat(e.getSQLState()).as("%s: %s", statements, e).matches(EXPECTED);
      results.add(e.getSQLState());
      return false;
    } finally {
      connections.add(connection);
    }
  }

  private boolean eraseAmidWriters(String subject) throws Exception {
    synchronized (complete) {
      fence(subject, 2);
      renew();
      store.engine().conceal(Duration.ofSeconds(1));
      for (int attempt = 0; attempt < 20; attempt++) {
        if (catchIOException(() -> sweep(subject, 1000)) == null && left(subject) == 0) {
          results.add("erased");
          return count(subject) == 0 && complete.add(subject);
        }
      }
      return false;
    }
  }

  private void judge() throws Exception {
    renew();
    for (String subject : complete) {
      assertThat(count(subject)).as("rows of %s after its erasure was complete", subject).isZero();
    }
    for (int pass = 0; pass < schema.tables.size(); pass++) {
      for (int subject = 1; subject <= writes.subjects(); subject++) {
        String id = schema.subject(subject);
        // A row in the way may keep it partial.
        var unused = model.isLive(subject) ? null : catchIOException(() -> sweep(id, 1000));
      }
    }
    store.engine().conceal(Duration.ofMinutes(1));
    SetMultimap<String, String> owners = HashMultimap.create();
    for (int subject : liveSubjects()) {
      for (String row : export(schema.subject(subject))) {
        owners.put(Json.MAPPER.readTree(row).get("id").asText(), schema.subject(subject));
      }
    }
    for (Shape table : schema.tables) {
      checkOwners(table, owners);
    }
    checkNoneIsLost(owners);
  }

  /** A link that leads nowhere now, or whose key passes between rows, keeps earlier owners. */
  private void checkOwners(Shape table, SetMultimap<String, String> owners) throws SQLException {
    SetMultimap<String, String> ledTo = HashMultimap.create();
    Multiset<String> linksWithOwners = HashMultiset.create();
    for (Shape.Link link : table.links) {
      SetMultimap<String, String> byLink = HashMultimap.create();
      for (String pair : sql(admin, pairs(table, link))) {
        List<String> ids = Splitter.on(' ').splitToList(pair);
        boolean live = liveSubjects().stream().map(schema::subject).anyMatch(ids.get(1)::equals);
        if (link.kind() != Shape.Kind.SUBJECT) {
          byLink.putAll(ids.get(0), owners.get(ids.get(1)));
        } else if (live) {
          byLink.put(ids.get(0), ids.get(1));
        }
      }
      linksWithOwners.addAll(byLink.keySet());
      ledTo.putAll(byLink);
    }
    for (String id : ledTo.keySet()) {
      String row =
          sql(admin, "SELECT to_jsonb(t) FROM %s t WHERE id = %s".formatted(table, id)).toString();
      assertThat(owners.get(id)).as("owners in %s of %s", table, row).containsAll(ledTo.get(id));
      if (linksWithOwners.count(id) == table.links.size()) {
        assertThat(owners.get(id)).as("owners in %s of %s", table, row).isEqualTo(ledTo.get(id));
      }
    }
  }

  /** Each row's id, with its subject or with the id of a row that the link joins. */
  private static String pairs(Shape table, Shape.Link link) {
    Shape target = link.target();
    if (target == null) {
      return "SELECT id || ' ' || %1$s::text FROM %2$s WHERE %1$s IS NOT NULL"
          .formatted(link.column(), table);
    }
    return "SELECT t.id || ' ' || p.id FROM %s t, %s p WHERE (%s) = (%s) AND %s"
        .formatted(
            table,
            target,
            "t." + table.list(link.column()).replace(", ", ", t."),
            "p." + target.list(link.other()).replace(", ", ", p."),
            link.other().equals("mail")
                ? "false"
                : link.condition() == null ? "true" : "t." + link.condition() + " = 1");
  }

  private void checkNoneIsLost(SetMultimap<String, String> owners) throws SQLException {
    for (Row row : inserted) {
      Shape.Link link = row.table.links.get(0);
      Shape parent = link.target();
      if (row.table.links.size() == 1
          && link.kind() == Shape.Kind.PARENT
          && parent != null
          && !changed.contains(row.id())) {
        String query =
            "SELECT id FROM %s WHERE (%s) = (%s)"
                .formatted(parent, parent.list("k"), schemaSql.literal(parent, "k", row.key(link)));
        if (sql(admin, query).stream().anyMatch(owners::containsKey)
            && parent.anonymize.isEmpty()) {
          assertThat(owners.keySet())
              .as("rows with live owners, for %s", row)
              .contains(Integer.toString(row.id()));
        }
      }
    }
  }
}
