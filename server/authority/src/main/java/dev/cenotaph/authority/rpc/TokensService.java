package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Loop;
import dev.cenotaph.http.Node;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import dev.cenotaph.protocol.v1.TokensGrpc;
import dev.cenotaph.protocol.v1.WatchTokensRequest;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Sends the roll of tokens to every node that watches it, and to this node's own grants. A stream
 * stays silent until this node has caught up. After a recovery, it takes back the revocations that
 * the watchers remember and the recovered state lacks.
 */
public final class TokensService extends TokensGrpc.TokensImplBase {
  /** Catching up changes no state, and neither does a slow reader making room. */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(100);

  private static final int MAX_WATCHERS = 32_768;

  private static final class Watcher {
    final ServerCallStreamObserver<TokenList> stream;
    List<Token> revoked;
    long sent = -1;

    Watcher(ServerCallStreamObserver<TokenList> stream, List<Token> revoked) {
      this.stream = stream;
      this.revoked = revoked;
    }
  }

  private final Loop loop;
  private final Controls controls;
  private final List<Token> configured;
  private final Set<Watcher> watchers = ConcurrentHashMap.newKeySet();
  private final Map<String, Token> toRestore = new HashMap<>();
  private boolean restoring;

  public TokensService(Node node, Loop loop, StateSource state, Controls controls) {
    this.loop = loop;
    this.controls = controls;
    configured = node.config().grants().stream().map(Grant::toMessage).toList();
    AtomicLong version = new AtomicLong();
    state.watch(
        () ->
            state
                .read(view -> view.controls().saved().getRoll())
                .filter(roll -> version.getAndSet(roll.getVersion()) != roll.getVersion())
                .ifPresent(
                    roll -> {
                      node.grants().learn(roll);
                      loop.execute(this::send);
                    }));
    loop.execute(this::tick);
  }

  @Override
  public void watch(WatchTokensRequest request, StreamObserver<TokenList> replies) {
    Callers.require(Role.NODE);
    if (watchers.size() >= MAX_WATCHERS) {
      throw Status.RESOURCE_EXHAUSTED.withDescription("Too many watchers").asRuntimeException();
    }
    Watcher watcher =
        new Watcher((ServerCallStreamObserver<TokenList>) replies, request.getRevokedList());
    watcher.stream.setOnCancelHandler(() -> watchers.remove(watcher));
    watchers.add(watcher);
    loop.execute(this::send);
  }

  private void tick() {
    loop.schedule(LOOK_AGAIN, this::tick);
    send();
    restoreOne();
  }

  private void send() {
    controls
        .peek(View::controls)
        .ifPresent(now -> watchers.forEach(watcher -> send(watcher, now.saved())));
  }

  private void send(Watcher watcher, SavedControls state) {
    TokenList roll = state.getRoll();
    if (watcher.sent != roll.getVersion() && watcher.stream.isReady()) {
      watcher.sent = roll.getVersion();
      watcher.stream.onNext(roll);
    }
    if (!watcher.revoked.isEmpty() && state.getRecoveredIn() != 0) {
      // Only then is a node's word taken, and only for a token that exists.
      Set<String> lost =
          watcher.revoked.stream()
              .filter(token -> token.getRevokedIn() < state.getRecoveredIn())
              .map(Token::getSha256)
              .collect(Collectors.toSet());
      Grants.merge(configured, roll).stream()
          .filter(token -> token.getRevokedIn() == 0 && lost.contains(token.getSha256()))
          .forEach(token -> toRestore.put(token.getSha256(), token));
    }
    watcher.revoked = List.of();
  }

  private void restoreOne() {
    if (restoring || toRestore.isEmpty()) {
      return;
    }
    restoring = true;
    Token token = toRestore.values().iterator().next();
    TokenChange.Builder change =
        TokenChange.newBuilder().setToken(token).addAllConfigured(configured);
    controls
        .change(Control.newBuilder().setRevokeToken(change), "recovery")
        .whenCompleteAsync(
            (done, failure) -> {
              restoring = false;
              if (failure == null || failure.getCause() instanceof ConflictException) {
                toRestore.remove(token.getSha256());
              }
            },
            loop);
  }
}
