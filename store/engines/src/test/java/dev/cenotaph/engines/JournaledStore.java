package dev.cenotaph.engines;

import com.google.common.base.Strings;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.BackupCatalog;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Purger;
import dev.cenotaph.participant.Throttle;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.contract.CustodyFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A data folder and its backup. Closing an engine keeps no promise, so it stands for a crash. */
final class JournaledStore implements CustodyFixture {
  /** Every engine that can would borrow a value of this length. */
  private static final int BORROWED_BYTES = 512;

  private final Path data;
  private final Path backup;
  private final RowEngine.Opener opener;
  private final Planter planter;
  private JournaledEngine engine;
  private long offset;

  /** Writes a row into a closed engine's folder, with no index entry. */
  interface Planter {
    void plant(Path folder, Change.Put row) throws Exception;
  }

  JournaledStore(Path folder, RowEngine.Opener opener, Planter planter) throws IOException {
    this.planter = planter;
    data = folder.resolve("data");
    backup = folder.resolve("backup");
    this.opener = opener;
    engine = JournaledEngine.open(data, opener);
  }

  @Override
  public JournaledEngine engine() {
    return engine;
  }

  @Override
  public Verifier verifier() {
    return engine.rows().verifier();
  }

  @Override
  public void write(List<Row> rows) throws IOException {
    List<Change> changes = new ArrayList<>();
    for (Row row : rows) {
      Value value =
          new Value.InMemory(
              ByteString.copyFromUtf8(
                  Strings.padEnd("row " + ++offset + " " + row.key(), BORROWED_BYTES, ' ')));
      changes.add(new Change.Put(offset, row.subject(), row.generation(), row.key(), value));
    }
    engine.rows().apply(changes);
    engine.checkpoint(new LogMarker(1, offset));
  }

  @Override
  public Custody custody() {
    Purger purger =
        new Purger() {
          @Override
          public void purge(Positions swept, Tombstones tombstones, Throttle throttle)
              throws IOException {
            engine.checkpoint(new LogMarker(1, offset));
            engine.purge(swept, tombstones, throttle);
          }

          @Override
          public Positions purged() throws IOException {
            return new PurgeMark(data).read();
          }
        };
    return new Custody(engine.rawScan(), purger, this::backups);
  }

  /** The times are a store's business. */
  private List<BackupCatalog.Entry> backups() throws IOException {
    return hasBackup()
        ? List.of(
            new BackupCatalog.Entry(
                "1", 0, 1, JournaledEngine.progressOf(backup), new PurgeMark(backup).read(), 0))
        : List.of();
  }

  @Override
  public void plantUnindexed(Row row) throws Exception {
    engine.checkpoint(new LogMarker(1, offset));
    engine.close();
    planter.plant(
        data.resolve("rows"),
        Rows.put(++offset, row.subject(), row.generation(), row.key(), row.key()));
    engine = JournaledEngine.open(data, opener);
  }

  @Override
  public List<String> filesHolding(String marker) throws IOException {
    return EngineFiles.holding(data, marker);
  }

  @Override
  public void crash() throws IOException {
    engine.close();
    engine = JournaledEngine.open(data, opener);
  }

  @Override
  public void backUp() throws IOException {
    backUp(offset);
  }

  void backUp(long applied) throws IOException {
    if (hasBackup()) {
      MoreFiles.deleteRecursively(backup);
    }
    engine.snapshot(backup, new LogMarker(1, applied));
  }

  boolean hasBackup() {
    return Files.exists(backup);
  }

  @Override
  public void restore() throws IOException {
    engine.close();
    MoreFiles.deleteRecursively(data);
    try (Stream<Path> files = Files.walk(backup)) {
      for (Path file : files.toList()) {
        Files.copy(file, data.resolve(backup.relativize(file)));
      }
    }
    engine = JournaledEngine.open(data, opener);
  }

  @Override
  public void close() throws IOException {
    engine.close();
  }
}
