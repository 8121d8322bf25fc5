package dev.cenotaph.authority.state;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.Parser;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.Spending;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Holds, waiting requests, batches, events, marks and their indexes, in the table that {@link
 * ProgressTable} uses. Their keys start with capital letters, so that they never collide with that
 * class's.
 */
public final class ControlRecords {
  private static final byte HOLD = 'H';
  private static final byte REQUEST = 'R';
  private static final byte EVENT = 'E';
  private static final byte OUTCOME = 'O';
  private static final byte MARK = 'M';
  private static final byte STAMP = 'S';
  private static final byte BATCH = 'F';
  private static final byte SPENDING = 'G';

  /** Finds ranges of numbers by a text, newest first. */
  public enum Index {
    HOLDS_BY_SUBJECT('A'),
    REQUESTS_BY_SUBJECT('B'),
    REQUESTS_BY_TICKET('C'),
    ERASURES_BY_TICKET('D'),
    /** The erasures for which a store was called with an identifier that a live subject had too. */
    CALLS_BY_SHARER('I');

    private final byte kind;

    Index(char kind) {
      this.kind = (byte) kind;
    }
  }

  private final Table table;

  ControlRecords(Table table) {
    this.table = table;
  }

  public void put(Hold hold) {
    table.put(ProgressTable.key(HOLD, 0, hold.getNumber()), hold.toByteArray());
  }

  public void put(HeldRequest request) {
    table.put(ProgressTable.key(REQUEST, 0, request.getNumber()), request.toByteArray());
  }

  void put(Event event) {
    table.put(ProgressTable.key(EVENT, 0, event.getNumber()), event.toByteArray());
  }

  public void put(String once, Outcome outcome) {
    table.put(prefix(OUTCOME, once), outcome.toByteArray());
  }

  public void stamp(String target, long revision) {
    table.put(prefix(STAMP, target), Longs.toByteArray(revision));
  }

  /** The revision at which a call on the target was last judged, or 0. */
  public long stampOf(String target) {
    byte[] value = table.get(prefix(STAMP, target));
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  void put(Mark mark) {
    table.put(ProgressTable.key(MARK, 0, mark.getNumber()), Longs.toByteArray(mark.getId()));
  }

  boolean has(Mark mark) {
    return Arrays.equals(
        table.get(ProgressTable.key(MARK, 0, mark.getNumber())), Longs.toByteArray(mark.getId()));
  }

  public Hold hold(long number) {
    return get(HOLD, number, Hold.parser());
  }

  public HeldRequest request(long number) {
    return get(REQUEST, number, HeldRequest.parser());
  }

  public void put(RequestBatch batch) {
    table.put(ProgressTable.key(BATCH, 0, batch.getNumber()), batch.toByteArray());
  }

  public Optional<RequestBatch> batch(long number) {
    return Optional.ofNullable(table.get(ProgressTable.key(BATCH, 0, number)))
        .map(value -> Io.call(() -> RequestBatch.parseFrom(value)));
  }

  public void put(String person, Spending spending) {
    table.put(prefix(SPENDING, person), spending.toByteArray());
  }

  public Spending spending(String person) {
    byte[] value = table.get(prefix(SPENDING, person));
    return value == null ? Spending.getDefaultInstance() : Io.call(() -> Spending.parseFrom(value));
  }

  Event event(long number) {
    return get(EVENT, number, Event.parser());
  }

  public Optional<Outcome> outcome(String once) {
    return Optional.ofNullable(table.get(prefix(OUTCOME, once)))
        .map(value -> Io.call(() -> Outcome.parseFrom(value)));
  }

  public void index(Index index, String text, long first, long last) {
    table.put(
        Bytes.concat(prefix(index.kind, text), Longs.toByteArray(~first)), Longs.toByteArray(last));
  }

  /** The highest numbers under a text that are at most {@code through}, up to a limit. */
  public Positions find(Index index, String text, long through, int limit) {
    byte[] prefix = prefix(index.kind, text);
    List<Long> found = new ArrayList<>();
    table.scan(
        Bytes.concat(prefix, Longs.toByteArray(~through)),
        (key, value) -> {
          if (key.length != prefix.length + Long.BYTES
              || !Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
            return false;
          }
          long first = ~ByteBuffer.wrap(key).getLong(prefix.length);
          long last = Math.min(through, Longs.fromByteArray(value));
          LongStream.iterate(last, at -> at >= first, at -> at - 1)
              .limit(limit - found.size())
              .forEach(found::add);
          return found.size() < limit;
        });
    return Positions.of(Longs.toArray(found));
  }

  private <T> T get(byte kind, long number, Parser<T> parser) {
    byte[] value = table.get(ProgressTable.key(kind, 0, number));
    checkState(value != null, "The table lacks record %s of kind %s", number, (char) kind);
    return Io.call(() -> parser.parseFrom(value));
  }

  /** No text holds a zero byte, so none is a prefix of another. */
  private static byte[] prefix(byte kind, String text) {
    return Bytes.concat(new byte[] {kind}, text.getBytes(UTF_8), new byte[1]);
  }
}
