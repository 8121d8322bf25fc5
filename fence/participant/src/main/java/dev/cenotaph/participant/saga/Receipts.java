package dev.cenotaph.participant.saga;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.protocol.v1.Find;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.SweepReport;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tells the authority what has been verified. One receipt is in flight at a time, and is repeated
 * until it is committed; what happens meanwhile makes up the next. Gate loop only.
 */
public final class Receipts {
  private static final int REPORTS_PER_RECEIPT = 10_000;
  private static final int ERROR_CHARS = 200;
  private static final Duration WHILE_REJOINING = Duration.ofMillis(200);
  private static final long PROGRESS_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private final ReceiptRoute route;
  private final SweepCounts counts;
  private final Consumer<Standing> answered;
  private final NavigableMap<Long, SweepReport.Builder> reports = new TreeMap<>();
  private Incarnation from;

  /**
   * Observations to send, and their callbacks. Both are bounded, because each sender waits for its
   * last observation to be committed.
   */
  private final List<Observation> observations = new ArrayList<>();

  private final Queue<Consumer<ReceiptReply>> observers = new ArrayDeque<>();
  private ByteString history = ByteString.EMPTY;
  private Runnable historyKept = () -> {};
  private Positions confirmed;
  private Positions verified = Positions.NONE;
  private Map<Long, Long> erasedAtMs = Map.of();
  private long verifiedAtMs;
  private long sequence;
  private long sentAt;
  private boolean inFlight;
  private boolean turnedAway;

  public Receipts(
      Loop loop,
      ReceiptRoute route,
      SweepCounts counts,
      Incarnation from,
      Positions confirmed,
      Consumer<Standing> answered) {
    this.loop = loop;
    this.route = route;
    this.counts = counts;
    sentAt = loop.nanos();
    this.from = from;
    this.confirmed = confirmed;
    this.answered = answered;
  }

  /** Whether so much is unreported that the saga should take no more work. */
  boolean congested() {
    return reports.size() > 4 * REPORTS_PER_RECEIPT;
  }

  /** Notes how far a sweep has got. It goes with the next receipt. */
  void swept(Sweep sweep) {
    SweepReport.Builder report = report(sweep.position).setRowsSwept(sweep.rowsSwept);
    if (sweep.rowsLeft >= 0) {
      report.setRowsLeft(sweep.rowsLeft);
    }
  }

  /** Notes the rows that a sweep has removed after its erasure was confirmed. */
  void returned(Sweep sweep) {
    report(sweep.position).setRowsReturned(sweep.rowsReturned);
  }

  /** Adds rows that no earlier sweep of the erasure could have removed. */
  void removedMore(long position, long rows) {
    SweepReport.Builder report = report(position);
    report.setRowsRemoved(report.getRowsRemoved() + rows);
  }

  /** Sends the waiting sweep reports if no receipt has gone out for a while. */
  void flushProgress() {
    if (!reports.isEmpty() && loop.nanos() - sentAt >= PROGRESS_NANOS) {
      flush();
    }
  }

  /** Whether the next receipt has room for every report. */
  boolean fitsOneReceipt() {
    return reports.size() <= REPORTS_PER_RECEIPT;
  }

  public void failed(long position, String error, long retryAtMs) {
    SweepReport.Builder report = report(position);
    report
        .setFailedAttempts(report.getFailedAttempts() + 1)
        .setLastError(shortened(error))
        .clearNewerRows()
        .setRetryAtMs(retryAtMs);
  }

  /** Adds to a failure that only these {@link NewerRows} caused it. */
  public void foundNewer(long position, long rows) {
    report(position).setNewerRows(rows);
  }

  /** Adds positions that the node's durable progress covers. */
  void verified(Positions positions) {
    loop.checkOnLoop();
    verified = verified.plus(positions);
    verifiedAtMs = loop.epochMillis();
  }

  /** An error as text. Reports cut it short, so a store fault's leaves out the class name. */
  public static String describe(Exception error) {
    return error instanceof StoreFaultException
        ? String.valueOf(error.getMessage())
        : error.toString();
  }

  public static String shortened(String error) {
    return error.substring(0, Math.min(error.length(), ERROR_CHARS));
  }

  /** What the authority has committed as confirmed by this node. */
  public Positions confirmed() {
    return confirmed;
  }

  /**
   * For an observer. By position, the time of each erasure whose kept rows its receipt announced.
   */
  Map<Long, Long> erasedAtMs() {
    return erasedAtMs;
  }

