package dev.cenotaph.http;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.TokenList;
import dev.cenotaph.protocol.v1.TokensGrpc;
import dev.cenotaph.protocol.v1.WatchTokensRequest;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link Grants} current, with a stream from every authority node. It runs apart
 * from the gate, because a node that cannot serve must still know its operators.
 */
final class TokenFollower {
  private static final Duration RETRY = Duration.ofMillis(250);

  /** How long a store's node waits for a silent authority before it listens regardless. */
  private static final long PATIENCE_S = 5;

  /**
   * Anyone can send unknown tokens, so this bounds how often they make a node ask the authority.
   */
  private static final Duration BEFORE_ROUND = Duration.ofMillis(50);

  private static final long ROUND_S = 2;

  private final NodeConfig config;
  private final Grants grants;
  private final Loop loop;

  private final Set<String> answered = new HashSet<>();
  private final Set<String> tried = new HashSet<>();
  private final CompletableFuture<Boolean> current = new CompletableFuture<>();
  private final Map<String, ManagedChannel> channels = new HashMap<>();
  private final InsistentSave saving;
  private TokenList saved;
  private volatile boolean inTouch;

  /** The round that has yet to begin, which every caller since the last one's beginning shares. */
  private @Nullable CompletableFuture<Boolean> nextRound;

  TokenFollower(NodeConfig config, Grants grants, Loop loop) {
    this.loop = loop;

    this.config = config;
    this.grants = grants;
    saved = grants.tokenList();
    saving = new InsistentSave(loop, "the tokens", this::save);

    grants.refreshWith(this::refresh);
    // An authority node need not wait. It serves only once it has caught up, and by then it has the
    // token list.
    if (config.self().store() != null) {
      grants.currentAfter(current.completeOnTimeout(false, PATIENCE_S, TimeUnit.SECONDS));
    }
  }

  /** Goes on until the loop or the channel closes. Only for the loop. */
  void follow(String member, ManagedChannel channel) {
    if (channel.isShutdown()) {
      return;
    }
    channels.put(member, channel);
    WatchTokensRequest.Builder request = WatchTokensRequest.newBuilder();
    grants.tokenList().getTokensList().stream()
        .filter(token -> token.getRevokedIn() != 0)
        .forEach(request::addRevoked);
    channel.resetConnectBackoff();
    watch(
        channel,
        request.build(),
        () -> loop.execute(() -> heard(member)),
        () -> {
          loop.execute(
              () -> {
                answered.remove(member);
                noteTried(member);
              });
          loop.schedule(RETRY, () -> follow(member, channel));
        });
  }

  /** An open stream shows nothing, since it stays open while this node is paused or cut off. */
  private synchronized CompletableFuture<Boolean> refresh() {
    if (!inTouch) {
      return CompletableFuture.completedFuture(false);
    }
    if (nextRound == null) {
      CompletableFuture<Boolean> round =
          new CompletableFuture<Boolean>().completeOnTimeout(false, ROUND_S, TimeUnit.SECONDS);
      nextRound = round;
      loop.schedule(BEFORE_ROUND, () -> ask(round));
    }
    return nextRound;
  }

  /** A new stream begins with its member's whole list. */
  private void ask(CompletableFuture<Boolean> round) {
    synchronized (this) {
      nextRound = null;
    }
    Context.CancellableContext streams = Context.ROOT.withCancellation();
    round.whenComplete((heard, failure) -> streams.close());
    Set<String> fresh = ConcurrentHashMap.newKeySet();
    Consumer<String> heard =
        member -> {
          fresh.add(member);
          if (grants.authority().orElse(config.cluster()).isMajority(fresh)) {
            round.complete(true);
          }
        };
    streams.run(
        () ->
            channels.forEach(
                (member, channel) ->
                    watch(
                        channel,
                        WatchTokensRequest.getDefaultInstance(),
                        () -> heard.accept(member),
                        () -> {})));
  }

  private void watch(
      ManagedChannel channel, WatchTokensRequest request, Runnable heard, Runnable ended) {
    TokensGrpc.newStub(channel)
        .watch(
            request,
            new StreamObserver<>() {
              @Override
              public void onNext(TokenList tokenList) {
                grants.learn(tokenList);
                heard.run();
              }

              @Override
              public void onError(Throwable failure) {
                ended.run();
              }

              @Override
              public void onCompleted() {
                ended.run();
              }
            });
  }

  private void heard(String member) {
    answered.add(member);
    noteTried(member);
    saving.run();
  }

  private void save() throws IOException {
    TokenList tokenList = grants.tokenList();
    if (!tokenList.equals(saved)) {
      SavedTokens.save(config, tokenList);
      saved = tokenList;
    }
  }

  /** A change is acknowledged by a majority, so any other majority includes one that has it. */
  private void noteTried(String member) {
    tried.add(member);
    Membership members = grants.authority().orElse(config.cluster());
    boolean majority = members.isMajority(answered);
    inTouch = majority;
    if (majority || tried.containsAll(members.names())) {
      current.complete(true);
    }
  }
}
