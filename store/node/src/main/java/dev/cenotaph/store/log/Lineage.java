package dev.cenotaph.store.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cenotaph.core.Disk;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.v1.LogMark;
import dev.cenotaph.store.v1.EpochSpan;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which epoch wrote which offsets of a shard, oldest first, across every log that it has had. An
 * offset alone cannot say whether one copy contains another, since a copy that was left behind by a
 * repair has records that no later log holds. Each copy keeps the lineage beside its data, so it
 * outlives the log.
 */
public record Lineage(int format, List<Span> spans) {
  static final int FORMAT = 1;
  static final String FILE = "lineage.json";

  /** One epoch is added at each start, and the oldest are forgotten beyond this many. */
  static final int MAX_EPOCHS = 10_000;

  public static final Lineage NONE = of(List.of());

  /**
   * An epoch's records come after one offset, and end at another. The newest may have no end.
   *
   * @param number the authority's; 0 in a shard that has only had one copy
   */
  public record Span(long epochId, long after, long last, long number) {
    /** A new epoch, whose id is drawn as an odd number. */
    static Span begun(long oddId, boolean vouched, long after, long number) {
      return new Span(vouched ? 2 * oddId : oddId, after, Long.MAX_VALUE, number);
    }

    /**
     * Whether copies that had kept running showed, as this epoch began, that nothing past {@link
     * #after} had been confirmed. Only such an epoch has an even id, so the fact goes wherever the
     * lineage does, even through a node of an earlier release.
     */
    public boolean vouchedFor() {
      return epochId % 2 == 0;
    }
  }

  public Lineage {
    Formats.check(format, FORMAT);
    checkArgument(spans != null, "a lineage needs its spans");
  }

  static Lineage of(List<Span> spans) {
    return new Lineage(FORMAT, List.copyOf(spans));
  }

  /** All that is known of a copy whose lineage is lost. */
  public static Lineage endingAt(LogMarker marker) {
    return of(List.of(new Span(marker.logId(), 0, marker.offset(), 0)));
  }

  public static Lineage from(List<EpochSpan> sent) {
    return of(
        sent.stream()
            .map(s -> new Span(s.getEpochId(), s.getAfter(), s.getLast(), s.getNumber()))
            .toList());
  }

  public List<EpochSpan> toMessages() {
    return spans.stream()
        .map(
            span ->
                EpochSpan.newBuilder()
                    .setEpochId(span.epochId())
                    .setAfter(span.after())
                    .setLast(span.last())
                    .setNumber(span.number())
                    .build())
        .toList();
  }

  /** The lineage that a folder keeps, or {@link #NONE}. */
  public static Lineage read(Disk folder) {
    return JsonFiles.read(folder, FILE, Lineage.class).orElse(NONE);
  }

  public void write(Disk folder) {
    JsonFiles.write(folder, FILE, this);
  }

  /** Whether everything up to the marker belongs to this lineage. */
  public boolean includes(LogMarker marker) {
    return spans.stream()
        .anyMatch(span -> span.epochId() == marker.logId() && marker.offset() <= span.last());
  }

  /** The same, for data that names no epoch until it has taken a record. */
  public boolean includesRecordsOf(LogMarker data) {
    return data.offset() == 0 || includes(data);
  }

  /**
   * Whether it has accepted the loss of a log that ends at this marker. Any other records that it
   * lacks were never confirmed.
   */
  public boolean wasRepairedWithout(LogMarker end) {
    return !includesRecordsOf(end)
        && newest().after() - end.offset() > WriteLog.OFFSETS_SKIPPED / 2;
  }

  /**
   * Whether a later epoch began short of this committed mark, with no repair since. Only disks that
   * were put back can cause that. A lineage that is merely behind the mark does not.
   */
  public boolean dropped(LogMark committed) {
    return cutBy(committed, committed.getOffset()).isPresent();
  }

  /**
   * The same for what the mark says was written, unless that later epoch is vouched for. A power
   * cut during the syncs leaves the same traces as disks that were put back to before them.
   */
  public boolean mayHaveDropped(LogMark mark) {
    return cutBy(mark, mark.getWritten()).filter(next -> !next.vouchedFor()).isPresent();
  }

  /** The epoch that followed a mark's, if it began short of an offset. */
  private Optional<Span> cutBy(LogMark mark, long offset) {
    int next = Lists.transform(spans, Span::epochId).lastIndexOf(mark.getEpochId()) + 1;
    if (next == 0 && mark.getEpoch() > 0) {
      next = Iterables.indexOf(spans, span -> span.number() > mark.getEpoch());
    }
    boolean cut =
        next > 0
            && next < spans.size()
            && spans.get(next).after() < offset
            && newest().after() - offset < WriteLog.OFFSETS_SKIPPED / 2;
    return cut ? Optional.of(spans.get(next)) : Optional.empty();
  }

  /** The lineage of a copy that ends at this offset. */
  public Lineage through(long end) {
    return of(
        spans.stream()
            .skip(Math.max(0, spans.size() - MAX_EPOCHS))
            .map(
                s ->
                    new Span(
                        s.epochId(), Math.min(s.after(), end), Math.min(s.last(), end), s.number()))
            .toList());
  }

  /** This lineage, and then an epoch that begins at the marker and has written nothing. */
  public Lineage thenEmptyAt(LogMarker start) {
    return then(start.offset(), start);
  }

  /** This lineage, and then an epoch that begins after an offset and ends at the marker. */
  public Lineage then(long after, LogMarker end) {
    Span next = new Span(end.logId(), after, end.offset(), 0);
    return of(Stream.concat(spans.stream(), Stream.of(next)).toList());
  }

  /** The same epochs, as a shard that has never had a takeover would list them. */
  public Lineage unnumbered() {
    return of(spans.stream().map(s -> new Span(s.epochId(), s.after(), s.last(), 0)).toList());
  }

  public Span newest() {
    return spans.get(spans.size() - 1);
  }

  /** The part of this lineage that ends with the first epoch to reach an offset. */
  public Lineage until(long offset) {
    int first = Iterables.indexOf(spans, span -> span.last() >= offset);
    return of(spans.subList(0, first + 1)).through(offset);
  }

  /** The epoch that wrote the record at this offset, or the first if there is no such record. */
  public long writerOf(long offset) {
    return spanOf(offset).epochId();
  }

  /**
   * The record at this offset, named with the epoch that wrote it. A repaired log starts at an
   * offset that no record has, and that is named with the first epoch that begins there. A later
   * one may yet be cut off.
   */
  public LogMark markAt(long offset) {
    Span span = spanOf(offset);
    if (offset > span.last()) {
      span = spans.stream().filter(each -> each.after() == offset).findFirst().orElse(span);
    }
    return LogMark.newBuilder()
        .setEpochId(span.epochId())
        .setEpoch(span.number())
        .setOffset(offset)
        .build();
  }

  private Span spanOf(long offset) {
    int i = spans.size() - 1;
    while (i > 0 && spans.get(i).after() >= offset) {
      i--;
    }
    return spans.get(i);
  }
}
