package dev.cenotaph.store.api;

import com.google.protobuf.MessageLite;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Page;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import dev.cenotaph.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads whose results stay in memory only while their caller has room for them.
 *
 * <p>What a read costs is known only once it has run, and reserving the most that it could would
 * turn small reads away. So it runs first. A result that finds no room is dropped, and the read
 * waits until the most is free, and passes the gate again. It waits outside the gate, because an
 * erasure waits for all that is inside.
 */
final class BoundedReads {
  /**
   * So many reads go to the gate uncounted, and as many again by their callers' shares. At 16 KiB
   * each, they leave half of the gate to writes.
   */
  private static final long PLACES = Settings.DEFAULT.memoryBytes() / (64 << 10);

  /** Roughly what a row occupies beyond its ids and its value, as objects or as JSON. */
  private static final int ROW_BYTES = 160;

  /** A page ends with the row that fills it. */
  private static final long MOST_PAGE_BYTES = Page.BYTES + Limits.VALUE_BYTES;

  /** With this many of a caller's reads waiting, a page of its is unlikely to find room. */
  private static final int HOPELESS_CALLS = 16;

  private static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

  /** A query, and the copy that is to run it. */
  record Read<T>(Store copy, Store.Query<T> query) {
    CompletableFuture<T> start(BooleanSupplier wanted) {
      return copy.read(query, wanted);
    }
  }

  /** As {@link Store#take}. */
  interface Jobs {
    CompletableFuture<List<StoredRow>> take(
        int max, Duration visibility, Duration wait, BooleanSupplier hasRoom);
  }

  record Take(Jobs from, int max, Duration visibility, Duration patience) {}

  private record Cost<T>(
      ToLongFunction<T> bytes, long mostBytes, int hopelessCalls, Consumer<T> drop) {}

  private final long fileBytes;
  private final ResourcePool places;
  private final AtomicInteger uncounted = new AtomicInteger();

  BoundedReads(Capacity capacity) {
    fileBytes = capacity.fileBytes();
    places = new ResourcePool("place at its gate", PLACES, 16 * PLACES);
  }

  /** Starts a read once its caller has a place at the gate, which it keeps until the read ends. */
  <T> CompletableFuture<T> atGate(Claim claim, Supplier<CompletableFuture<T>> read) {
    if (uncounted.incrementAndGet() <= PLACES) {
      return NOW.thenCompose(now -> read.get())
          .whenComplete((result, failure) -> uncounted.decrementAndGet());
    }
    uncounted.decrementAndGet();
    Claim place = places.claimLike(claim);
    return place
        .await(1, Size.SMALL)
        .thenCompose(turn -> read.get())
        .whenComplete((result, failure) -> place.close());
  }

  /** An open row, or none. A value in a file is sent a piece at a time. */
  CompletableFuture<Optional<OpenRow>> row(Caller caller, Read<Optional<OpenRow>> read) {
    return read(
        caller,
        read,
        new Cost<>(
            found -> found.map(open -> held(List.of(open.row()))).orElse(0L),
            Math.max(Limits.VALUE_BYTES, fileBytes),
            Integer.MAX_VALUE,
            found -> found.ifPresent(open -> Io.run(open::close))));
  }

  /** A page whose files are yet to be opened, one at a time. */
  CompletableFuture<Page> page(Caller caller, Read<Page> read) {
    return page(caller, read, page -> held(page.rows()));
  }

  <T extends MessageLite> CompletableFuture<T> message(Caller caller, Read<T> read) {
    return page(caller, read, MessageLite::getSerializedSize);
  }

  /** Gives nothing rather than wait for room, for a caller that can ask again in smaller parts. */
  <T extends MessageLite> CompletableFuture<Optional<T>> messageIfRoom(
      Caller caller, Read<T> read) {
    return ifRoom(
        caller,
        read,
        new Cost<>(MessageLite::getSerializedSize, MOST_PAGE_BYTES, HOPELESS_CALLS, dropped -> {}));
  }

