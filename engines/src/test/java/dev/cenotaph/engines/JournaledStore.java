package dev.cenotaph.engines;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.contract.StoreFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A data folder and its backup. Closing an engine keeps no promise, so it stands for a crash. */
final class JournaledStore implements StoreFixture {
  private final Path data;
  private final Path backup;
  private final RowEngine.Opener opener;
  private JournaledEngine engine;
  private long offset;

  JournaledStore(Path folder, RowEngine.Opener opener) throws IOException {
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
      Value value = new Value.InMemory(ByteString.copyFromUtf8("row " + ++offset));
      changes.add(new Change.Put(offset, row.subject(), row.generation(), row.key(), value));
    }
    engine.rows().apply(changes);
    engine.checkpoint(new LogMarker(1, offset));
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
