package dev.cenotaph.store.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.Fatal;
import dev.cenotaph.protocol.Formats;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.RepairOptions;
import dev.cenotaph.store.RepairReport;
import dev.cenotaph.store.StoreStatus;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.data.Answers;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.Duty;
import dev.cenotaph.store.data.Parts;
import dev.cenotaph.store.data.StoreIncarnation;
import io.grpc.BindableService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The duties of a read-only copy of a primary. After a start it serves once it has caught up. If
 * its primary is silent it serves what it has, unless its data folder is older than it once was.
 * One that cannot follow a primary that serves is not ready. It still answers reads, because it may
 * hold the last copy of some rows.
 */
public final class Replica implements Duty {
  private static final Duration PRIMARY_SILENT = Duration.ofSeconds(2);
  private static final long NEVER = -1;

  /** The last checkpoint taken while serving. It is kept outside the data folder. */
  record Reached(int format, long offset) {
    static final int FORMAT = 1;

    Reached {
      Formats.check(format, FORMAT);
    }
  }

  private final Parts parts;
  private final Path reachedFile;
  private volatile Follower follower;
  private long reached;

  public Replica(Parts parts) throws IOException {
    this.parts = parts;
    reachedFile = parts.layout().log().resolve("reached.json");
    reached = Files.exists(reachedFile) ? Json.read(reachedFile, Reached.class).offset() : NEVER;
    follower = new Follower(parts);
  }

  private void swapInSeed() {
    try {
      follower.close();
      parts.data().swapIn();
      follower = new Follower(parts);
    } catch (IOException | RuntimeException e) {
      Fatal.halt("Cannot replace the data folder", e);
    }
  }

  @Override
  public StoreIncarnation session() {
    return follower.session();
  }

  @Override
  public @Nullable String loss() {
    return null;
  }

  @Override
  public void write(List<Write> writes, Outcomes outcomes) {
    new Answers(outcomes).turnAway(writes, TurnedAway.Cause.READ_ONLY, readOnly());
  }

  @Override
  public CompletableFuture<List<Long>> ack(List<Long> jobIds) {
    return CompletableFuture.failedFuture(new IllegalArgumentException(readOnly()));
  }

  private String readOnly() {
    return "This store is a replica; write to " + parts.identity().store().primary();
  }

  @Override
  public RepairReport acceptLoss(RepairOptions options) throws IOException {
    checkArgument(options.equals(RepairOptions.NONE), "A replica can only seed from its primary");
    checkState(follower.diverged(), "This replica holds nothing that its primary is known to lack");
    Backup aside = follower.session().backupAsItIs();
    follower.giveUpData();
    return new RepairReport(null, List.of(), List.of(), 0, aside.folder().toString());
  }

  @Override
  public void maintain() throws IOException {
    if (follower.seeded()) {
      swapInSeed();
    }
    follower.tidy();
    StoreIncarnation session = follower.session();
    if (!session.opened()) {
      if (reached != NEVER
          && session.checkpointOffset() >= reached
          && follower.silence().compareTo(PRIMARY_SILENT) >= 0) {
        session.open();
      }
    } else if (session.checkpointOffset() != reached) {
      if (reached == NEVER || session.checkpointOffset() < reached) {
        session.checkpoint();
      }
      long offset = session.checkpointOffset();
      DurableFiles.replace(
          reachedFile, Json.MAPPER.writeValueAsBytes(new Reached(Reached.FORMAT, offset)));
      reached = offset;
    }
  }

  @Override
  public StoreStatus status() {
    Follower now = follower;
    long applied = now.session().applier().offset();
    String obstacle = now.obstacle();
    return new StoreStatus(
        obstacle == null ? now.session().notServing() : "It cannot follow its primary. " + obstacle,
        now.trouble(),
        Math.max(applied, now.lag().durableOffset()),
        applied,
        0,
        now.lag().millis(applied),
        parts.counts().replayed().get(),
        parts.counts().refused().get());
  }

  @Override
  public List<BindableService> services() {
    return List.of();
  }

  @Override
  public void close() throws IOException {
    follower.close();
  }
}