  /**
   * Jobs that were dropped would stay hidden and count as delivered, so a take asks for room before
   * it runs. They are taken on one thread, so at most one page goes over the limit.
   *
   * @param sender for the thread that a long answer holds; null if the answer needs none
   * @return a future whose cancellation ends the wait for jobs
   */
  CompletableFuture<List<StoredRow>> take(Claim claim, @Nullable Claim sender, Take take) {
    AtomicBoolean hadRoom = new AtomicBoolean(true);
    CompletableFuture<List<StoredRow>> first =
        take.from.take(
            take.max,
            take.visibility,
            take.patience,
            () -> {
              hadRoom.set(
                  claim.tryHold(0, Size.LARGE)
                      && (sender == null || sender.tryHold(0, Size.LARGE)));
              return hadRoom.get();
            });
    Supplier<CompletableFuture<List<StoredRow>>> again =
        () ->
            (sender == null ? NOW : sender.await(1, Size.LARGE))
                .thenCompose(
                    turn ->
                        take.from.take(take.max, take.visibility, Duration.ZERO, claim::isOpen));
    CompletableFuture<List<StoredRow>> jobs =
        first
            .thenCompose(
                taken -> {
                  claim.hold(length(taken));
                  return hadRoom.get()
                      ? first
                      : inTurn(claim, MOST_PAGE_BYTES, again, BoundedReads::length);
                })
            .thenApply(
                taken -> {
                  if (sender != null) {
                    sender.hold(length(taken) > Capacity.SMALL_BYTES ? 1 : 0);
                  }
                  return taken;
                });
    jobs.whenComplete((taken, failure) -> first.cancel(false));
    return jobs;
  }

  /** About how long an answer with these rows is. */
  static long length(List<StoredRow> rows) {
    long bytes = 0;
    for (StoredRow row : rows) {
      bytes += ROW_BYTES + row.subject().length() + row.key().length() + row.value().size();
    }
    return bytes;
  }

  private long held(List<StoredRow> rows) {
    long inFiles = 0;
    for (StoredRow row : rows) {
      inFiles += row.value() instanceof Value.InMemory ? 0 : row.value().size();
    }
    long piece = inFiles == 0 ? 0 : Math.max(fileBytes, Math.min(inFiles, GetCall.PIECE_BYTES));
    return length(rows) - inFiles + piece;
  }

  private <T> CompletableFuture<T> page(Caller caller, Read<T> read, ToLongFunction<T> cost) {
    return read(caller, read, new Cost<>(cost, MOST_PAGE_BYTES, HOPELESS_CALLS, page -> {}));
  }

  private <T> CompletableFuture<T> read(Caller caller, Read<T> read, Cost<T> cost) {
    Supplier<CompletableFuture<T>> again = () -> read.start(caller.waits());
    return ifRoom(caller, read, cost)
        .thenCompose(
            result ->
                result
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> inTurn(caller.memory(), cost.mostBytes, again, cost.bytes)));
  }

  private <T> CompletableFuture<Optional<T>> ifRoom(Caller caller, Read<T> read, Cost<T> cost) {
    Claim claim = caller.memory();
    Store.Query<Optional<T>> ifThereIsRoom =
        (engine, filter, budget) -> {
          if (claim.largeCallsWaiting() >= cost.hopelessCalls) {
            return Optional.empty();
          }
          T result = read.query.run(engine, filter, budget);
          long bytes = cost.bytes.applyAsLong(result);
          if (bytes <= Capacity.TINY_BYTES || claim.tryHold(bytes, Size.ofBytes(bytes))) {
            return Optional.of(result);
          }
          cost.drop.accept(result);
          return Optional.empty();
        };
    return atGate(claim, () -> read.copy.read(ifThereIsRoom, caller.waits()));
  }

  private static <T> CompletableFuture<T> inTurn(
      Claim claim, long mostBytes, Supplier<CompletableFuture<T>> read, ToLongFunction<T> cost) {
    return claim
        .await(mostBytes, Size.LARGE)
        .thenCompose(room -> read.get())
        .whenComplete(
            (result, failure) -> claim.hold(failure == null ? cost.applyAsLong(result) : 0));
  }
}
