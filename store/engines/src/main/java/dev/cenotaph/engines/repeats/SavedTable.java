package dev.cenotaph.engines.repeats;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.engines.format.SavedWrites;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SavedWrites} whose keys pass one at a time, since as one message they would take several
 * times the table's memory. They can be gone through once.
 */
public record SavedTable(SavedWrites head, Iterator<SavedKey> keys) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** The keys are read as they are asked for, and may then throw an unchecked I/O exception. */
  public static SavedTable read(InputStream encoded) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(encoded, BUFFER_BYTES);
    UnknownFieldSet.Builder head = UnknownFieldSet.newBuilder();
    int tag = in.readTag();
    while (tag != 0 && WireFormat.getTagFieldNumber(tag) != SavedWrites.KEYS_FIELD_NUMBER) {
      head.mergeFieldFrom(tag, in);
      tag = in.readTag();
    }
    Iterator<SavedKey> keys =
        new AbstractIterator<>() {
          @Override
          protected @Nullable SavedKey computeNext() {
            return in.getLastTag() == 0 ? endOfData() : Io.call(() -> readKey(in));
          }
        };
    return new SavedTable(SavedWrites.parseFrom(head.build().toByteString()), keys);
  }

  private static SavedKey readKey(CodedInputStream in) throws IOException {
    SavedKey key = in.readMessage(SavedKey.parser(), ExtensionRegistryLite.getEmptyRegistry());
    in.readTag();
    return key;
  }

  public void writeTo(OutputStream out) throws IOException {
    CodedOutputStream coded = CodedOutputStream.newInstance(out, BUFFER_BYTES);
    head.writeTo(coded);
    while (keys.hasNext()) {
      coded.writeMessage(SavedWrites.KEYS_FIELD_NUMBER, keys.next());
    }
    coded.flush();
  }

  public long[] owners() {
    return Streams.stream(keys).mapToLong(KeyOwners::of).toArray();
  }

  public SavedTable without(LongPredicate erased) {
    return new SavedTable(head, Iterators.filter(keys, key -> !erased.test(KeyOwners.of(key))));
  }
}
