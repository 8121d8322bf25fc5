package dev.cenotaph.authority.progress;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.v1.SharedVerifications;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When each copy first confirmed each position. A copy has a record for each range that it
 * confirms, except that copies which confirm a short range {@link #together} share one. One thread
 * writes, and any may read what its view shows as confirmed.
 */
public final class Verifications {
  private static final byte OWN = 'v';
  private static final byte SHARED = 'V';

  /** It bounds the search for a shared record, so stored data depends on its never falling. */
  private static final int LONGEST_SHARED = 64;

  private static final int POSITIONS_CACHED = 32;

  /** A verification, which never changes, and the last position that it covers. */
  private record Span(Verification verification, long last) {
    boolean covers(long position) {
      return verification.getFirst() <= position && position <= last;
    }
  }

  private final Table table;
  private final ProgressTable records;

  /** By copy. A list reads neighbours, and one seek then serves them all. */
  private final Map<Integer, Span> lastRead = new ConcurrentHashMap<>();

  /** By position and copy. One search serves every store of an erasure. */
  private final Cache<Long, Map<Integer, Span>> sharedAt =
      CacheBuilder.newBuilder().maximumSize(POSITIONS_CACHED).build();

  /** For each span that may come to be shared, its copies' incarnations. */
  private final Map<Span, SortedMap<Integer, Long>> gathered = new LinkedHashMap<>();

  private boolean gathering;

  Verifications(Table table, ProgressTable records) {
    this.table = table;
    this.records = records;
  }

  /** Applies several receipts, and stores once what they say alike. */
  public <T> T together(Supplier<T> receipts) {
    gathering = true;
    T result = receipts.get();
    gathering = false;
    gathered.forEach(this::store);
    gathered.clear();
    return result;
  }

  void put(int copy, long last, Verification verification) {
    long first = verification.getFirst();
    if (!gathering || last - first >= LONGEST_SHARED) {
      putOwn(copy, new Span(verification, last));
      return;
    }
    // Counts that begin anywhere up to the range say the same of it.
    long countedFrom = verification.getCountedFrom();
    Verification alike =
        verification.toBuilder()
            .clearIncarnation()
            .setCountedFrom(countedFrom == 0 ? 0 : Math.max(countedFrom, first))
            .build();
    gathered
        .computeIfAbsent(new Span(alike, last), span -> new TreeMap<>())
        .put(copy, verification.getIncarnation());
  }

  private void putOwn(int copy, Span span) {
    table.put(ProgressTable.key(OWN, copy, span.last), span.verification.toByteArray());
  }

  private void store(Span span, SortedMap<Integer, Long> incarnations) {
    if (incarnations.size() == 1) {
      incarnations.forEach((copy, incarnation) -> putOwn(copy, of(span, incarnation)));
      return;
    }
    BitSet copies = new BitSet();
    incarnations.keySet().forEach(copies::set);
    SharedVerifications.Builder row =
        records.get(SHARED, 0, span.last, SharedVerifications.parser()).toBuilder();
    row.addGroupsBuilder()
        .setVerification(span.verification)
        .setCopies(ByteString.copyFrom(copies.toByteArray()))
        .addAllIncarnations(incarnations.values());
    table.put(ProgressTable.key(SHARED, 0, span.last), row.build().toByteArray());
  }

  private static Span of(Span shared, long incarnation) {
    return new Span(
        shared.verification.toBuilder().setIncarnation(incarnation).build(), shared.last);
  }

  /** Only for a position that the copy has confirmed. */
  Verification get(int copy, long position) {
    Span span = lastRead.get(copy);
    if (span == null || !span.covers(position)) {
      span = find(copy, position);
      lastRead.put(copy, span);
    }
    return span.verification;
  }

  private Span find(int copy, long position) {
    Map<Integer, Span> known = sharedAt.getIfPresent(position);
    Span span = known == null ? null : known.get(copy);
    if (span == null) {
      span = own(copy, position);
    }
    if (span == null) {
      known = shared(position);
      sharedAt.put(position, known);
      span = known.get(copy);
    }
    return span == null ? stillGathered(copy, position) : span;
  }

  private @Nullable Span own(int copy, long position) {
    AtomicReference<@Nullable Span> next = new AtomicReference<>();
    records.scan(
        OWN,
        copy,
        position,
        (last, value) -> {
          next.set(new Span(Io.call(() -> Verification.parseFrom(value)), last));
          return false;
        });
    Span span = next.get();
    return span != null && span.covers(position) ? span : null;
  }

  private Map<Integer, Span> shared(long position) {
    Map<Integer, Span> found = new HashMap<>();
    records.scan(
        SHARED,
        0,
        position,
        (last, value) -> {
          groups(value)
              .filter(group -> group.getVerification().getFirst() <= position)
              .forEach(group -> addCopies(group, last, found));
          return last + 1 < position + LONGEST_SHARED;
        });
    return found;
  }

  private static void addCopies(SharedVerifications.Group group, long last, Map<Integer, Span> to) {
    Span shared = new Span(group.getVerification(), last);
    Map<Long, Span> byIncarnation = new HashMap<>();
    Iterator<Long> incarnations = group.getIncarnationsList().iterator();
    BitSet.valueOf(group.getCopies().asReadOnlyByteBuffer()).stream()
        .forEachOrdered(
            copy ->
                to.put(
                    copy,
                    byIncarnation.computeIfAbsent(
                        incarnations.next(), incarnation -> of(shared, incarnation))));
  }

  private static Stream<SharedVerifications.Group> groups(byte[] row) {
    return Io.call(() -> SharedVerifications.parseFrom(row)).getGroupsList().stream();
  }

  /** No view shows such a confirmation yet, so only the writing thread comes here. */
  private Span stillGathered(int copy, long position) {
    return gathered.entrySet().stream()
        .filter(one -> one.getKey().covers(position) && one.getValue().containsKey(copy))
        .map(one -> of(one.getKey(), requireNonNull(one.getValue().get(copy))))
        .findAny()
        .orElseThrow(() -> new IllegalStateException("The table lacks a verification"));
  }

  /** Those of some positions that one of these copies first confirmed at or after a time. */
  public Positions since(Iterable<Integer> copies, Positions among, long epochMs) {
    Positions found =
        since(SHARED, 0, among, epochMs, row -> groups(row).map(one -> one.getVerification()));
    for (int copy : copies) {
      found =
          found.plus(
              since(
                  OWN,
                  copy,
                  among,
                  epochMs,
                  row -> Stream.of(Io.call(() -> Verification.parseFrom(row)))));
    }
    return among.intersect(found);
  }

  private Positions since(
      byte kind,
      int copy,
      Positions among,
      long epochMs,
      Function<byte[], Stream<Verification>> parse) {
    AtomicReference<Positions> found = new AtomicReference<>(Positions.NONE);
    long end = among.last() + (kind == SHARED ? LONGEST_SHARED : 0);
    records.scan(
        kind,
        copy,
        among.lowest(1).last(),
        (last, row) -> {
          parse
              .apply(row)
              .filter(range -> Math.max(range.getAtMs(), range.getReceivedAtMs()) >= epochMs)
              .forEach(range -> found.updateAndGet(Positions.range(range.getFirst(), last)::plus));
          return last < end;
        });
    return requireNonNull(found.get());
  }
}
