package example;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.contract.EngineContract;
import dev.cenotaph.participant.contract.StoreFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Inherits every test from the contract. */
class FileStoreTest extends EngineContract {
  @Override
  protected StoreFixture newStore(Path folder) {
    Path file = folder.resolve("store.json");
    Path backup = folder.resolve("backup.json");
    return new StoreFixture() {
      private FileStore store = new FileStore(file);

      @Override
      public Engine engine() {
        return store;
      }

      @Override
      public Verifier verifier() {
        return store;
      }

      @Override
      public void write(List<Row> rows) throws IOException {
        store.add(
            rows.stream()
                .map(row -> new FileStore.Row(row.subject(), row.generation(), row.key()))
                .toList());
      }

      @Override
      public void crash() {
        store = new FileStore(file);
      }

      @Override
      public void backUp() throws IOException {
        Files.copy(file, backup, REPLACE_EXISTING);
      }

      @Override
      public void restore() throws IOException {
        Files.copy(backup, file, REPLACE_EXISTING);
        crash();
      }

      @Override
      public void close() {}
    };
  }
}
