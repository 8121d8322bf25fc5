package dev.cenotaph.agent;

import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.OUT_OF_REACH;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.READ;
import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.STAMPED;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.FenceSource;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows an agent's fences to a recovery of the authority, whether or not its store is open. Between
 * incarnations it reads the files itself. Any thread may call.
 */
final class AgentFences implements FenceSource {
  private static final Logger LOG = LoggerFactory.getLogger(AgentFences.class);
  private static final long STAMP_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Identity identity;
  private final FenceStamp stamp;
  private final Path fenceFolder;
  private final Path spoolFolder;
  private @Nullable FenceSource running;
  private @Nullable FenceLog atRest;
  private boolean lent;
  private boolean wanted;
  private long stampDueAt = System.nanoTime();
  private boolean stampFails;

  AgentFences(Identity identity, Path fenceFolder, Path spoolFolder) {
    this.identity = identity;
    this.fenceFolder = fenceFolder;
    this.spoolFolder = spoolFolder;
    stamp = new FenceStamp(fenceFolder);
  }

  /** Null while an incarnation is opening the files. */
  synchronized @Nullable FenceSource available() {
    return lent && running == null ? null : this;
  }

  /** Leaves the files to an incarnation, until {@link #takeBack}. */
  synchronized void lend() {
    lent = true;
    if (atRest != null) {
      atRest.close();
      atRest = null;
    }
  }

  synchronized void follow(FenceSource participant) {
    running = participant;
  }

  synchronized void takeBack() {
    lent = false;
    running = null;
    wanted = false;
  }

  @Override
  public synchronized void takeCharge() {
    wanted = running != null;
  }

  /** Whether a recovery has asked this incarnation to take charge. */
  synchronized boolean wanted() {
    return wanted;
  }

  /**
   * Notes whether the running incarnation's log is current: it has all that the store holds, or for
   * a standby, which cannot read the store, all that the authority does. The agent's thread only.
   */
  void keepStamp(Participant participant, boolean standingBy) {
    FenceCopyReply now = participant.fenceCopy(0, 0);
    boolean current = standingBy ? participant.silence().isPresent() : now.getReading() == READ;
    try {
      if (now.hasMirrored()) {
        stampDueAt = System.nanoTime();
        stamp.withdraw();
      } else if (current && System.nanoTime() - stampDueAt >= 0) {
        stampDueAt = System.nanoTime() + STAMP_EVERY_NANOS;
        stamp.renew(now.getHead().getPosition());
        stampFails = false;
      }
    } catch (IOException e) {
      if (!stampFails) {
        LOG.warn("Cannot note that the fence log is current: {}", e.toString());
      }
      stampFails = true;
    }
  }

  @Override
  public Identity identity() {
    return identity;
  }

  @Override
  public synchronized FenceCopyReply fenceCopy(long after, long limit) {
    if (running != null) {
      return running.fenceCopy(after, limit);
    }
    if (lent) {
      throw new IllegalStateException("It is loading its fences");
    }
    if (atRest == null) {
      atRest = new FenceLog(new FolderDisk(fenceFolder), identity.clusterId());
    }
    return FenceSource.page(atRest, after, limit)
        .setFrom(identity.incarnation())
        .setReading(stamp.vouchesFor(atRest.position()) ? STAMPED : OUT_OF_REACH)
        .setOrders(FenceSource.savedOrders(new FolderDisk(spoolFolder), identity))
        .setMark(Io.call(() -> FenceSource.savedMark(new FolderDisk(spoolFolder), identity)))
        .build();
  }

  @Override
  public synchronized CompletableFuture<MirrorPage> listMirrored(String cursor) {
    return running == null ? FenceSource.super.listMirrored(cursor) : running.listMirrored(cursor);
  }
}
