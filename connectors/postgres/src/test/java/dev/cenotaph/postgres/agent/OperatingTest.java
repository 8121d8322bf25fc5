package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.postgres.attach.Attachment;
import dev.cenotaph.postgres.model.PostgresConfig;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Running with no superuser, and handing over between agents. */
class OperatingTest extends AttachedBank {

  @Test
  void aFewGrantsDoInPlaceOfASuperuser() throws Exception {
    new Attachment(config).detach();
    server.sql(
        """
        CREATE ROLE owner; GRANT CREATE ON SCHEMA public TO owner;
        ALTER TABLE notes ADD UNIQUE (body);
        CREATE TABLE lines (note text); INSERT INTO lines VALUES ('note on ann'); GRANT ALL ON lines TO app""");
    for (String table : server.sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")) {
      server.sql("ALTER TABLE " + table + " OWNER TO owner");
    }
    server.sql(
        """
        CREATE EXTENSION dblink;
        CREATE ROLE cenotaph LOGIN BYPASSRLS CREATEROLE PASSWORD 'secret' IN ROLE owner;
        GRANT CREATE ON DATABASE bank TO cenotaph;
        GRANT SET ON PARAMETER session_replication_role TO cenotaph""");
    config =
        new PostgresConfig(
            server.url("cenotaph") + "&password=secret", config.tables(), List.of(), null, false);
    config =
        listing(
            """
            {"name": "public.lines", "via": {"table": "public.notes", "on": {"note": "body"}}}""");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attach())
        .withMessageContaining("watch_ddl");
    assertThatIOException().isThrownBy(this::open).withMessageContaining("not attached");
    server.sql("SELECT cenotaph.watch_ddl()");
    new Attachment(config).attach();
    new Attachment(config).attach();
    open();

    server.sql(
        """
        SET ROLE owner; CREATE TABLE payments_next PARTITION OF payments DEFAULT;
        GRANT ALL ON payments_next TO app; CREATE POLICY none ON accounts USING (false);
        ALTER TABLE accounts ENABLE ROW LEVEL SECURITY""");
    assertThat(store.verifier().survey().getFaultsList()).isEmpty();
    assertThat(sql(app, "TABLE accounts")).isEmpty();
    assertThat(erase("ann")).isEqualTo(63);
    assertFails("CE001", app, "INSERT INTO lines VALUES ('note on ann')");
    assertFails("CE001", app, "INSERT INTO payments_next VALUES ('ann', 2000000000)");

    server.sql("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
    assertThat(sql(app, "TABLE notes")).isEmpty();
    server.sql("DROP EVENT TRIGGER cenotaph");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Attachment(config).attach())
        .withMessageContaining("watch_ddl");
    server.sql("SELECT cenotaph.watch_ddl()");
    new Attachment(config).attach();
    server.sql(
        "ALTER ROLE " + server.sql("SELECT role FROM cenotaph_link.login").get(0) + " SUPERUSER");
    List<String> said = new ArrayList<>();
    new Attachment(config, said::add).detach();
    assertThat(said).singleElement().asString().contains("DROP ROLE");
    server.sql(said.get(0).substring(said.get(0).indexOf("DROP ROLE")));
    assertThat(server.sql("SELECT nspname FROM pg_namespace WHERE nspname ~ 'cenotaph'")).isEmpty();
  }

  @Test
  void aSecondAgentTakesOverFromAPausedOneAndTheLeaseGoesOn() throws Exception {
    PostgresStore first = store;
    try (PostgresStore second =
        PostgresStore.open(config, "test", new FolderDisk(folder.resolve("second")))) {
      String before = second.lastBeat();
      first.beat();
      assertThat(second.lastBeat()).isNotEqualTo(before);
      Connection paused = connect("postgres");
      sql(
          paused,
          "BEGIN; SELECT cenotaph.still_owned(0); UPDATE cenotaph.state SET serial = serial");

      second.engine().shutOutEarlierWriters();

      assertThatIOException().isThrownBy(first::beat);
      assertThatIOException().isThrownBy(() -> first.engine().revoke());
      assertThatIOException().isThrownBy(() -> first.engine().commit(Positions.of(1)));
      assertThatIOException().isThrownBy(first::check);
      assertThat(sql(app, "TABLE accounts")).hasSize(2);
      assertThat(second.lineage()).isEqualTo(first.lineage());
    }
  }

  @Test
  void aBackupIsMarkedOnceRecordedAndItsDeletionIsReported() throws Exception {
    BackupCatalog backups = store.custody().backups();
    server.sql("SELECT cenotaph.note_backup('monday', '7 days')");

    backups.recorded(backups.backups());
    assertThat(server.sql("SELECT recorded FROM cenotaph.backup")).containsExactly("t");

    server.sql(
        "DELETE FROM cenotaph.backup; SELECT cenotaph.note_backup_deleted('lost in a restore')");
    assertThat(backups.deleted())
        .extracting(BackupCatalog.Deletion::id)
        .containsOnly("monday", "lost in a restore");
  }

  @Test
  void aPurgeWaitsForItsLastWalSegmentAndRewritesNoTableTwice() throws Exception {
    erase("bo");
    server.sql("SELECT pg_create_physical_replication_slot('slow', true)");
    Connection admin = connect("postgres");
    List<String> files = new ArrayList<>();
    Throttle slowReader =
        () -> {
          try {
            files.addAll(sql(admin, "SELECT pg_relation_filenode('notes')"));
            if (files.size() == 10) {
              sql(admin, "SELECT pg_drop_replication_slot('slow')");
            }
          } catch (SQLException e) {
            throw new IllegalStateException(e);
          }
        };
    Tombstones ofBo =
        new Tombstones() {
          @Override
          public long latest(String subject) {
            return subject.equals("bo") ? 2 : 0;
          }

          @Override
          public long position() {
            return 1;
          }
        };

    store.custody().purger().purge(Positions.of(1), ofBo, slowReader);

    assertThat(store.custody().purger().purged()).isEqualTo(Positions.of(1));
    assertThat(Set.copyOf(files)).hasSize(2);
  }
}
