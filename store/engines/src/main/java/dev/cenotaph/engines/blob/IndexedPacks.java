package dev.cenotaph.engines.blob;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Changes;
import dev.cenotaph.engines.PackedPut;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.WriteBehind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Updates the index and the packs together under one lock, which the engine loop and the collector
 * share.
 */
final class IndexedPacks {
  /** A row as the index had it, and the place of a copy of its bytes. */
  record Move(StoredRow from, Extent to) {}

  private final RowEngine index;
  private final Packs packs;
  private final WriteBehind behind;
  private final Packs.Writer writer;
  private final Lock turn = new ReentrantLock(true);

  IndexedPacks(RowEngine index, Packs packs, WriteBehind behind) {
    this.behind = behind;
    this.index = index;
    this.packs = packs;
    writer = packs.new Writer(behind);
  }

  void apply(List<Change> changes) throws IOException {
    inTurn(
        () -> {
          var placing = new Placing();
          Changes.visit(changes, placing);
          index.apply(placing.indexed);
          return true;
        });
  }

  /** Finds a place for each blob, and turns its change into one for the index. */
  private final class Placing implements Changes.Visitor {
    final List<Change> indexed = new ArrayList<>();

    @Override
    public void put(PackedPut put) throws IOException {
      Extent borrowed = packs.borrow(put);
      add(put.toChange(), borrowed == null ? writer.add(put.value()) : borrowed);
    }

    @Override
    public void keyed(PackedPut put, Change change) throws IOException {
      put(put);
    }

    @Override
    public void other(Change change) throws IOException {
      if (change instanceof Change.Put put) {
        add(put, writer.add(put.value()));
      } else {
        indexed.add(change);
      }
    }

    private void add(Change.Put put, Extent place) {
      indexed.add(
          new Change.Put(
              put.offset(), put.subject(), put.generation(), put.key(), place.toValue()));
    }
  }

  /** See {@link Packs#endLoan}. */
  void endLoan() throws IOException {
    inTurn(
        () -> {
          packs.endLoan();
          return true;
        });
  }

  /** Leaves alone a row that has been replaced or removed since it was copied. */
  void move(List<Move> moves) throws IOException {
    inTurn(
        () -> {
          List<Change> moved = new ArrayList<>();
          for (Move move : moves) {
            StoredRow row = move.from();
            if (index.get(row.subject(), row.key(), subject -> 0).equals(Optional.of(row))) {
              moved.add(
                  new Change.Put(
                      row.offset(),
                      row.subject(),
                      row.generation(),
                      row.key(),
                      move.to().toValue()));
            }
          }
          index.apply(moved);
          return true;
        });
  }

  /** Seals every blob so far, and gives the sealed packs, in which no write will land any more. */
  Map<Long, Long> seal() throws IOException {
    behind.catchUp();
    return inTurn(
        () -> {
          writer.seal();
          return packs.sealed();
        });
  }

  void flush() throws IOException {
    seal();
    packs.sync();
    index.flush();
  }

  <T> T inTurn(Io.Call<T> change) throws IOException {
    turn.lock();
    try {
      return change.call();
    } finally {
      turn.unlock();
    }
  }
}
