package dev.cenotaph.kafka.connector;

import dev.cenotaph.kafka.Label;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Drops all of a record but the gate's headers, as soon as it is unpacked. A fetch is bounded only
 * by its compressed size, and each header that is left unread keeps its whole record in memory.
 */
final class LabelOnly implements Deserializer<Void> {
  private static final int LONGEST_LABEL = 256;

  @Override
  public @Nullable Void deserialize(String topic, byte[] data) {
    return null;
  }

  @Override
  public @Nullable Void deserialize(String topic, Headers headers, ByteBuffer data) {
    Header label = headers.lastHeader(Label.HEADER);
    byte[] text = label == null ? null : label.value();
    boolean probe = headers.lastHeader(Label.PROBE_HEADER) != null;
    for (var all = headers.iterator(); all.hasNext(); all.remove()) {
      all.next();
    }
    if (text != null && text.length <= LONGEST_LABEL) {
      headers.add(Label.HEADER, text);
    }
    if (probe) {
      headers.add(Label.PROBE_HEADER, new byte[0]);
    }
    return null;
  }
}
