package dev.cenotaph.simulation.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Checksum;
import dev.cenotaph.core.Disk;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.log.ValueStore;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns rows into writes and back, and stands in for staged uploads. A value spells out its row.
 * Some values count as large, so that they take the way through side files.
 */
record SimValues(Supplier<Disk> folder) implements ValueStore {
  private static final int LARGE_ONE_IN = 7;

  static Write write(Row row) {
    String text = row.id() + " " + row.subject() + " " + row.generation();
    byte[] bytes = text.getBytes(UTF_8);
    Value value =
        row.id() % LARGE_ONE_IN == 0
            ? new Value.InFile(Path.of(text), bytes.length, Checksum.of(ByteBuffer.wrap(bytes)))
            : new Value.InMemory(ByteString.copyFrom(bytes));
    return new Write(row.id(), row.subject(), row.generation(), Long.toString(row.id()), value);
  }

  static Row row(Write write) {
    return new Row(write.id(), write.subject(), write.generation());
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
        : parse(((Value.InMemory) value).bytes().toStringUtf8());
  }

  /** The rows of all side files, whether or not a record names them. */
  Stream<Row> inFiles() {
    return folder.get().list().stream().filter(name -> !name.endsWith(".new")).map(this::inFile);
  }

  @Override
  public void moveIn(Value.InFile staged, String name) {
    folder.get().replace(name, staged.file().toString().getBytes(UTF_8));
  }

  @Override
  public Value.InFile value(String name, long size) {
    return new Value.InFile(Path.of(name), size);
  }

  private Row inFile(String name) {
    byte[] bytes = folder.get().contents(name);
    return bytes == null ? null : parse(new String(bytes, UTF_8));
  }

  private static Row parse(String text) {
    List<String> words = Splitter.on(' ').splitToList(text);
    return new Row(Long.parseLong(words.get(0)), words.get(1), Long.parseLong(words.get(2)));
  }
}
