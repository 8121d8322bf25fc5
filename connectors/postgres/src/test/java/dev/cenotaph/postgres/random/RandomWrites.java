package dev.cenotaph.postgres.random;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.postgres.random.Shape.Kind;
import dev.cenotaph.postgres.random.Shape.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** An app's transactions, right and wrong, each as SQL and as what the model makes of it. */
final class RandomWrites {
  /** {@code outcome} is the model after the transaction, with its reasons to refuse it. */
  record Write(String kind, List<String> statements, OwnershipModel outcome) {}

  private static final int MOST_SUBJECTS = 12;

  private final Random random;
  private final RandomSchema schema;
  private final SchemaSql sql;

  /** Every row that there has been, so that late writes come under keys that have gone. */
  private final List<Row> everWritten;

  private int subjects = RandomSchema.SUBJECTS;
  private int lastNumber = 100;

  RandomWrites(Random random, RandomSchema schema) {
    this.random = random;
    this.schema = schema;
    sql = new SchemaSql(schema);
    everWritten = new ArrayList<>(schema.firstRows);
  }

  /** The subjects are numbered from 1 to this. */
  int subjects() {
    return subjects;
  }

  int newSubject() {
    return ++subjects;
  }

  Write next(OwnershipModel model) {
    while (true) {
      Write write = draw(model);
      write.outcome.commit();
      if (!write.outcome.unpredictable) {
        return write;
      }
    }
  }

  private Write draw(OwnershipModel before) {
    boolean carrying = !oneIn(4);
    OwnershipModel model = before.begin(carrying);
    List<String> statements = new ArrayList<>();
    for (int subject = 1; carrying && subject <= subjects; subject++) {
      if (model.isLive(subject)) {
        statements.add(
            "SELECT cenotaph.carry('%s', %s)"
                .formatted(schema.subject(subject), model.generation(subject)));
      }
    }
    List<Row> seen = model.rows(model::visible);
    int choice = random.nextInt(20);
    String kind;
    if (choice < 7 || seen.isEmpty()) {
      kind = insert(model, any(schema.tables), statements);
    } else if (choice < 17) {
      kind = update(model, any(seen), statements);
    } else {
      Row row = any(seen);
      statements.add("DELETE FROM %s WHERE id = %s".formatted(row.table, row.id()));
      model.delete(row.id());
      kind = "delete";
    }
    return new Write(kind, statements, model);
  }

  private String insert(OwnershipModel model, Shape table, List<String> statements) {
    int number = ++lastNumber;
    Map<String, @Nullable Integer> values = new HashMap<>();
    for (String column : table.types.keySet()) {
      boolean own = List.of("id", "k", "secret").contains(column);
      values.put(column, own ? Integer.valueOf(number) : value(model, table, column));
    }
    if (table == schema.tables.get(0) && oneIn(2)) {
      subjects = Math.min(subjects + 1, MOST_SUBJECTS);
      values.put("s0", subjects);
    }
    Row row = new Row(table, values);
    everWritten.add(row.copy());
    statements.add(sql.insert(row));
    model.insert(row);
    for (Link link : table.links) {
      List<Row> referrers = model.rows(each -> each.table == link.target() && model.visible(each));
      if (link.kind() == Kind.REFERRER && !referrers.isEmpty() && !oneIn(5)) {
        Row referrer = any(referrers);
        statements.add(sql.update(referrer, link.other(), number));
        model.update(referrer.id(), link.other(), number);
      }
    }
    return "insert";
  }

  private String update(OwnershipModel model, Row row, List<String> statements) {
    List<String> columns = new ArrayList<>(row.table.types.keySet());
    columns.removeAll(List.of("id", "k", "at"));
    if (row.table == schema.tables.get(0)) {
      columns.remove("s0");
    }
    String column = any(columns);
    Integer value =
        column.equals("secret") ? Integer.valueOf(++lastNumber) : value(model, row.table, column);
    model.unpredictable |= Objects.equals(value, row.values.get(column));
    var owners = row.owners();
    statements.add(sql.update(row, column, value));
    model.update(row.id(), column, value);
    return owners.equals(row.owners()) ? "update" : "move";
  }

  /** Mostly a value that leads somewhere, or that did before an erasure. */
  private @Nullable Integer value(OwnershipModel model, Shape table, String column) {
    if (oneIn(column.matches("friend|p_.*") ? 3 : 8)) {
      return null;
    } else if (column.equals("at")) {
      return oneIn(2) ? RandomSchema.LONG_AGO : RandomSchema.LATELY;
    } else if (column.startsWith("kind")) {
      return 1 + random.nextInt(2);
    } else if (column.equals("mail")) {
      return 1 + random.nextInt(2 * RandomSchema.SUBJECTS);
    }
    for (Shape each : schema.tables) {
      for (Link link : each.links) {
        if (each == table && link.toParent() && link.column().equals(column)) {
          return key(model, requireNonNull(link.target()), link.other());
        } else if (link.target() == table && link.other().equals(column)) {
          return key(model, each, "k");
        }
      }
    }
    return 1 + random.nextInt(subjects);
  }

  private @Nullable Integer key(OwnershipModel model, Shape table, String column) {
    List<Row> rows = model.rows(row -> row.table == table);
    if (rows.isEmpty() || oneIn(6)) {
      rows = everWritten.stream().filter(row -> row.table == table).toList();
    }
    return any(rows).values.get(column);
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
