package dev.cenotaph.authority.moves;

import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.service.StoreMaps;
import dev.cenotaph.authority.state.v1.MoveOrder;
import dev.cenotaph.core.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the {@link Caretaker} look at the cluster each second while this authority node leads. */
public final class Rounds {
  private static final Logger LOG = LoggerFactory.getLogger(Rounds.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final String REQUESTER = "authority";

  private final Loop loop;
  private final Controls controls;
  private final StoreMaps maps;
  private final Supplier<Set<String>> down;
  private Caretaker caretaker = new Caretaker();

  /** {@code down} may block the loop. */
  public Rounds(Loop loop, Controls controls, StoreMaps maps, Supplier<Set<String>> down) {
    this.loop = loop;
    this.controls = controls;
    this.maps = maps;
    this.down = down;
  }

  public void start() {
    loop.schedule(INTERVAL, this::round);
  }

  /** While the authority is in trouble every node may seem down, so that time must not count. */
  private void round() {
    if (controls.leads() && controls.cleared()) {
      review();
    } else {
      caretaker = new Caretaker();
    }
    start();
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
