package dev.cenotaph.authority.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Parser;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.SweepReport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The state that grows with the fence log, laid out in a table. A key is a kind, a node's number
 * and a position. A record that covers a range is keyed by the range's last position, so the first
 * key at or above a position is the one that covers it.
 */
final class Records {
  private static final byte INTENT = 'i';
  private static final byte REPORT = 'r';
  private static final byte VERIFICATION = 'v';
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private final Table table;

  Records(Table table) {
    this.table = table;
  }

  /** Records the intent behind every entry since the last intent, through {@code last}. */
  void putIntent(long last, Intent intent) {
    table.put(key(INTENT, 0, last), intent.toByteArray());
  }

  Intent intent(long position) {
    return covering(key(INTENT, 0, position), Intent.parser());
  }

  void putVerification(int node, long last, Verification verification) {
    table.put(key(VERIFICATION, node, last), verification.toByteArray());
  }

  /** Only for a position that the node has confirmed. */
  Verification verification(int node, long position) {
    return covering(key(VERIFICATION, node, position), Verification.parser());
  }

  /** Adds a report to the node's totals for its position. */
  void addReport(int node, SweepReport report) {
    SweepReport total = report(node, report.getPosition());
    table.put(
        key(REPORT, node, report.getPosition()),
        SweepReport.newBuilder()
            .setRowsRemoved(total.getRowsRemoved() + report.getRowsRemoved())
            .setFailedAttempts(total.getFailedAttempts() + report.getFailedAttempts())
            .setLastError((report.getLastError().isEmpty() ? total : report).getLastError())
            .setRetryAtMs(report.getRetryAtMs())
            .build()
            .toByteArray());
  }

  /** The totals of the node's reports for a position. */
  SweepReport report(int node, long position) {
    byte[] value = table.get(key(REPORT, node, position));
    return value == null
        ? SweepReport.getDefaultInstance()
        : Io.call(() -> SweepReport.parseFrom(value));
  }

  private <T> T covering(byte[] first, Parser<T> parser) {
    List<byte[]> found = new ArrayList<>();
    table.scan(
        first,
        (key, value) -> {
          if (Arrays.equals(key, 0, PREFIX_BYTES, first, 0, PREFIX_BYTES)) {
            found.add(value);
          }
          return false;
        });
    checkState(!found.isEmpty(), "The table lacks a record of kind %s", (char) first[0]);
    return Io.call(() -> parser.parseFrom(found.get(0)));
  }

  private static byte[] key(byte kind, int node, long position) {
    return ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES)
        .put(kind)
        .putInt(node)
        .putLong(position)
        .array();
  }
}
