package dev.cenotaph.store.data;

import com.google.common.base.Ascii;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a copy found when it last read all its rows. One thread reads; any may ask. */
public final class RowDamage {
  private static final Logger LOG = LoggerFactory.getLogger(RowDamage.class);
  private static final Pattern SHORTAGE =
      Pattern.compile("No space left|quota exceeded|Too many open files|Cannot allocate memory");
  private static final int MOST_READINGS = 5;
  private static final long LEAST_REST_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int RESTS_PER_READING = 10;

  /** The rows are damaged, so nothing that could mend them is given up. */
  public static final class Refusal extends IOException {
    private static final long serialVersionUID = 1;

    public Refusal(String damage) {
      super(advice(damage));
    }
  }

  private volatile @Nullable String found;
  private volatile long restsUntilNanos = System.nanoTime();
  private volatile boolean suspected;
  private volatile @Nullable String hindrance;

  /** Reads all the rows, and says how they are damaged, if they are. */
  @Nullable String read(RowEngine rows) throws IOException {
    long startNanos = System.nanoTime();
    suspected = false;
    String before = null;
    String damage = readOnce(rows);
    // A purge can fail a reading of sound rows, but not twice in the same place.
    for (int n = 1; damage != null && !damage.equals(before) && n < MOST_READINGS; n++) {
      before = damage;
      damage = readOnce(rows);
    }
    if (damage != null && found == null) {
      LOG.error("{}", advice(damage));
    }
    long now = System.nanoTime();
    restsUntilNanos = now + Math.max(LEAST_REST_NANOS, RESTS_PER_READING * (now - startNanos));
    found = damage;
    if (damage == null) {
      hindrance = null;
    }
    return damage;
  }

  private static @Nullable String readOnce(RowEngine rows) throws IOException {
    try {
      rows.check();
      return null;
    } catch (IOException | RuntimeException e) {
      return describe(e);
    }
  }

  /** What a failed reading says of the rows. It throws if the machine only lacked something. */
  static String describe(Exception failure) throws IOException {
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    if (SHORTAGE.matcher(message).find()) {
      throw new IOException(message, failure);
    }
    return message;
  }

  public @Nullable String found() {
    return found;
  }

  /** Whether damage was found so lately that only an operator should have the rows read again. */
  public boolean isFresh() {
    return found != null && System.nanoTime() - restsUntilNanos < 0;
  }

  /** Adds to the alert why the copy does not mend itself. */
  public void cannotMend(String why) {
    hindrance = why;
  }

  /** Says that work on the rows has failed, perhaps for damage. */
  void suspect() {
    suspected = true;
  }

  /** Damaged rows are read again now and then, since the app may have replaced them. */
  public boolean readingIsDue() {
    return (suspected || found != null) && System.nanoTime() - restsUntilNanos >= 0;
  }

  Optional<StoreFault> alert(int shard) {
    return Optional.ofNullable(found)
        .map(
            damage ->
                StoreFault.newBuilder()
                    .setKind(StoreFault.Kind.DAMAGED_ROWS)
                    .setName("shard " + shard)
                    .setDetail(
                        hindrance == null
                            ? advice(Ascii.truncate(damage, 250, "..."))
                            : "This copy's rows are damaged, and it cannot mend them. " + hindrance)
                    .build());
  }

  private static String advice(String damage) {
    return "This copy's rows are damaged: "
        + damage
        + ". Stop the node, move the shard's data folder away and start it, so that it rolls forward from its backups and log";
  }
}
