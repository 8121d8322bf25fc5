package com.example.notes;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.participant.contract.EngineContract;
import dev.cenotaph.participant.contract.StoreFixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

class NotesContractTest extends EngineContract {
  @Override
  protected StoreFixture newStore(Path folder) throws IOException {
    return new StoreFixture() {
      private NoteFile file = new NoteFile(folder);

      @Override
      public Engine engine() {
        return file;
      }

      @Override
      public Verifier verifier() {
        return file;
      }

      @Override
      public void write(List<Row> rows) throws IOException {
        for (Row row : rows) {
          file.put(new Note(row.subject(), row.generation(), row.key(), "text"));
        }
      }

      @Override
      public void crash() throws IOException {
        file = new NoteFile(folder);
      }

      @Override
      public void backUp() throws IOException {
        Files.copy(folder.resolve("notes.json"), folder.resolve("backup"), REPLACE_EXISTING);
      }

      @Override
      public void restore() throws IOException {
        Files.copy(folder.resolve("backup"), folder.resolve("notes.json"), REPLACE_EXISTING);
        crash();
      }

      @Override
      public void close() {}
    };
  }
}
