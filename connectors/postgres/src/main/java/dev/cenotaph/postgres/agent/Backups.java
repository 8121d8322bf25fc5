package dev.cenotaph.postgres.agent;

import dev.cenotaph.core.Io;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.BackupCatalog.Deletion;
import java.io.IOException;
import java.util.List;

/** The backups that the team has noted, and those that it has said are deleted. */
final class Backups implements BackupCatalog {
  private static final String TAKEN_MS = "floor(extract(epoch FROM taken_at) * 1000)::bigint";

  private static final String NOTED =
      "SELECT id, "
          + TAKEN_MS
          + ", expires_at, swept, purged FROM cenotaph.backup ORDER BY taken_at";

  private static final String RECORDED =
      "UPDATE cenotaph.backup SET recorded = true WHERE NOT recorded AND (id, "
          + TAKEN_MS
          + ") IN (SELECT * FROM unnest(?::text[], ?::bigint[])) RETURNING id";

  /** The authority hears of a deletion within seconds, so the newest are enough. */
  private static final String DELETED =
      "SELECT id, at FROM cenotaph.deleted_backup ORDER BY at DESC LIMIT 1000";

  private final Database.Link link;

  Backups(Database.Link link) {
    this.link = link;
  }

  @Override
  public List<Entry> backups() throws IOException {
    return link.transaction(
        sql ->
            sql.list(
                NOTED,
                row -> {
                  byte[] swept = row.getBytes(4);
                  byte[] purged = row.getBytes(5);
                  return new Entry(
                      row.getString(1),
                      row.getLong(2),
                      row.getTimestamp(3).toInstant().toEpochMilli(),
                      Io.call(() -> Database.decode(swept)),
                      Io.call(() -> Database.decode(purged)),
                      0);
                }));
  }

  @Override
  public List<Deletion> deleted() throws IOException {
    return link.transaction(
        sql ->
            sql.list(
                DELETED,
                row ->
                    new Deletion(
                        row.getString(1), row.getTimestamp(2).toInstant().toEpochMilli())));
  }

  @Override
  public void recorded(List<Entry> entries) throws IOException {
    link.transaction(
        sql ->
            sql.texts(
                RECORDED,
                entries.stream().map(Entry::id).toArray(String[]::new),
                entries.stream().mapToLong(Entry::takenAtMs).toArray()));
  }
}
