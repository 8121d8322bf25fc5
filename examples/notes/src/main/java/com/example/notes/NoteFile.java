package com.example.notes;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.PositionSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Notes and the saga's progress in one file, so that a backup holds both or neither. Changes come
 * from the engine loop alone, and replace the whole file with what is in memory.
 */
final class NoteFile implements Engine, Verifier {
  private static final int VERSION = 1;

  record Contents(int version, String progress, List<Note> notes) {}

  private final Path file;
  private volatile List<Note> notes = List.of();
  private volatile Positions progress = Positions.NONE;

  NoteFile(Path folder) throws IOException {
    file = folder.resolve("notes.json");
    if (Files.exists(file)) {
      Contents found = read();
      notes = found.notes();
      progress =
          Positions.from(PositionSet.parseFrom(Base64.getDecoder().decode(found.progress())));
    } else {
      DurableFiles.createFolder(folder);
      save(notes, progress);
    }
  }

  List<Note> of(String subject) {
    return notes.stream().filter(note -> note.subject().equals(subject)).toList();
  }

  void put(Note added) throws IOException {
    List<Note> all = new ArrayList<>(notes);
    all.removeIf(note -> note.subject().equals(added.subject()) && note.key().equals(added.key()));
    all.add(added);
    save(all, progress);
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    List<Note> left = new ArrayList<>(notes);
    long[] removed = new long[targets.size()];
    for (int i = 0; i < removed.length; i++) {
      Target target = targets.get(i);
      List<Note> dead = left.stream().filter(note -> covers(target, note)).limit(limit).toList();
      left.removeAll(dead);
      removed[i] = dead.size();
    }
    save(left, progress);
    return removed;
  }

  @Override
  public void commit(Positions swept) throws IOException {
    save(notes, swept);
  }

  @Override
  public Positions progress() {
    return progress;
  }

  /** Reads the disk, and not the memory that the sweeper works from. */
  @Override
  public long[] count(List<Target> targets) throws IOException {
    List<Note> stored = read().notes();
    return targets.stream()
        .mapToLong(target -> stored.stream().filter(note -> covers(target, note)).count())
        .toArray();
  }

  private static boolean covers(Target target, Note note) {
    return note.subject().equals(target.subject())
        && note.generation() <= target.throughGeneration();
  }

  private Contents read() throws IOException {
    Contents found = Json.MAPPER.readValue(file.toFile(), Contents.class);
    if (found.version() != VERSION) {
      throw new IOException(file + " has the unknown version " + found.version());
    }
    return found;
  }

  private void save(List<Note> all, Positions swept) throws IOException {
    String encoded = Base64.getEncoder().encodeToString(swept.toMessage().toByteArray());
    DurableFiles.replace(file, Json.MAPPER.writeValueAsBytes(new Contents(VERSION, encoded, all)));
    notes = List.copyOf(all);
    progress = swept;
  }
}
