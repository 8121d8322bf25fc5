package dev.cenotaph.store.writable;

import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.JournaledEngine;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.protocol.shards.Cuts;
import dev.cenotaph.protocol.v1.Cut;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.DataFolder;
import dev.cenotaph.store.data.Fencing;
import dev.cenotaph.store.data.Folders;
import dev.cenotaph.store.data.LostLogs;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.replication.Recovery;
import dev.cenotaph.store.v1.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a new log for a shard that may have lost writes, from the surviving copy that goes
 * furthest. Choosing and fetching that copy change nothing, so they may fail freely. On the upkeep
 * thread.
 */
final class Repair {

  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

  private final CopyContext context;
  private final DataFolder data;
  private final long recordedOffset;
  private final List<Holding> sources = new ArrayList<>();
  private final List<Holding> elsewhere = new ArrayList<>();
  private final List<Holding> otherLogs = new ArrayList<>();
  private final List<String> absent = new ArrayList<>();
  private final List<Holding> salvageable = new ArrayList<>();
  private final Fencing fences;
  private final Holding own;
  private final Holding ownLog;
  private final Holding best;
  private final boolean bestIsDamaged;
  private final @Nullable LogRemains remains;

  /**
   * Chooses the copy, and fetches it if it is another node's.
   *
   * @throws IllegalStateException if a better one may exist, or the chosen one cannot be had
   */
  Repair(CopyContext context, CopyIncarnation primary, Survivors survivors, RepairOptions options)
      throws IOException {
    this.context = context;
    data = context.data();
    fences = primary.store().fencing();
    own = primary.soundHolding();
    ownLog = LogRemains.reach(context);
    sources.addAll(own.withBackups(context));
    hearReplicas(primary.replicas().list(), survivors, options.without());
    // That took a while, in which the members have said what they remember.
    recordedOffset = primary.recordedOffset();
    List<String> silent = hearOtherCopies(primary.log().loss() == null);
    hearFormerCopies(options.without());
    Optional<Holding> inherited =
        hasNoRow()
            ? new Inheritance(context, fences)
                .fetch(
                    options.from() != null,
                    (nodes, advice) -> goOnWithout(nodes, options.without(), advice))
            : Optional.empty();
    inherited.ifPresent(sources::add);
    List<Holding> furthest = choose(options.from());
    requireNoBetterCopy(furthest.get(0), silent, options);
    Holding tried;
    String damage;
    Iterator<Holding> untried = furthest.iterator();
    do {
      tried = untried.next();
      if (!tried.equals(own) && !inherited.equals(Optional.of(tried))) {
        fetch(tried, survivors);
      }
      damage =
          tried.equals(own)
              ? primary.store().damage()
              : data.damageInIncoming(context.identity().store().kind());
    } while (damage != null && untried.hasNext());
    best = tried;
    bestIsDamaged = damage != null;
    // A damaged copy may still be the best there is, but only an operator can choose it.
    if (bestIsDamaged && options.from() == null) {
      throw new IllegalStateException(
          "The copy that goes furthest, %s, is damaged, so nothing has changed: %s. Choose a copy with --from NODE, or accept the loss on another of the shard's copies. If a damaged copy replaces this node's data, that is set aside"
              .formatted(best.backup() == null ? best.node() : best.backup().folder(), damage));
    }
    boolean wantsLog = options.from() == null || own.node().equals(options.from());
    remains = wantsLog ? addLogs(primary, options.from() == null) : null;
  }

  /** Adds this copy's log, and then those of the copies that cannot take the shard over. */
  private @Nullable LogRemains addLogs(CopyIncarnation primary, boolean ofOthers)
      throws IOException {
    List<Holding> further =
        salvageable.stream()
            .filter(other -> ofOthers)
            .flatMap(other -> new OtherCopies(context).askAboutLog(other.node()).stream())
            .filter(log -> log.lastRecord() > best.lastRecord())
            .sorted(Comparator.comparingLong(Holding::lastRecord))
            .toList();
    // A copy whose log continues its data applies that as it closes, as far as any damage.
    if (best.equals(own)
        && further.isEmpty()
        && primary.hasReadableLog()
        && primary.log().loss() == null
        && !ownLog.goesFurtherThan(own)) {
      return null;
    }
    LogMarker base = best.equals(own) ? primary.store().applied() : data.incomingMarker();
    var isReady = new AtomicBoolean(!best.equals(own));
    Io.Action getReady =
        () -> {
          if (!isReady.getAndSet(true)) {
            primary.store().snapshot(data.prepare(), base);
          }
        };
    var sum =
        new LogRemains(List.of(), lineageOfBest(), base)
            .plus(context.layout().writeLog(), getReady, context, fences);
    for (Holding other : further) {
      getReady.run();
      Path scratch = data.incoming().resolve("other-log");
      sum =
          sum.plus(
              Salvage.fetchLog(context, other.node(), scratch, fences), getReady, context, fences);
      Folders.delete(scratch);
    }
    return sum.added().isEmpty() ? null : sum;
  }

