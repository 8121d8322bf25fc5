package example;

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
import java.util.HashSet;
import java.util.List;

/** A toy store. Its rows and its progress are one file, so no restore can part them. */
public final class FileStore implements Engine, Verifier {
  public record Row(String subject, long generation, String key) {
    boolean isIn(Target target) {
      return subject.equals(target.subject()) && generation <= target.throughGeneration();
    }
  }

  public record Contents(List<Row> rows, byte[] progress) {}

  private final Path file;

  public FileStore(Path file) {
    this.file = file;
  }

  public void add(List<Row> rows) throws IOException {
    Contents contents = read();
    contents.rows().addAll(rows);
    write(contents);
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    Contents contents = read();
    long[] removed = new long[targets.size()];
    for (int i = 0; i < removed.length; i++) {
      Target target = targets.get(i);
      List<Row> rows = contents.rows().stream().filter(r -> r.isIn(target)).limit(limit).toList();
      contents.rows().removeAll(new HashSet<>(rows));
      removed[i] = rows.size();
    }
    write(contents);
    return removed;
  }

  @Override
  public void commit(Positions progress) throws IOException {
    write(new Contents(read().rows(), progress.toMessage().toByteArray()));
  }

  @Override
  public Positions progress() throws IOException {
    return Positions.from(PositionSet.parseFrom(read().progress()));
  }

  @Override
  public long[] count(List<Target> targets) throws IOException {
    List<Row> rows = read().rows();
    return targets.stream()
        .mapToLong(target -> rows.stream().filter(row -> row.isIn(target)).count())
        .toArray();
  }

  private Contents read() throws IOException {
    return Files.exists(file)
        ? Json.MAPPER.readValue(file.toFile(), Contents.class)
        : new Contents(new ArrayList<>(), new byte[0]);
  }

  private void write(Contents contents) throws IOException {
    DurableFiles.replace(file, Json.MAPPER.writeValueAsBytes(contents));
  }
}
