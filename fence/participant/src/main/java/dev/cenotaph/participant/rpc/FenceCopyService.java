package dev.cenotaph.participant.rpc;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.participant.FenceSource;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.FenceCopyGrpc;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.FenceCopyRequest;
import dev.cenotaph.protocol.v1.MirrorPage;
import dev.cenotaph.protocol.v1.MirrorRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows the node's copy of the fence log to a recovery of the authority. Every store node's gRPC
 * server must offer it, as a recovery refuses to go on without a node that it cannot ask.
 */
public final class FenceCopyService extends FenceCopyGrpc.FenceCopyImplBase {
  private static final long MAX_FENCES = 8192;

  /** Gives the newest participant of each of the node's copies, or null for one that has none. */
  public interface Copies {
    List<@Nullable Participant> get();
  }

  private final ClusterMap cluster;
  private final Grants grants;
  private volatile Consumer<FenceCopyReply.Builder> more = reply -> {};
  private final Supplier<List<? extends @Nullable FenceSource>> current;

  /** {@code current} gives the node's newest participant, or null before the first. */
  public FenceCopyService(
      ClusterMap cluster, Grants grants, Supplier<? extends @Nullable FenceSource> current) {
    this(() -> Collections.singletonList(current.get()), cluster, grants);
  }

  /** For a node with several copies. */
  public static FenceCopyService ofCopies(ClusterMap cluster, Grants grants, Copies current) {
    return new FenceCopyService(current::get, cluster, grants);
  }

  private FenceCopyService(
      Supplier<List<? extends @Nullable FenceSource>> current, ClusterMap cluster, Grants grants) {
    this.cluster = cluster;
    this.grants = grants;
    this.current = current;
  }

  /** {@code more} adds what the node knows besides, to the reply of each copy. */
  public FenceCopyService adding(Consumer<FenceCopyReply.Builder> more) {
    this.more = more;
    return this;
  }

  @Override
  public void read(FenceCopyRequest request, StreamObserver<FenceCopyReply> reply) {
    Callers.requireAuthority(cluster);
    checkArgument(request.getAfter() >= 0, "The position is out of range");
    List<FenceSource> copies = loaded();
    List<Integer> shards = copies.stream().map(copy -> copy.identity().shard()).toList();
    int asked = request.hasShard() ? shards.indexOf(request.getShard()) : 0;
    checkArgument(asked >= 0, "The node has no copy of shard %s", request.getShard());
    if (request.getTakeCharge()) {
      copies.get(asked).takeCharge();
    }
    long limit = Math.min(MAX_FENCES, Integer.toUnsignedLong(request.getMaxFences()));
    FenceCopyReply.Builder copy =
        copies.get(asked).fenceCopy(request.getAfter(), limit).toBuilder().addAllShards(shards);
    more.accept(copy);
    boolean survey = request.equals(FenceCopyRequest.getDefaultInstance());
    reply.onNext(
        (survey
                ? copy.setTokenList(grants.tokenList()).setMembers(grants.authority().list())
                : copy)
            .build());
    reply.onCompleted();
  }

  @Override
  public void readMirror(MirrorRequest request, StreamObserver<MirrorPage> reply) {
    Callers.requireAuthority(cluster);
    var unused =
        loaded()
            .get(0)
            .listMirrored(request.getCursor())
            .whenComplete(
                (page, error) -> {
                  if (error == null) {
                    reply.onNext(page);
                    reply.onCompleted();
                  } else {
                    reply.onError(
                        Status.UNAVAILABLE.withDescription(error.getMessage()).asException());
                  }
                });
  }

  /** Any copy may hold the only record of a fence, so the node answers for all or for none. */
  private List<FenceSource> loaded() {
    List<? extends @Nullable FenceSource> copies = current.get();
    List<FenceSource> loaded =
        copies.stream().filter(Objects::nonNull).map(FenceSource.class::cast).toList();
    if (copies.isEmpty()) {
      throw Status.NOT_FOUND.withDescription("It holds no copy").asRuntimeException();
    }
    if (loaded.size() < copies.size()) {
      throw Status.ABORTED.withDescription("It is loading its fences").asRuntimeException();
    }
    return loaded;
  }
}
