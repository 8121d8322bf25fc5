package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.participant.barrier.Witness;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.MirrorPage;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What one of a node's copies shows to a recovery of the authority. Any thread may call. */
public interface FenceSource {
  Identity identity();

  /** Describes this process and gives up to {@code limit} of its fences. */
  FenceCopyReply fenceCopy(long after, long limit);

  /** Lets a standby take over without hearing the authority, since only then can it read. */
  default void takeCharge() {}

  /** As {@link MirroredEngine#listInstalled}. */
  default CompletableFuture<MirrorPage> listMirrored(String cursor) {
    return CompletableFuture.failedFuture(new IOException("the store is not open"));
  }

  /** The mark that a node which is not running would give. */
  static Mark savedMark(Disk spool) throws IOException {
    return Witness.savedIn(spool);
  }

  /** The same for its pause and limit. */
  static Directives savedOrders(Disk spool, Identity copy) {
    return OrderMemory.KIND.load(spool, copy);
  }

  /** The part of a reply that the fence log alone gives. */
  static FenceCopyReply.Builder page(FenceLog fences, long after, long limit) {
    LogHead head = fences.head();
    long from = Math.min(after, head.getPosition());
    long through = Math.min(from + limit, head.getPosition());
    return FenceCopyReply.newBuilder()
        .setHead(head)
        .addAllFences(fences.read(from + 1, through))
        .setThrough(fences.headAt(through));
  }
}
