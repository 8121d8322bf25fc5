package dev.cenotaph.store.log;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.participant.Claim;
import dev.cenotaph.participant.Gate;
import dev.cenotaph.participant.Writes;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The records of some frames, which stay bytes on their way through the gate and into the engine.
 * Their side files are known to be sound. For one thread at a time.
 */
public final class Records extends Changes {
  private volatile List<Frame> frames;
  private final ValueFiles files;
  private int size;
  private int rows;
  private long valueBytes;

  private Records(List<Frame> frames, ValueFiles files) {
    this.frames = frames;
    this.files = files;
  }

  /** Those of a frame that this copy has just made, and so need not check. */
  static Records own(Frame frame, ValueFiles files) {
    var records = new Records(List.of(frame), files);
    records.size = (int) (frame.last() - frame.after());
    return records;
  }

  /** Throws unless every record can be decoded, and every side file is sound. */
  public static Records checked(List<Frame> frames, ValueFiles files) throws IOException {
    var records = new Records(frames, files);
    for (Frame frame : frames) {
      for (var record = new RecordCursor(frame); record.next(); ) {
        records.check(record);
      }
    }
    return records;
  }

  /** Takes the same frames again, now that they say where they are stored. */
  public void storedAs(List<Frame> stored) {
    frames = stored;
  }

  private void check(RecordCursor record) throws IOException {
    size++;
    rows += record.hasRow() ? 1 : 0;
    if (record.isPlainPut()) {
      valueBytes += record.fields.valueLength;
    } else if (record.toChange((offset, bytes, crc) -> files.verified(offset, bytes, crc))
        instanceof Change.Put put) {
      valueBytes += put.value().size();
    }
  }

  @Override
  public int size() {
    return size;
  }

  public long valueBytes() {
    return valueBytes;
  }

  /** The records that the gate must judge. */
  public List<Claim> claims() {
    return new Claims();
  }

  @Override
  protected void showTo(Visitor visitor) throws IOException {
    for (Frame frame : frames) {
      for (var record = new RecordCursor(frame); record.next(); ) {
        if (record.isPlainPut()) {
          visitor.put(record.fields);
        } else if (record.type() == RecordCodec.PUT) {
          visitor.keyed(record.fields, toChange(record));
        } else {
          visitor.other(toChange(record));
        }
      }
    }
  }

  private Change toChange(RecordCursor record) throws IOException {
    return record.toChange((offset, bytes, crc) -> files.adopted(offset, bytes));
  }

  private final class Claims extends AbstractList<Claim> implements Gate.Packed {
    private final Supplier<List<Claim>> decoded =
        Suppliers.memoize(() -> ImmutableList.copyOf(Iterables.filter(Records.this, Claim.class)));

    @Override
    public int size() {
      return rows;
    }

    @Override
    public Claim get(int index) {
      return decoded.get().get(index);
    }

    @Override
    public List<Claim> doubtful(Writes.Fences fences) {
      List<Claim> found = new ArrayList<>();
      for (Frame frame : frames) {
        Io.run(() -> addDoubtful(frame, fences, found));
      }
      return found;
    }

    private void addDoubtful(Frame frame, Writes.Fences fences, List<Claim> found)
        throws IOException {
      for (var record = new RecordCursor(frame); record.next(); ) {
        PackedPut row = record.fields;
        if (record.hasRow()
            && !fences.isFirst(row.generation, row.bytes, row.subjectAt, row.subjectLength)) {
          found.add((Claim) toChange(record));
        }
      }
    }
  }
}
