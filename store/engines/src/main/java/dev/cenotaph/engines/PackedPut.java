package dev.cenotaph.engines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A put whose subject, key and value are ranges of one array. Whoever fills it uses it again for
 * the next put, so a receiver must neither keep it nor change it.
 */
public final class PackedPut {
  public byte[] bytes = {};
  public long offset;
  public long generation;
  public int subjectAt;
  public int subjectLength;
  public int keyAt;
  public int keyLength;
  public int valueAt;
  public int valueLength;

  /** The file of the log that holds these bytes, if the engine may borrow from it. */
  public @Nullable LogSegment segment;

  /** The position in that file which the start of the array stands for. */
  public long bytesInSegmentAt;

  // As in a stamp.
  public @Nullable Sender sender;
  public long id;
  public boolean continues;

  /** A copy of the put's row, without its stamp. */
  public static PackedPut of(Change.Put put) throws IOException {
    var packed = new PackedPut();
    byte[] ids = (put.subject() + put.key()).getBytes(ISO_8859_1);
    ByteString value = put.value().load();
    packed.bytes = Arrays.copyOf(ids, ids.length + value.size());
    value.copyTo(packed.bytes, ids.length);
    packed.offset = put.offset();
    packed.generation = put.generation();
    packed.subjectLength = put.subject().length();
    packed.keyAt = packed.subjectLength;
    packed.keyLength = put.key().length();
    packed.valueAt = ids.length;
    packed.valueLength = value.size();
    return packed;
  }

  public String subject() {
    return new String(bytes, subjectAt, subjectLength, ISO_8859_1);
  }

  public String key() {
    return new String(bytes, keyAt, keyLength, ISO_8859_1);
  }

  /** The value stays in the array, since engines copy it. */
  public Value value() {
    return new Value.InMemory(UnsafeByteOperations.unsafeWrap(bytes, valueAt, valueLength));
  }

  public Change.Put toChange() {
    Stamp stamp = sender == null ? null : new Stamp(sender, id, continues, null);
    return new Change.Put(offset, subject(), generation, key(), value(), stamp);
  }
}
