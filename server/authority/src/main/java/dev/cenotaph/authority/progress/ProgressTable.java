package dev.cenotaph.authority.progress;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Parser;
import dev.cenotaph.authority.fences.IntentTimes;
import dev.cenotaph.authority.hosting.Testimonies;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Requester;
import dev.cenotaph.authority.state.v1.SweepTotals;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.SweepReport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state that grows with the fence log, laid out in a table. A key is a kind, a node's number
 * and a position. A record that covers a range is keyed by the range's last position, so the first
 * key at or above a position is the one that covers it.
 */
public final class ProgressTable {
  private static final byte INTENT = 'i';
  private static final byte REPORT = 'r';
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private final Table table;

  private final Verifications verifications;
  private final IntentTimes times = new IntentTimes(this::intents);

  public ProgressTable(Table table) {
    this.table = table;
    verifications = new Verifications(table, this);
  }

  /** Records the intent behind every entry since the last intent, through {@code last}. */
  public void putIntent(long last, Intent intent) {
    table.put(key(INTENT, 0, last), intent.toByteArray());
  }

  /** Gives entries that are already in the log another intent. */
  public void replaceIntents(Requester known) {
    if (known.getFirst() > 1) {
      putIntent(known.getFirst() - 1, intent(known.getFirst() - 1));
    }
    List<Long> ends = new ArrayList<>(List.of(known.getLast()));
    scan(INTENT, 0, known.getFirst(), (end, old) -> end < known.getLast() && ends.add(end));
    ends.forEach(end -> putIntent(end, known.getIntent()));
  }

  public Intent intent(long position) {
    return covering(INTENT, 0, position, Intent.parser());
  }

  /** The intents of consecutive entries, which take one seek however many there are. */
  public List<Intent> intents(long first, int count) {
    List<Intent> intents = new ArrayList<>(count);
    if (count > 0) {
      byte[] start = key(INTENT, 0, first);
      table.scan(
          start,
          (key, value) -> {
            checkState(
                Arrays.mismatch(key, 0, PREFIX_BYTES, start, 0, PREFIX_BYTES) < 0,
                "The table lacks an intent");
            long covered = Math.min(count, ByteBuffer.wrap(key).getLong(PREFIX_BYTES) - first + 1);
            Intent intent = Io.call(() -> Intent.parseFrom(value));
            intents.addAll(Collections.nCopies((int) covered - intents.size(), intent));
            return intents.size() < count;
          });
    }
    return intents;
  }

  public Verifications verifications() {
    return verifications;
  }

  /**
   * Takes a report into the node's totals for its position. A sweep that is repeated after a crash
   * or a restore meets the same rows again, so the largest count stands and none is added.
   *
   * @param exact no row of this position has gone unreported so far
   */
  void addReport(int node, SweepReport report, boolean exact) {
    SweepTotals.Builder totals = totals(node, report.getPosition()).toBuilder();
    long held = Math.max(totals.getRowsHeld(), report.getRowsSwept() + report.getRowsLeft());
    long removed = report.hasRowsLeft() ? held - report.getRowsLeft() : report.getRowsSwept();
    totals
        .setRowsRemoved(Math.max(removed, totals.getRowsRemoved() + report.getRowsRemoved()))
        .setRowsHeld(held)
        .setRowsReturned(Math.max(totals.getRowsReturned(), report.getRowsReturned()))
        .setHeldExact(totals.getHeldExact() || (exact && report.hasRowsLeft()))
        .setFailedAttempts(totals.getFailedAttempts() + report.getFailedAttempts())
        .setNewerRows(report.getNewerRows())
        .setRetryAtMs(report.getRetryAtMs());
    if (!report.getLastError().isEmpty()) {
      totals.setLastError(report.getLastError());
    }
    table.put(key(REPORT, node, report.getPosition()), totals.build().toByteArray());
  }

  public SweepTotals totals(int node, long position) {
    return get(REPORT, node, position, SweepTotals.parser());
  }

  public IntentTimes times() {
    return times;
  }

  public Testimonies testimonies() {
    return new Testimonies(table);
  }

  public InspectionRecords inspections() {
    return new InspectionRecords(table, this);
  }

  public CustodyRecords custody() {
    return new CustodyRecords(table, this);
  }

  /** An empty message if there is no such record. */
  <T> T get(byte kind, int node, long position, Parser<T> parser) {
    byte[] value = table.get(key(kind, node, position));
    return Io.call(() -> parser.parseFrom(value == null ? new byte[0] : value));
  }

  /** Visits a node's records of one kind from a position upwards, while the visitor says so. */
  void scan(byte kind, int node, long from, BiPredicate<Long, byte[]> visitor) {
    byte[] first = key(kind, node, from);
    table.scan(
        first,
        (key, value) ->
            key.length == first.length
                && Arrays.equals(key, 0, PREFIX_BYTES, first, 0, PREFIX_BYTES)
                && visitor.test(ByteBuffer.wrap(key).getLong(PREFIX_BYTES), value));
  }

  byte @Nullable [] atOrAfter(byte kind, int node, long position) {
    List<byte[]> found = new ArrayList<>();
    scan(kind, node, position, (at, value) -> !found.add(value));
    return found.isEmpty() ? null : found.get(0);
  }

  private <T> T covering(byte kind, int node, long position, Parser<T> parser) {
    byte[] value = atOrAfter(kind, node, position);
    checkState(value != null, "The table lacks a record of kind %s", (char) kind);
    return Io.call(() -> parser.parseFrom(value));
  }

  public static byte[] key(byte kind, int node, long position) {
    return ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES)
        .put(kind)
        .putInt(node)
        .putLong(position)
        .array();
  }
}
