package dev.cenotaph.authority.audit;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Protobuf messages stored by number, under one key prefix of a table. No instance's prefix may be
 * a prefix of another's.
 */
final class NumberedMessages<T extends MessageLite> {
  private final Table table;
  private final byte[] prefix;
  private final Parser<T> parser;

  NumberedMessages(Table table, String prefix, Parser<T> parser) {
    this.table = table;
    this.prefix = prefix.getBytes(StandardCharsets.US_ASCII);
    this.parser = parser;
  }

  void put(long number, T message) {
    table.put(key(number), message.toByteArray());
  }

  Optional<T> get(long number) {
    return Optional.ofNullable(table.get(key(number))).map(this::parse);
  }

  /** Up to {@code limit} of the messages whose numbers follow this one. */
  SortedMap<Long, T> after(long number, int limit) {
    SortedMap<Long, T> found = new TreeMap<>();
    table.scan(
        key(number + 1),
        (key, value) -> {
          if (Arrays.mismatch(key, prefix) != prefix.length) {
            return false;
          }
          found.put(ByteBuffer.wrap(key).getLong(prefix.length), parse(value));
          return found.size() < limit;
        });
    return found;
  }

  /** Stores a message under the number after {@link #count}, and gives that number. */
  long append(T message) {
    long number = count() + 1;
    put(number, message);
    table.put(key(0), Longs.toByteArray(number));
    return number;
  }

  /** How many messages were appended. */
  long count() {
    byte[] stored = table.get(key(0));
    return stored == null ? 0 : Longs.fromByteArray(stored);
  }

  Optional<T> last() {
    long count = count();
    return count == 0 ? Optional.empty() : get(count);
  }

  private T parse(byte[] value) {
    return Io.call(() -> parser.parseFrom(value));
  }

  private byte[] key(long number) {
    return Bytes.concat(prefix, Longs.toByteArray(number));
  }
}