  /** Rises with each recovery of the authority. */
  public long era() {
    return from.getEra();
  }

  /** Makes sure that no confirmation made before a find reaches the authority after it. */
  public void withdraw(Positions positions) {
    loop.checkOnLoop();
    verified = verified.minus(positions);
  }

  /** Sends an observation in order with the receipts, and runs {@code then} at its commit. */
  public void observe(Observation.Builder observation, Runnable then) {
    ask(observation, reply -> then.run());
  }

  /** Like {@link #observe}, for an observation that the authority answers. */
  public void ask(Observation.Builder observation, Consumer<ReceiptReply> then) {
    loop.checkOnLoop();
    observations.add(observation.setAtMs(loop.epochMillis()).build());
    observers.add(then);
    flush();
  }

  /**
   * Sends an engine's history. Wait for {@code then}, which runs at its commit, to send another.
   */
  public void keep(ByteString newest, Runnable then) {
    history = newest;
    historyKept = then;
    flush();
  }

  void flush() {
    loop.checkOnLoop();
    if (inFlight
        || (verified.isEmpty()
            && reports.isEmpty()
            && observations.isEmpty()
            && history.isEmpty())) {
      return;
    }
    Receipt.Builder next =
        Receipt.newBuilder()
            .setSequence(++sequence)
            .setVerifiedAtMs(verifiedAtMs)
            .setHistory(history)
            .setCountedFrom(counts.countedFrom());
    while (next.getReportsCount() < REPORTS_PER_RECEIPT && !reports.isEmpty()) {
      next.addReports(reports.pollFirstEntry().getValue());
    }
    // An erasure whose report does not fit is confirmed in a later receipt, so that its count of
    // rows never arrives after it.
    Positions confirming =
        reports.isEmpty()
            ? verified
            : verified.intersect(Positions.range(1, reports.firstKey() - 1));
    verified = verified.minus(confirming);
    Receipt receipt =
        next.setVerified(confirming.toMessage()).addAllObservations(observations).build();
    observations.clear();
    history = ByteString.EMPTY;
    inFlight = true;
    sentAt = loop.nanos();
    send(receipt);
  }

  void speakAs(Incarnation rejoined, Positions stillConfirmed) {
    confirmed = stillConfirmed;
    from = rejoined;
  }

  /** Whether the last answer was that the authority does not take this incarnation's receipts. */
  public boolean turnedAway() {
    return turnedAway;
  }

  private void send(Receipt receipt) {

    route.send(
        () -> receipt.toBuilder().setFrom(from).build(),
        reply -> {
          turnedAway = reply.getStanding() != Standing.CURRENT;
          if (reply.getStanding() == Standing.RECOVERED
              || reply.getStanding() == Standing.SUPERSEDED) {
            // An authority on old disks says SUPERSEDED of an incarnation that it has forgotten. So
            // the barrier decides: it ends the node, or makes it rejoin, after which this succeeds.
            loop.schedule(WHILE_REJOINING, () -> send(receipt));
            return;
          }
          // After any other answer this incarnation is finished, and sends no more.
          inFlight = reply.getStanding() != Standing.CURRENT;
          if (!inFlight) {
            confirmed =
                confirmed.plus(Positions.from(receipt.getVerified())).minus(withdrawn(receipt));
            erasedAtMs = reply.getErasedAtMsMap();
            for (int i = 0; i < receipt.getObservationsCount(); i++) {
              observers.remove().accept(reply);
            }
            if (!receipt.getHistory().isEmpty()) {
              historyKept.run();
            }
          }
          answered.accept(reply.getStanding());
          flush();
        });
  }

  private static Positions withdrawn(Receipt receipt) {
    Positions withdrawn = found(receipt);
    for (Observation seen : receipt.getObservationsList()) {
      withdrawn =
          withdrawn
              .plus(Positions.from(seen.getStuck()))
              .plus(Positions.from(seen.getFaults().getWithdrawn()));
    }
    return withdrawn;
  }

  private static Positions found(Receipt receipt) {
    return Positions.of(
        receipt.getObservationsList().stream()
            .flatMap(observation -> observation.getFound().getFindsList().stream())
            .mapToLong(Find::getPosition)
            .toArray());
  }

  private SweepReport.Builder report(long position) {
    return reports.computeIfAbsent(position, at -> SweepReport.newBuilder().setPosition(at));
  }
}
