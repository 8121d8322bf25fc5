package dev.cenotaph.postgres;

import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Counts rows on a connection of its own, beneath row-level security. It gives no count while the
 * fence is broken, because zero would not stay zero.
 */
final class PostgresVerifier implements Verifier {
  private static final String COUNT =
      """
      SELECT w.n, (SELECT count(*) FROM ONLY %s t WHERE %s AND t.cenotaph_generation <= w.through)
      FROM unnest(?::integer[], ?::text[], ?::bigint[]) w (n, subject, through)""";

  private final Database.Link link;
  private final Doctor doctor;

  PostgresVerifier(Database database, Doctor doctor) throws IOException {
    link = database.link("verifier");
    link.stepwise(sql -> sql.texts("SELECT set_config('enable_indexonlyscan', 'off', false)"));
    this.doctor = doctor;
  }

  @Override
  public long[] count(List<Target> targets) throws IOException {
    return link.transaction(
        sql -> {
          doctor.requireIntact(sql);
          long[] rows = new long[targets.size()];
          for (Table table : Table.all(sql)) {
            int[] asked =
                IntStream.range(0, rows.length)
                    .filter(i -> table.type().canHold(targets.get(i).subject()))
                    .toArray();
            List<Target> part = IntStream.of(asked).mapToObj(targets::get).toList();
            sql.list(
                COUNT.formatted(table.name(), table.belongsTo("w.subject")),
                row -> rows[row.getInt(1)] += row.getLong(2),
                asked,
                part.stream().map(Target::subject).toArray(String[]::new),
                part.stream().mapToLong(Target::throughGeneration).toArray());
          }
          return rows;
        });
  }
}
