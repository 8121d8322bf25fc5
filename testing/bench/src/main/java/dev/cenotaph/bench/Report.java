package dev.cenotaph.bench;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.check.Findings;
import dev.cenotaph.bench.faults.Faults.Recovery;
import dev.cenotaph.bench.load.ErasureTraffic.Erasure;
import dev.cenotaph.bench.load.Run;
import dev.cenotaph.bench.measure.BurstMeter;
import dev.cenotaph.bench.measure.Latencies;
import dev.cenotaph.bench.measure.Meters;
import dev.cenotaph.bench.workload.Plan.Origin;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The figures of a run under their names in the JSON report. One with no sample is null. */
final class Report {
  /** JSON has no infinity, but parsers read this number as one, so it fails any gate. */
  private static final BigDecimal INFINITE = new BigDecimal("1E+999");

  private static final int MS = 3;
  private static final int S = 6;

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  Map<String, @Nullable Object> fields() {
    return fields;
  }

  synchronized void put(String name, @Nullable Object value) {
    fields.put(name, value);
  }

  Report addWrites(Run run) {
    Meters meters = run.meters;
    Latencies all = new Latencies();
    meters.writesByStore.forEach(all::addAll);
    put("writes_per_s", Math.round(meters.acknowledged.sum() / run.workload.durationS()));
    put("write_p50_ms", all.percentileMs(50));
    put("write_p99_ms", all.percentileMs(99));
    put("write_p999_ms", all.percentileMs(99.9));
    put("write_p99_ms_by_store", p99ByStore(run, meters.writesByStore));
    put("send_delay_p99_ms", meters.sendDelay.percentileMs(99));
    put("write_retries", meters.retries.sum());
    put("read_p99_ms", meters.reads.percentileMs(99));
    put("read_failures", meters.readFailures.sum());
    put("bystander_failures", meters.bystanderFailures.sum());
    put("excused_failures", meters.excusedFailures.sum());
    put("bystander_max_stall_ms", time(meters.bystanderStallUs.get(), MS));
    put("replica_lag_p99_ms", meters.replicaLag.percentileMs(99));
    return this;
  }

  void addErasures(Run run, List<Erasure> all) {
    List<Erasure> usual = all.stream().filter(e -> e.target.origin() != Origin.WHALE).toList();
    ToLongFunction<Erasure> toAck = e -> sinceDue(run, e, e.ackedUs);
    ToLongFunction<Erasure> toComplete = e -> sinceDue(run, e, e.completeUs);
    put("erasures", usual.size());
    put("unfinished_erasures", all.stream().filter(e -> e.completeUs == NEVER).count());
    put("ack_p99_ms", percentileMs(usual, toAck, 99));
    put("complete_p50_ms", percentileMs(usual, toComplete, 50));
    put("complete_p99_ms", percentileMs(usual, toComplete, 99));
    List<Erasure> whales =
        all.stream()
            .filter(e -> e.target.origin() == Origin.WHALE)
            .sorted(Comparator.comparingInt(e -> e.target.subject()))
            .toList();
    put("whale_complete_s", whales.stream().map(e -> time(toComplete.applyAsLong(e), S)).toList());
    put(
        "whale_write_p99_ms",
        whales.stream()
            .map(e -> e.meanwhile)
            .map(window -> window == null ? null : window.writes.percentileMs(99))
            .toList());
    put(
        "whale_others_complete_max_ms",
        whales.stream().map(e -> percentileMs(sentDuring(e, usual), toComplete, 100)).toList());
  }

  private static List<Erasure> sentDuring(Erasure whale, List<Erasure> others) {
    return others.stream()
        .filter(e -> whale.sentUs <= e.sentUs && e.sentUs <= whale.completeUs)
        .toList();
  }

  /**
   * An unanswered probe is not a violation, but checks nothing, so the report says how many were
   * answered.
   */
  void addProbes(Run run) {
    put("confirm_p99_ms_by_store", p99ByStore(run, run.meters.confirmsByStore));
    put("exports_answered", run.meters.exportsAnswered.sum());
    put("read_backs_answered", run.meters.readBacks.sum());
    put("partials_seen", run.meters.partialsSeen.sum());
    put("purges_seen", run.meters.purgesSeen.sum());
  }

  void addRecoveries(Run run, List<Recovery> recoveries) {
    put(
        "fault_began_s",
        recoveries.stream().map(r -> time(run.clock.elapsedUs(r.startUs()), S)).toList());
    put("recovery_s", recoveries.stream().map(r -> time(r.tookUs(), S)).toList());
    put(
        "recovery_write_p99_ms",
        recoveries.stream().map(r -> r.window().writes.percentileMs(99)).toList());
    put("fault_stall_ms", recoveries.stream().map(r -> time(r.stall().longestUs(), MS)).toList());
    put(
        "settled_s",
        Stream.concat(
                recoveries.stream().map(r -> run.clock.elapsedUs(r.endUs())),
                run.meters.bursts.stream().map(BurstMeter::endUs))
            .map(run.meters.settling::settledUs)
            .map(us -> us.isPresent() ? time(us.getAsLong(), S) : null)
            .toList());
    put("burst_writes_per_s", run.meters.bursts.stream().map(BurstMeter::writesPerS).toList());
    put("burst_answer_p50_ms", run.meters.bursts.stream().map(b -> b.answerMs(50)).toList());
    put("burst_answer_p99_ms", run.meters.bursts.stream().map(b -> b.answerMs(99)).toList());
    put("measured_from_ms", run.clock.wallTime(run.clock.atUs(0)).toEpochMilli());
    put("writes_by_second", run.meters.acknowledgedBySecond.values());
    put("longest_wait_ms_by_second", run.meters.longestWaitMsBySecond.values());
    put("write_p99_ms_by_second", run.meters.tailBySecond.p99Ms());
  }

  void addDisk(OptionalLong bytes, Meters meters) {
    long writes = meters.acknowledged.sum();
    put("disk_bytes_per_write", writes == 0 || bytes.isEmpty() ? null : bytes.getAsLong() / writes);
  }

  void addCpu(String whose, Duration cpu, Meters meters) {
    long writes = meters.acknowledged.sum();
    put(
        whose + "_cpu_s_per_million_writes",
        writes == 0 ? null : BigDecimal.valueOf(cpu.toNanos() / 100 / writes, 1));
  }

  Report addFindings(Findings findings) {
    put("events_checked", findings.events());
    put("violations", findings.counts());
    return this;
  }

  private static Map<String, Double> p99ByStore(Run run, List<Latencies> latencies) {
    Map<String, Double> byStore = new LinkedHashMap<>();
    for (int store : run.stores.all().toArray()) {
      Double p99 = latencies.get(store).percentileMs(99);
      if (p99 != null) {
        byStore.put(run.stores.name(store), p99);
      }
    }
    return byStore;
  }

  private static long sinceDue(Run run, Erasure erasure, long timeUs) {
    return timeUs == NEVER ? NEVER : timeUs - run.clock.atUs(erasure.target.atS());
  }

  private static @Nullable BigDecimal percentileMs(
      List<Erasure> erasures, ToLongFunction<Erasure> tookUs, int percentile) {
    long[] sorted = erasures.stream().mapToLong(tookUs).sorted().toArray();
    return sorted.length == 0
        ? null
        : time(sorted[(int) Math.ceil(sorted.length * (double) percentile / 100) - 1], MS);
  }

  /** Microseconds with the decimal point moved this many places. */
  private static BigDecimal time(long us, int places) {
    return us == NEVER ? INFINITE : BigDecimal.valueOf(us, places);
  }
}
