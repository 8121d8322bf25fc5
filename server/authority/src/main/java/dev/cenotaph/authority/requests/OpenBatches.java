package dev.cenotaph.authority.requests;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.cenotaph.authority.state.ControlRecords;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.SavedBatches;
import dev.cenotaph.core.Positions;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ObjIntConsumer;

/** Saves batches, and knows which of them still have requests, and when each is next due. */
final class OpenBatches {
  /** What is left of a cancelled batch is due by any clock. */
  private static final long AT_ONCE_MS = 1;

  private record Due(long atMs, long batch) {}

  private final ControlRecords records;
  private final NumberSet open;
  private final NumberSet unapproved;
  private final NavigableSet<Due> due =
      new TreeSet<>(Comparator.comparingLong(Due::atMs).thenComparingLong(Due::batch));

  OpenBatches(SavedBatches saved, ControlRecords records) {
    this.records = records;
    open = new NumberSet(saved.getOpen());
    unapproved = new NumberSet(saved.getUnapproved());
    open.all().minus(unapproved.all()).stream()
        .mapToObj(this::get)
        .map(OpenBatches::dueOf)
        .forEach(due::add);
  }

  SavedBatches.Builder saved() {
    return SavedBatches.newBuilder()
        .setOpen(open.all().toMessage())
        .setUnapproved(unapproved.all().toMessage());
  }

  RequestBatch get(long number) {
    return records.batch(number).orElseThrow();
  }

  void put(RequestBatch.Builder changed) {
    RequestBatch batch = changed.build();
    long number = batch.getNumber();
    records.batch(number).map(OpenBatches::dueOf).ifPresent(due::remove);
    records.put(batch);
    open.remove(number);
    unapproved.remove(number);
    if (batch.getLeft().getBoundsCount() > 0) {
      open.add(number);
      if (BrakeBook.lacksApproval(batch) && !BrakeBook.isCancelled(batch)) {
        unapproved.add(number);
      } else {
        due.add(dueOf(batch));
      }
    }
  }

  /** Changes each batch that any of these requests has been in, given how many of them have. */
  void count(List<HeldRequest> members, ObjIntConsumer<RequestBatch.Builder> change) {
    Multiset<Long> numbers = TreeMultiset.create();
    for (HeldRequest request : members) {
      numbers.add(request.getBatch(), request.getBatch() == 0 ? 0 : 1);
      numbers.addAll(request.getEarlierBatchesList());
    }
    numbers.forEachEntry(
        (number, times) -> {
          RequestBatch.Builder batch = get(number).toBuilder();
          change.accept(batch, times);
          put(batch);
        });
  }

  /** A cancelled batch that has yet to come to this request, which may have moved on to another. */
  Optional<RequestBatch> cancelling(long request) {
    return due.stream()
        .takeWhile(next -> next.atMs == AT_ONCE_MS)
        .map(next -> get(next.batch))
        .filter(batch -> Positions.from(batch.getLeft()).contains(request))
        .findFirst();
  }

  /** 0 if no batch waits for the time alone. */
  long nextDueMs(boolean onlyCancelled) {
    return next(onlyCancelled).map(Due::atMs).orElse(0L);
  }

  Optional<RequestBatch> dueAt(long nowMs, boolean onlyCancelled) {
    return next(onlyCancelled).filter(next -> next.atMs <= nowMs).map(next -> get(next.batch));
  }

  private Optional<Due> next(boolean onlyCancelled) {
    return due.stream().findFirst().filter(next -> !onlyCancelled || next.atMs == AT_ONCE_MS);
  }

  private static Due dueOf(RequestBatch batch) {
    return new Due(
        BrakeBook.isCancelled(batch) ? AT_ONCE_MS : Math.max(AT_ONCE_MS + 1, batch.getStartsAtMs()),
        batch.getNumber());
  }
}
