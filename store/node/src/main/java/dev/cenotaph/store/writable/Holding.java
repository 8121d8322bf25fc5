package dev.cenotaph.store.writable;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.ReplicationWire;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.v1.OfferRequest;
import dev.cenotaph.store.v1.Position;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How much of a shard survives in one place: a node's data with its log, or one of its backups. */
record Holding(String node, @Nullable Backup backup, LogMarker reaches, Lineage lineage) {
  static Holding from(String node, OfferRequest offer) {
    return new Holding(
        node,
        null,
        ReplicationWire.marker(offer.getReaches()),
        Lineage.from(offer.getLineageList()));
  }

  /** Among those that go equally far it takes the first. */
  static Optional<Holding> furthest(Stream<Holding> holdings) {
    return holdings.reduce((best, next) -> next.goesFurtherThan(best) ? next : best);
  }

  OfferRequest toOffer(int shard) {
    return OfferRequest.newBuilder()
        .setReaches(ReplicationWire.position(shard, reaches))
        .addAllLineage(lineage.toMessages())
        .build();
  }

  /** This one, which is a copy's own data, and then that copy's backups that are not set aside. */
  List<Holding> withBackups(CopyContext context) {
    List<Holding> all = new ArrayList<>(List.of(this));
    for (Backup each : context.backups().restorable()) {
      all.add(
          new Holding(
              node,
              each,
              each.marker(),
              lineage.includes(each.marker()) ? lineage : each.lineage()));
    }
    return all;
  }

  /**
   * The best that a copy can give to a repair of its shard, or of the heir that a question names.
   */
  static Holding bestOf(WritableCopy copy, Position question) {
    CopyIncarnation own = copy.current();
    int laidOut = copy.context().identity().store().shards();
    Predicate<Holding> fits =
        each -> {
          int held = each.backup == null ? own.store().heldModulus() : each.backup.heldModulus();
          return question.getHeir() == 0
              || (question.getHeir() - question.getShard()) % Math.max(laidOut, held) == 0;
        };
    Holding data = own.holding();
    return furthest(data.withBackups(copy.context()).stream().filter(fits))
        .orElse(new Holding(data.node, null, LogMarker.NONE, Lineage.NONE));
  }

  /** An earlier primary's log can be longer by writes that were never confirmed. */
  boolean goesFurtherThan(Holding other) {
    long epoch = epoch();
    long otherEpoch = other.epoch();
    boolean byOffset = epoch == 0 || otherEpoch == 0 || epoch == otherEpoch;
    return byOffset ? lastRecord() > other.lastRecord() : epoch > otherEpoch;
  }

  /** Whether it has every record of a copy that ends at this marker. */
  boolean contains(LogMarker copy) {
    return copy.equals(reaches)
        || (lineage.includes(reaches) && lineage.through(reaches.offset()).includesRecordsOf(copy));
  }

  /** Whether it has reached past a copy that ends at this marker, but by another way. */
  boolean hasGoneOnWithout(LogMarker copy) {
    return reaches.offset() > copy.offset() && lineage.includes(reaches) && !contains(copy);
  }

  /** A repair that was cut short has left the marker far beyond that, in an epoch with no log. */
  long lastRecord() {
    long end = reaches.offset();
    List<Lineage.Span> spans = lineage.spans();
    for (int i = spans.size() - 1;
        i > 0 && spans.get(i).after() == end && spans.get(i).last() == end;
        i--) {
      end = spans.get(i - 1).last();
    }
    return end;
  }

  /** The authority's number for the epoch that wrote the last record, or 0 if none is known. */
  private long epoch() {
    if (lastRecord() == 0 || !lineage.includes(reaches)) {
      return 0;
    }
    return lineage.until(lastRecord()).newest().number();
  }

  /**
   * Gets another node's holding ready to be swapped in.
   *
   * @throws IllegalStateException if it cannot be had
   */
  void fetchInto(DataFolder data, Io.Action transfer) throws IOException {
    try {
      transfer.run();
      if (data.incomingMarker().offset() < reaches.offset()) {
        throw new IOException("It sent less than it had offered");
      }
    } catch (IOException | StatusRuntimeException e) {
      data.tidy();
      throw new IllegalStateException(
          "Cannot fetch the copy of " + node + ", so nothing has changed. " + e.getMessage(), e);
    }
  }

  RepairReport.Copy describe() {
    String folder = backup == null ? null : backup.folder().toString();
    return new RepairReport.Copy(node, folder, lastRecord());
  }
}
