package dev.cenotaph.hub.connector;

import dev.cenotaph.core.FenceLog;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A position in the fence log, with 64 bits of the log's hash there. A recovery of the authority
 * may give a position to another erasure, so a store keeps this and never a bare position.
 */
public record FencePoint(long position, long hash) {
  /** Before the first fence. It lies on every log. */
  public static final FencePoint START = new FencePoint(0, 0);

  private static final Pattern TEXT = Pattern.compile("([0-9]{1,18})-([0-9a-f]{1,16})");

  public static FencePoint at(long position, FenceLog log) {
    return position == 0
        ? START
        : new FencePoint(position, log.headAt(position).getHash().asReadOnlyByteBuffer().getLong());
  }

  /** Reads what {@link #toString} gave. */
  public static Optional<FencePoint> parse(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? Optional.of(
            new FencePoint(
                Long.parseLong(parts.group(1)), Long.parseUnsignedLong(parts.group(2), 16)))
        : Optional.empty();
  }

  public boolean liesOn(FenceLog log) {
    return position <= log.position() && equals(at(position, log));
  }

  @Override
  public String toString() {
    return position + "-" + Long.toHexString(hash);
  }
}
