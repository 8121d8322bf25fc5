package dev.cenotaph.simulation.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.log.ValueStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Turns rows into writes and back, and stands in for staged uploads. A value spells out its row.
 * Some values count as large, so that they take the way through side files.
 */
record SimValues(Supplier<Disk> folder) implements ValueStore {
  private static final int LARGE_ONE_IN = 7;

  private static final Pattern SPELLING = Pattern.compile("<(\\d+) ([\\w-]+) (\\d+)>");

  /** {@code id} is the write's among those of its sender, which may be null. */
  static Write write(Row row, Sender sender, long id) {
    String text = spelling(row);
    byte[] bytes = text.getBytes(UTF_8);
    Value value =
        row.id() % LARGE_ONE_IN == 0
            ? new Value.InFile(Path.of(text), bytes.length, Checksum.of(ByteBuffer.wrap(bytes)))
            : new Value.InMemory(ByteString.copyFrom(bytes));
    return new Write(
        id, row.subject(), row.generation(), Long.toString(row.id()), value, sender, null);
  }

  /** Whether both the row's record and its value have been synced. */
  static boolean isDurable(Row row, SimDisk disk) {
    String key = Long.toString(row.id());
    String record = row.subject() + (char) row.generation() + (char) key.length() + key;
    return disk.holdsDurably(record.getBytes(ISO_8859_1))
        && disk.holdsDurably(spelling(row).getBytes(UTF_8));
  }

  /** The rows whose values are anywhere in these bytes. */
  static Stream<Row> spelledIn(byte[] bytes) {
    return SPELLING
        .matcher(new String(bytes, ISO_8859_1))
        .results()
        .map(
            found ->
                new Row(
                    Long.parseLong(found.group(1)),
                    found.group(2),
                    Long.parseLong(found.group(3))));
  }

  private static String spelling(Row row) {
    return "<" + row.id() + " " + row.subject() + " " + row.generation() + ">";
  }

  static Row row(Write write) {
    return new Row(Long.parseLong(write.key()), write.subject(), write.generation());
  }

  static Row row(Change change) {
    Change.Put put = (Change.Put) change;
    return new Row(Long.parseLong(put.key()), put.subject(), put.generation());
  }

  /** The row that a record's value spells out, or null if its side file is gone. */
  Row spelled(Change change) {
    Value value = ((Change.Put) change).value();
    return value instanceof Value.InFile side
        ? inFile(side.file().toString())
        : parse(((Value.InMemory) value).bytes().toByteArray());
  }

  @Override
  public void moveIn(Value.InFile staged, String name) {
    // A real upload is renamed from another folder, so no draft may be left in this one.
    try (Disk.File file = folder.get().draft(name)) {
      file.append(staged.file().toString().getBytes(UTF_8));
      file.sync();
    }
    folder.get().sync();
  }

  @Override
  public Value.InFile value(String name, long size) {
    return new Value.InFile(Path.of(name), size);
  }

  private Row inFile(String name) {
    byte[] bytes = folder.get().contents(name);
    return bytes == null ? null : parse(bytes);
  }

  private static Row parse(byte[] value) {
    return spelledIn(value).findFirst().orElse(null);
  }
}
