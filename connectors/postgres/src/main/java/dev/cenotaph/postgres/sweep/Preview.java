package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.catalog.Table;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Template;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.TablePreview;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What erasing a subject now would do to each table. */
public final class Preview {
  private static final String FATES =
      """
      SELECT CASE WHEN due > now() THEN 'kept' WHEN NOT own THEN 'shared' WHEN %s THEN 'anonymized'
          WHEN shared THEN 'shared' ELSE 'deleted' END,
        count(*), (extract(epoch FROM max(due)) * 1000)::bigint
      FROM w, LATERAL (%s OFFSET 0) t GROUP BY 1""";

  private Preview() {}

  public static SubjectPreview of(Sql sql, Schema schema, Targets subject) throws SQLException {
    Retention retention = Retention.ifErased(schema, "w.owners");
    List<Table> parts = Table.all(sql, schema);
    Map<String, TablePreview.Builder> tables = new LinkedHashMap<>();
    for (PersonalTable table : schema.tables) {
      String fields =
          Template.of(
                  "${own} AS own, NOT ${owners} <@ (w.owners || cenotaph_private.erased(${owners})) AS shared,"
                      + " (${due})::timestamptz AS due")
              .with("own", OwnedRows.has(table.owningLinks()))
              .with("owners", Owners.of(table, "t"))
              .with("due", Fates.due(table, retention))
              .sql();
      OwnedRows.followIndexes(sql, table);
      subject.query(
          sql,
          FATES.formatted(table.anonymizes(), OwnedRows.named(table, parts, fields)),
          row -> {
            TablePreview.Builder preview = entry(tables, table.name);
            long rows = row.getLong(2);
            return switch (row.getString(1)) {
              case "kept" ->
                  preview
                      .setKept(rows)
                      .setKeptUntilMs(row.getLong(3))
                      .setWhyKept(retention.why(table));
              case "shared" -> preview.setShared(rows);
              case "anonymized" -> preview.setAnonymized(rows);
              default -> preview.setDeleted(rows);
            };
          });
    }
    for (Blockers.Blocker blocker :
        Blockers.find(sql, schema, schema.tables, subject, retention, "w.owners")) {
      TablePreview.Builder preview = entry(tables, blocker.table());
      String before = preview.getWhyBlocking().isEmpty() ? "" : preview.getWhyBlocking() + "; ";
      preview
          .setBlocking(preview.getBlocking() + blocker.rows())
          .setWhyBlocking(before + blocker.why());
    }
    SubjectPreview.Builder preview = SubjectPreview.newBuilder();
    tables.values().forEach(preview::addTables);
    return preview.addAllStoredAs(Spellings.find(sql, schema, subject).values()).build();
  }

  private static TablePreview.Builder entry(Map<String, TablePreview.Builder> tables, String name) {
    return tables.computeIfAbsent(name, first -> TablePreview.newBuilder().setTable(name));
  }
}
