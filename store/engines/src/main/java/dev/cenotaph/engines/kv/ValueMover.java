package dev.cenotaph.engines.kv;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.BorrowedSegments;
import dev.cenotaph.participant.Throttle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import org.rocksdb.RocksDBException;

/**
 * Moves {@link BorrowedValues} into the table, for a purge.
 *
 * @param turn keeps out whatever deletes from the table without {@link Staging}
 */
record ValueMover(Rocks rocks, Table table, Staging staging, BorrowedSegments segments, Lock turn) {
  private static final int ROWS_PER_STEP = 4096;

  /** The engine loop may wait for these, which take about half a millisecond. */
  private static final int MOVES_PER_TURN = 128;

  private static final int BYTES_PER_STEP = 1 << 20;

  /** An entry as the table had it, and the value that it borrows. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Move(byte[] key, byte[] stored, ByteString value) {}

  private interface Found {
    void value(byte[] key, byte[] stored, BorrowedValues.Place place) throws IOException;
  }

  /**
   * How much {@link #moveThrough} will write. Overwritten values fill the segments, and cost
   * nothing.
   */
  long bytesThrough(long segment, Throttle throttle) throws IOException {
    var bytes = new AtomicLong();
    for (byte[] next = {}; next != null; throttle.rest()) {
      byte[] from = next;
      next =
          rocks
              .call(
                  () ->
                      find(
                          from,
                          segment,
                          (key, stored, place) ->
                              bytes.addAndGet(
                                  key.length + stored.length + place.extent().length())))
              .orElse(null);
    }
    return bytes.get();
  }

  /** Moves every value of the segments with names up to this one. Their rows must not be staged. */
  void moveThrough(long segment, Throttle throttle) throws IOException {
    try (Batch batch = rocks.newBatch()) {
      for (byte[] next = {}; next != null; throttle.rest()) {
        byte[] from = next;
        List<Move> moves = new ArrayList<>();
        BorrowedSegments.Reader values = segments.new Reader();
        Found read =
            (key, stored, place) -> moves.add(new Move(key, stored, place.readWith(values)));
        next = rocks.call(() -> find(from, segment, read)).orElse(null);
        throttle.wrote(moves.stream().mapToLong(move -> move.value().size()).sum());
        for (int first = 0, end; first < moves.size(); first = end) {
          end = endOfTurn(moves, first);
          write(moves.subList(first, end), batch);
        }
      }
    }
  }

  /** Visits one step's values, with no lock held, and gives the key at which the next starts. */
  private Optional<byte[]> find(byte[] from, long segment, Found found)
      throws RocksDBException, IOException {
    try (Scanner entries = table.inOrder()) {
      long bytes = 0;
      int rows = 0;
      for (boolean more = entries.seek(new byte[0], from); more; more = entries.next()) {
        if (++rows > ROWS_PER_STEP || bytes >= BYTES_PER_STEP) {
          return Optional.of(entries.key());
        }
        if (BorrowedValues.isPlace(entries.secondLong())) {
          byte[] stored = entries.value();
          BorrowedValues.Place place = BorrowedValues.Place.of(stored);
          if (place.segment() <= segment) {
            found.value(entries.key(), stored, place);
            bytes += place.extent().length();
          }
        }
      }
      return Optional.empty();
    }
  }

  private static int endOfTurn(List<Move> moves, int first) {
    int end = first + 1;
    while (end < Math.min(moves.size(), first + MOVES_PER_TURN)
        && Staging.shareABin(moves.get(first).key(), moves.get(end).key())) {
      end++;
    }
    return end;
  }

  /**
   * Leaves alone a row that has been replaced or removed since it was read. A change that is still
   * staged reaches the table later, and so wins too.
   */
  private void write(List<Move> moves, Batch batch) throws IOException {
    turn.lock();
    try {
      rocks.call(
          () ->
              staging.whileHeldBack(
                  moves.get(0).key(),
                  () -> {
                    List<byte[]> now = table.getAll(moves.stream().map(Move::key).toList());
                    batch.begin();
                    for (int i = 0; i < moves.size(); i++) {
                      if (Arrays.equals(now.get(i), moves.get(i).stored())) {
                        add(moves.get(i), batch);
                      }
                    }
                    batch.write();
                    return true;
                  }));
    } finally {
      turn.unlock();
    }
  }

  private void add(Move move, Batch batch) throws RocksDBException {
    ByteBuffer header = ByteBuffer.wrap(move.stored());
    ByteBuffer whole = batch.value(KeyValueEngine.HEADER_BYTES + move.value().size());
    move.value().copyTo(whole.putLong(header.getLong()).putLong(~header.getLong()));
    batch.put(table, move.key());
  }
}
