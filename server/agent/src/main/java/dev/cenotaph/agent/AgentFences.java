package dev.cenotaph.agent;

import static dev.cenotaph.protocol.v1.FenceCopyReply.Reading.OUT_OF_REACH;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.FenceSource;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Shows an agent's fences to a recovery of the authority, whether or not its store is open. Between
 * incarnations it reads the files itself. Any thread may call.
 */
final class AgentFences implements FenceSource {

  private final Identity identity;

  private final Path fenceFolder;
  private final Path spoolFolder;
  private @Nullable FenceSource running;
  private @Nullable FenceLog atRest;
  private boolean lent;
  private boolean wanted;

  AgentFences(Identity identity, Path fenceFolder, Path spoolFolder) {
    this.identity = identity;
    this.fenceFolder = fenceFolder;
    this.spoolFolder = spoolFolder;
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
        .setReading(OUT_OF_REACH)
        .setOrders(FenceSource.savedOrders(new FolderDisk(spoolFolder), identity))
        .setMark(Io.call(() -> FenceSource.savedMark(new FolderDisk(spoolFolder))))
        .build();
  }

  @Override
  public synchronized CompletableFuture<MirrorPage> listMirrored(String cursor) {
    return running == null ? FenceSource.super.listMirrored(cursor) : running.listMirrored(cursor);
  }
}