  /** Adds the replicas' copies to the sources. */
  private void hearReplicas(List<String> replicas, Survivors survivors, List<String> excused) {
    List<String> silent = new ArrayList<>(replicas);
    List<String> needed = silent.stream().filter(node -> !excused.contains(node)).toList();
    for (Holding offer : survivors.gather(needed)) {
      sources.add(offer);
      silent.remove(offer.node());
    }
    goOnWithout(silent, excused);
  }

  private boolean hasNoRow() {
    return allKnown().allMatch(source -> source.reaches().offset() == 0);
  }

  /**
   * What another of three copies holds is repaired there, so it is only compared. A copy that is
   * alone in the set may have others too, while its store is being raised or its shard moved. Gives
   * those that do not answer.
   */
  private List<String> hearOtherCopies(boolean needsSecond) {
    var others = new OtherCopies(context);
    List<String> names = others.names();
    boolean onlyCopyMoves = names.size() == 1;
    List<String> silent = new ArrayList<>();
    for (String node : names) {
      others
          .ask(node)
          .ifPresentOrElse(onlyCopyMoves ? this::offer : elsewhere::add, () -> silent.add(node));
    }
    checkState(
        !needsSecond || onlyCopyMoves || !elsewhere.isEmpty(),
        "No other copy answers, and a shard needs two. Start one, empty if its disk is gone, and ask again if the shard is still stopped");
    for (Holding other : elsewhere) {
      others
          .askAboutLog(other.node())
          .ifPresentOrElse(otherLogs::add, () -> silent.add(other.node()));
    }
    if (sources.stream().allMatch(ownLog::goesFurtherThan)
        && elsewhere.stream().allMatch(ownLog::goesFurtherThan)
        && otherLogs.stream().noneMatch(log -> log.goesFurtherThan(ownLog))) {
      // The newest writes are in this log's remains, so the rows come here to have them added.
      elsewhere.forEach(this::offer);
      elsewhere.clear();
      otherLogs.clear();
    }
    return silent;
  }

  /**
   * A node that the shard has left may have been put back. No shard starts empty without its word.
   */
  private void hearFormerCopies(List<String> excused) {
    List<String> silent = new ArrayList<>();
    new OtherCopies(context).askFormer(silent).forEach(this::offer);
    if (hasNoRow() && context.peers().hasMoved(context.identity().shard())) {
      goOnWithout(silent, excused);
    }
  }

  private void offer(Holding other) {
    sources.add(other);
    salvageable.add(other);
  }

  private void requireNoBetterCopy(Holding chosen, List<String> silent, RepairOptions options) {
    Holding furthest =
        Holding.furthest(Stream.concat(elsewhere.stream(), otherLogs.stream())).orElse(chosen);
    checkState(
        options.from() != null || !furthest.goesFurtherThan(chosen),
        "%s holds more of the shard, so accept the loss there. This copy can be read through offset %s. If that node sends you back, its log is damaged too, so add --from NODE on the one that reads further",
        furthest.node(),
        chosen.lastRecord());
    goOnWithout(silent, options.without());
  }

  private void goOnWithout(List<String> silent, List<String> excused) {
    goOnWithout(silent, excused, "");
  }

  private void goOnWithout(List<String> silent, List<String> excused, String advice) {
    checkState(
        excused.containsAll(silent),
        "No answer from %s, which may hold writes that no other copy has. Start it and ask again,"
            + " or repair without it (--without NODE)%s",
        String.join(", ", silent.stream().filter(node -> !excused.contains(node)).toList()),
        advice);
    silent.stream().filter(node -> !absent.contains(node)).forEach(absent::add);
  }

  private Stream<Holding> allKnown() {
    return Stream.concat(sources.stream(), elsewhere.stream());
  }

  /** The copies that go equally far. Local ones come first, since they need no transfer. */
  private List<Holding> choose(@Nullable String from) throws IOException {
    List<Holding> allowed =
        sources.stream().filter(source -> from == null || source.node().equals(from)).toList();
    Holding chosen =
        Holding.furthest(allowed.stream())
            .orElseThrow(() -> new IllegalStateException(from + " has offered no copy"));
    if (from == null) {
      LogMarker base = context.backups().newest().map(Backup::marker).orElse(LogMarker.NONE);
      long replayed =
          Recovery.reachOfLogAndBackup(context.layout().writeLog(), base, own.reaches());
      checkState(
          replayed <= chosen.reaches().offset(),
          "The log and backups reach offset %s, and the best copy only %s. Stop the node, move its"
              + " data folder's contents away and start it, so that it rolls forward that far",
          replayed,
          chosen.reaches().offset());
    }
    return Stream.concat(
            Stream.of(chosen),
            allowed.stream().filter(each -> !each.equals(chosen) && !chosen.goesFurtherThan(each)))
        .toList();
  }

