package dev.cenotaph.store.log;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a frame that this copy has just made. They are decoded when the first is asked
 * for, so that the engine's thread does that work and the rounds do not. For one thread at a time.
 */
final class OwnRecords extends AbstractList<Change> {
  private final Frame frame;
  private final ValueFiles files;
  private final ArrayList<Change> decoded = new ArrayList<>(0);

  OwnRecords(Frame frame, ValueFiles files) {
    this.frame = frame;
    this.files = files;
  }

  @Override
  public int size() {
    return (int) (frame.last() - frame.after());
  }

  @Override
  public Change get(int index) {
    return decoded().get(index);
  }

  @Override
  public Object[] toArray() {
    return decoded().toArray();
  }

  private List<Change> decoded() {
    if (decoded.isEmpty()) {
      decoded.ensureCapacity(size());
      Io.run(
          () ->
              RecordCodec.decodeWith(
                  frame, (offset, size, crc) -> files.adopted(offset, size), decoded));
    }
    return decoded;
  }
}
