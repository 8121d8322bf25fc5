package dev.cenotaph.authority.recovery;

import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.FenceCopyGrpc;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.FenceCopyRequest;
import dev.cenotaph.protocol.v1.LogHead;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import java.util.List;

/** A store node's copy of the fence log, read from the running node. */
record StoreCopy(String name, Channel channel, FenceCopyReply status) implements Chain {
  /** Throws {@link StatusRuntimeException} if the node does not answer. */
  static StoreCopy ask(String name, Channel channel) {
    return new StoreCopy(name, channel, call(channel, 0, 0));
  }

  @Override
  public LogHead head() {
    return status.getHead();
  }

  @Override
  public LogHead headAt(long position) {
    return read(position, 0).getThrough();
  }

  @Override
  public List<Fence> fences(long after, int limit) {
    return read(after, limit).getFencesList();
  }

  private FenceCopyReply read(long after, int limit) {
    try {
      FenceCopyReply reply = call(channel, after, limit);
      if (reply.getHead().getPosition() < length()) {
        throw new RecoveryRefusedException(name + " lost fences while it was read");
      }
      return reply;
    } catch (StatusRuntimeException e) {
      throw new RecoveryRefusedException(name + " stopped answering: " + e.getMessage());
    }
  }

  private static FenceCopyReply call(Channel channel, long after, int limit) {
    return FenceCopyGrpc.newBlockingStub(channel)
        .withDeadlineAfter(RecoveryPeers.PATIENCE)
        .read(FenceCopyRequest.newBuilder().setAfter(after).setMaxFences(limit).build());
  }
}
