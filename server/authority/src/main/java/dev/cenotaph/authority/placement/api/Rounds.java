package dev.cenotaph.authority.placement.api;

import dev.cenotaph.authority.placement.Caretaker;
import dev.cenotaph.authority.placement.MovePlanner;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.service.StoreMaps;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Token;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the {@link Caretaker} look at the cluster each second while this authority node leads, and
 * revokes the tokens of drained nodes, and those that the configuration has replaced.
 */
public final class Rounds {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final String REQUESTER = "authority";

  private final Loop loop;
  private final Controls controls;
  private final Grants grants;
  private final StoreMaps maps;
  private final Supplier<Set<String>> down;
  private final List<Token> configured;
  private Caretaker caretaker = new Caretaker();

  /** {@code down} may block the loop. */
  public Rounds(
      Loop loop, Controls controls, NodeConfig config, Grants grants, Supplier<Set<String>> down) {
    this.grants = grants;
    this.loop = loop;
    this.controls = controls;
    maps = new StoreMaps(config.cluster());
    configured = config.grants().stream().map(Grant::toMessage).toList();
    this.down = down;
  }

  public void start() {
    loop.schedule(INTERVAL, this::round);
  }

  /** While the authority is in trouble every node may seem down, so that time must not count. */
  private void round() {
    if (controls.leads() && controls.cleared()) {
      review();
      controls.peek(this::drainedNodesTokens).orElse(List.of()).forEach(this::revoke);
      grants.replaced().forEach(this::revoke);
    } else {
      caretaker = new Caretaker();
    }
    start();
  }

  private List<Token> drainedNodesTokens(View view) {
    Set<String> drained =
        view.storesInService().stream()
            .flatMap(store -> view.roster(store).stream())
            .flatMap(
                roster ->
                    roster.everHad().stream()
                        .filter(node -> roster.entry(node).getRemoved())
                        .map(roster::name))
            .collect(Collectors.toSet());
    return Grants.merge(configured, view.controls().saved().getTokenList()).stream()
        .filter(
            token ->
                token.getRole().equals(Role.NODE.name())
                    && token.getRevokedIn() == 0
                    && drained.contains(token.getName()))
        .toList();
  }

  /** The state cannot do this itself, since it knows no token that is only in the configuration. */
  private void revoke(Token token) {
    TokenChange.Builder change = TokenChange.newBuilder().setToken(token).addConfigured(token);
    // The next round tries again if this fails.
    var unused = controls.change(Control.newBuilder().setRevokeToken(change), REQUESTER);
  }

  private void review() {
    Set<String> silent = down.get();
    List<MovePlanner.Facts> stores =
        controls.peek(view -> MovePlanner.Facts.all(view, maps)).orElse(List.of());
    for (MoveOrder order : caretaker.review(stores, silent, loop.nanos())) {
      LOG.info(
          "Ordering {} moves and {} hand-overs in {}",
          order.getPlan().getMovesCount(),
          order.getPlan().getHandOversCount(),
          order.getStore());
      // A plan names the table that it was made for, so making it again does no harm.
      controls
          .move(order, Requester.named(REQUESTER))
          .exceptionally(
              failure -> {
                LOG.info(
                    "The plan for {} may not have been taken: {}",
                    order.getStore(),
                    failure.getMessage());
                return null;
              });
    }
  }
}
