package dev.cenotaph.postgres.sweep;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.fence.Retention;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.TablePreview;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;

/** What erasing a subject now would do to each table. */
public final class Preview {
  private static final String FATES =
      """
      SELECT CASE WHEN due > now() THEN 'kept' WHEN NOT changed THEN 'shared' WHEN %b THEN 'anonymized'
          WHEN shared THEN 'shared' ELSE 'deleted' END,
        count(*), (extract(epoch FROM max(due)) * 1000)::bigint
      FROM w, LATERAL (
        SELECT changed, shared, CASE WHEN changed THEN due END AS due FROM (%s) t OFFSET 0) t GROUP BY 1""";

  private Preview() {}

  public static SubjectPreview of(Sql sql, Schema schema, Targets subject) throws SQLException {
    Claims now = Claims.sparingOthersUndated();
    Claims after = now.without("w.subject");
    OwnedRows owned = new OwnedRows(now, OwnedRows.Scope.BOTH);
    Retention retention = new Retention(schema, after, true);
    Map<String, TablePreview.Builder> tables = new LinkedHashMap<>();
    for (PersonalTable table : schema.tables) {
      String fields =
          "%s AS changed, %s AS shared, %s AS due"
              .formatted(
                  table.anonymized().isEmpty() ? after.anyPending(table, "t") : "true",
                  after.anyLive(table.links, "t"),
                  retention.due(table, "t"));
      subject.query(
          sql,
          FATES.formatted(
              table.anonymizes(), owned.select(table, table.name, link -> fields, "true")),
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
    for (Blockers.Blocker blocker : Blockers.find(sql, schema, subject, owned, after, retention)) {
      TablePreview.Builder preview = entry(tables, blocker.key().childName());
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
