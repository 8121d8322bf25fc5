package dev.cenotaph.iceberg;

import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;

/**
 * The only code that deletes a file. It takes the files that hubs wrote or scheduled under another
 * seal, and that no snapshot has. It deletes none while one of the {@link OtherStates} or another
 * table needs any.
 */
final class Tidy {
  private static final String SCHEDULE = "expired.avro";
  private static final Pattern OWN =
      Pattern.compile("[0-9]+-[-0-9a-z]+\\.(parquet|avro|expired\\.avro|avro\\.refused\\.avro)");

  /** Nothing was deleted. The message says who needs the files, and the way on. */
  static final class Needed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Needed(String why) {
      super(new Uncovered(why));
    }
  }

  private Tidy() {}

  /** Has these files deleted once the round has finished, but for those that the table then has. */
  static void schedule(SealedTable table, Set<String> paths) throws IOException {
    try (var out = new DataFileWriter<>(new GenericDatumWriter<String>())) {
      out.setCodec(CodecFactory.deflateCodec(1));
      out.create(
          Schema.create(Schema.Type.STRING),
          table.io().newOutputFile(table.newFile(SCHEDULE)).create());
      for (String path : paths) {
        out.append(path);
      }
    }
  }

  /** Whether an expiry's files may be waiting to be deleted. */
  static boolean isScheduled(SealedTable table) throws IOException {
    return table.io().list(table.ownFolder()).stream()
        .anyMatch(
            path -> path.endsWith(SCHEDULE) && !SealedTable.isUnderSealOf(table.current(), path));
  }

  /** Deletes copies that this hub wrote and never offered to a commit. */
  static void discard(SealedTable table, Set<String> copies) throws IOException {
    if (!copies.isEmpty()) {
      table.io().delete(copies);
    }
  }

  static void run(SealedTable table, Tables lake, Shift shift)
      throws IOException, InterruptedException {
    // These go last, so that a crash leaves no file that has lost its note.
    List<String> notes = new ArrayList<>();
    Set<String> scheduled = new HashSet<>();
    Set<String> going = new HashSet<>();
    for (String path : table.io().list(table.ownFolder())) {
      if (OWN.matcher(TableFiles.nameOf(path)).matches()
          && !SealedTable.isUnderSealOf(table.current(), path)) {
        if (path.endsWith(SCHEDULE)) {
          notes.add(path);
          scheduled.addAll(read(table, path));
        } else if (path.endsWith(OtherStates.REFUSED)) {
          notes.add(path);
        } else {
          going.add(path);
        }
      }
    }
    Listing listing = Listing.of(table, shift.workers());
    going.addAll(scheduled);
    going.removeAll(listing.reachedFrom(listing.snapshots));
    if (going.isEmpty() && (notes.isEmpty() || shift.job().paused())) {
      return;
    }
    if (!going.isEmpty()) {
      shift.stopIfPaused();
      OtherStates.requireNoneNeeds(going, table, shift.workers());
      lake.requireNoneImported(going, table, shift.workers());
    }
    // The files of snapshots that are still to expire stay on a list.
    scheduled.removeAll(going);
    if (!scheduled.isEmpty() && table.seal().filter(Seal::hasMoreToExpire).isPresent()) {
      scheduled.removeAll(
          listing.reachedFrom(Stream.ofNullable(listing.metadata.currentSnapshot()).toList()));
      schedule(table, scheduled);
    }
    shift.requireLeave();
    table.io().delete(going);
    table.io().delete(notes);
  }

  /** One that is cut short was never followed by its commit. One that has gone is done. */
  private static List<String> read(SealedTable table, String schedule) throws IOException {
    byte[] bytes;
    try (InputStream in = table.io().newInputFile(schedule).newStream()) {
      bytes = in.readAllBytes();
    } catch (IOException | RuntimeException e) {
      if (TableFiles.isMissing(e)) {
        return List.of();
      }
      throw e;
    }
    List<String> paths = new ArrayList<>();
    try (var in =
        new DataFileStream<>(new ByteArrayInputStream(bytes), new GenericDatumReader<Object>())) {
      in.forEach(path -> paths.add(table.io().path(path.toString())));
      return paths;
    } catch (IOException | AvroRuntimeException cutShort) {
      return List.of();
    }
  }
}