  private void fetch(Holding source, Survivors survivors) throws IOException {
    if (source.backup() != null) {
      data.copyIn(source.backup());
    } else if (salvageable.contains(source)) {
      Salvage.fetch(
          context, source, Position.newBuilder().setShard(context.identity().shard()), fences);
    } else {
      source.fetchInto(data, () -> survivors.fetch(source.node(), data, fences));
    }
  }

  /**
   * Once the data and the log are closed. The old log goes first and the new one comes last, so a
   * crash on the way leaves the node waiting for the same decision.
   *
   * @param highestRecorded how far any copy of the shard has told the authority that its log went
   */
  RepairReport carryOut(long highestRecorded) throws IOException {
    Path writes = context.layout().writes();
    Lineage lineage = remains == null ? lineageOfBest() : remains.lineage();
    LostLogs lostLogs = context.backups().lostLogs();
    Path lostLog = Files.exists(writes) ? lostLogs.take(writes) : null;
    String setAside = null;
    if (!best.equals(own)) {
      if (isGivenUp(own.reaches(), lineage) || (bestIsDamaged && own.reaches().offset() > 0)) {
        try (JournaledEngine engine = context.openEngine()) {
          engine.checkpoint(own.reaches());
          setAside = context.backups().takeAside(engine, own.reaches()).folder().toString();
        }
      }
    }
    if (!best.equals(own) || remains != null) {
      data.swapIn();
    }
    data.tidy();
    context.backups().setAside(backup -> bestIsDamaged || isGivenUp(backup.marker(), lineage));
    long kept = data.marker().offset();
    // No offset of a lost record may be used again, whichever copy may still hold that record.
    long highest =
        allKnown()
            .mapToLong(source -> source.reaches().offset())
            .reduce(Math.max(kept, highestRecorded), Math::max);
    // The cut is such a record too, and a split goes on only in a log that has passed it.
    Cut cut = context.ownership().portion().cut();
    if (cut != null) {
      highest = Math.max(highest, Cuts.childStart(cut).getOffset());
    }
    var random = new SecureRandom();
    LogMarker start =
        WriteLog.newHistory(Math.max(highest, recordedOffset) + WriteLog.OFFSETS_SKIPPED, random);
    // After a crash from here on the data is at the start, and a second repair needs its lineage.
    data.keep(lineage.through(kept).thenEmptyAt(start));
    try (JournaledEngine engine = context.openEngine()) {
      level(engine);
      engine.checkpoint(start);
      context.backUp(engine, () -> start, false);
    }
    WriteLog.create(context.layout().writeLog(), start, lineage.through(kept), random);

    if (lostLog != null && LogRemains.isSpent(lostLog, lineage.through(kept), remains)) {
      lostLogs.delete(lostLog);
    } else if (lostLog != null) {
      LOG.warn(
          "The old log may hold writes that could not be added. It is set aside in {}", lostLog);
      setAside = Objects.requireNonNullElse(setAside, lostLog.toString());
    }
    var report =
        new RepairReport(
            best.describe(),
            allKnown().filter(source -> !source.equals(best)).map(Holding::describe).toList(),
            absent,
            recordedOffset,
            setAside,
            remains == null ? List.of() : remains.added());
    LOG.warn("An operator accepted the loss of the log: {}", report);
    return report;
  }

  /**
   * No replay will make the engine's parts agree. Damaged rows are kept as far as they can be read.
   */
  private void level(JournaledEngine engine) throws IOException {
    try {
      Io.checked(engine.rows()::level);
    } catch (IOException e) {
      if (!bestIsDamaged) {
        throw e;
      }
      LOG.error("The damaged rows are indexed only in part", e);
    }
  }

  /** A backup keeps no lineage, so this looks for a copy whose lineage includes it. */
  private Lineage lineageOfBest() {
    return Stream.concat(Stream.of(best), sources.stream())
        .map(Holding::lineage)
        .filter(lineage -> lineage.includes(best.reaches()))
        .findFirst()
        .orElse(Lineage.endingAt(best.reaches()));
  }

  /** Whether a copy may hold records that the chosen one lacks. */
  private boolean isGivenUp(LogMarker copy, Lineage ofBest) {
    long end = remains == null ? best.reaches().offset() : remains.end().offset();
    return copy.offset() > 0 && !ofBest.through(end).includes(copy);
  }
}
