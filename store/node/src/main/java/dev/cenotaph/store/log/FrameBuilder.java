package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives records their offsets, and encodes them into one frame after another. For one thread. */
public final class FrameBuilder {
  /** An upload's value, which must become the side file of the record at this offset. */
  record Staged(Value.InFile value, long offset) {}

  /** A frame, and the values that must be in the log's folder before anyone is given it. */
  record Sealed(Frame frame, List<Staged> staged) {}

  private final int frameBytes;
  private final byte[] buffer;
  private final List<Staged> staged = new ArrayList<>();
  private CodedOutputStream out;
  private long after;
  private long offset;
  private long highestFence;
  private long lowestFence = Long.MAX_VALUE;

  FrameBuilder(LogSizes sizes, long after) {
    frameBytes = sizes.frameBytes();
    buffer = new byte[frameBytes + sizes.recordBytes()];
    out = CodedOutputStream.newInstance(buffer);
    this.after = after;
    offset = after;
  }

  public long nextOffset() {
    return offset + 1;
  }

  /** Adds a record whose offset is the {@link #nextOffset}. */
  public void add(Change record) throws IOException {
    RecordCodec.encode(record, offset++, out);
    if (record instanceof Change.Put put && put.value() instanceof Value.InFile value) {
      staged.add(new Staged(value, offset));
    }
  }

  /**
   * Adds a plain write of {@link dev.cenotaph.protocol.PackedWrites} by copying its bytes.
   *
   * @param continues whether the record before has the same sender and the id before
   */
  public void addPacked(
      byte[] bytes, int start, int end, @Nullable Sender sender, long id, boolean continues)
      throws IOException {
    RecordCodec.encodePacked(bytes, start, end, sender, id, continues, out);
    offset++;
  }

  /** Notes that the frame holds a record which was admitted at this position. */
  void judgedAt(long fencePosition) {
    if (fencePosition != Append.UNJUDGED) {
      highestFence = Math.max(highestFence, fencePosition);
      lowestFence = Math.min(lowestFence, fencePosition);
    }
  }

  /**
   * Whether the frame should take no further batch. Stopping at half a frame leaves room for the
   * last one, so that few are split. An upload ends it too, since moving each in takes a sync.
   */
  boolean hasEnough() {
    return 2 * out.getTotalBytesWritten() >= frameBytes || !staged.isEmpty();
  }

  boolean isFull() {
    return out.getTotalBytesWritten() >= frameBytes;
  }

  /** Ends the frame, which must hold a record, and starts the next. */
  Sealed seal() {
    ByteString records = ByteString.copyFrom(buffer, 0, out.getTotalBytesWritten());
    var sealed =
        new Sealed(
            new Frame(after, offset, highestFence, records, lowestFence), List.copyOf(staged));
    staged.clear();
    out = CodedOutputStream.newInstance(buffer);
    after = offset;
    lowestFence = Long.MAX_VALUE;
    return sealed;
  }
}
