package com.example.notes;

import com.google.protobuf.ByteString;
import dev.cenotaph.agent.ExternalStore;
import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the agent needs: the engine, the verifier, and a subject's rows for an export. */
record NoteStore(NoteFile file) implements ExternalStore {
  @Override
  public Engine engine() {
    return file;
  }

  @Override
  public Verifier verifier() {
    return file;
  }

  @Override
  public @Nullable Custody custody() {
    return null;
  }

  /** The notes are served from this process's memory, so a restore needs a restart. */
  @Override
  public void check() {}

  @Override
  public RowPage list(String subject, String cursor, int limit) {
    List<Row> page =
        rows(subject)
            .filter(row -> row.getKey().compareTo(cursor) > 0)
            .sorted(Comparator.comparing(Row::getKey))
            .limit(limit)
            .toList();
    String next = page.size() < limit ? "" : page.get(limit - 1).getKey();
    return RowPage.newBuilder().addAllRows(page).setNext(next).build();
  }

  @Override
  public Optional<Row> get(String subject, String key) {
    return rows(subject).filter(row -> row.getKey().equals(key)).findFirst();
  }

  /** Every write passes the gate, which audits its own refusals. */
  @Override
  public List<RefusalBatch> refusals() {
    return List.of();
  }

  @Override
  public void forget(RefusalBatch shipped) {}

  @Override
  public void close() {}

  private Stream<Row> rows(String subject) {
    return file.of(subject).stream().map(NoteStore::row);
  }

  private static Row row(Note note) {
    ByteString value = ByteString.copyFromUtf8(note.text());
    return Row.newBuilder()
        .setSubject(note.subject())
        .setGeneration(note.generation())
        .setKey(note.key())
        .setValue(value)
        .setSize(value.size())
        .build();
  }
}
