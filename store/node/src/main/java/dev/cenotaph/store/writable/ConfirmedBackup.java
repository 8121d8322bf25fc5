package dev.cenotaph.store.writable;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Backups;
import dev.cenotaph.store.data.StoreIncarnation;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** A backup that an operator asks for, which is to hold every write confirmed before that. */
public final class ConfirmedBackup {
  /** Longer than a takeover. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration RETRY = Duration.ofMillis(200);

  private ConfirmedBackup() {}

  /**
   * With no word from a primary it still backs up what the copy has, since that may be the last of
   * the shard, but then throws. On the upkeep thread.
   *
   * @param confirmedEnd asks for an offset that covers every confirmed write
   */
  public static Backup take(
      StoreIncarnation store, Backups backups, Supplier<OptionalLong> confirmedEnd)
      throws IOException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (store.opened() && System.nanoTime() - deadline < 0) {
      OptionalLong end = confirmedEnd.get();
      if (end.isPresent()) {
        store.awaitApplied(end.getAsLong());
        return store.backup();
      }
      Uninterruptibles.sleepUninterruptibly(RETRY);
    }
    // A caller who asks again and again must not push out the older backups.
    Backup same = backups.newest().filter(it -> it.marker().equals(store.applied())).orElse(null);
    Backup partial = same == null ? store.backup() : same;
    throw new GateClosedException(
        GateClosedException.Kind.UNVERIFIED,
        String.format(
            Locale.ROOT,
            ("No primary confirms that this copy has every write. What it has, up to offset %d, is"
                + " backed up in %s. Ask again once it follows a primary that serves"),
            partial.marker().offset(),
            partial.folder()));
  }
}
