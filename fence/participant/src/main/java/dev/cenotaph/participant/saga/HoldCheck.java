package dev.cenotaph.participant.saga;

import com.google.common.primitives.Longs;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.RetainingEngine;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks the authority about legal holds before a sweep that could delete kept rows, and tells the
 * {@link RetainingEngine}. It does nothing for any other engine. Gate loop only.
 */
record HoldCheck(SweepPass.Tools tools, Receipts receipts) {
  void before(List<Sweep> part, Runnable then, Consumer<Exception> failed) {
    RetainingEngine store = tools.engine().asRetaining().orElse(null);
    if (store == null || store.asksAboutHolds()) {
      then.run();
      return;
    }
    Positions sweeping = Sweep.positionsOf(part);
    Positions confirmed = sweeping.intersect(receipts.confirmed());
    Consumer<Positions> ask =
        named -> {
          Map<Long, Fence> asked = new TreeMap<>();
          named.intersect(Positions.range(1, tools.fences().position())).stream()
              .forEach(position -> asked.put(position, tools.fences().get(position)));
          part.forEach(sweep -> sweep.held = false);
          if (asked.isEmpty()) {
            then.run();
            return;
          }
          receipts.ask(
              Observation.newBuilder()
                  .setCalls(StoreCalls.newBuilder().addAllAsksToExpire(asked.keySet())),
              reply -> {
                // One receipt can carry several passes' questions.
                Positions held =
                    Positions.of(Longs.toArray(reply.getSparedList())).intersect(named);
                part.forEach(sweep -> sweep.held = held.contains(sweep.position));
                tools
                    .engineWorker()
                    .run(
                        () ->
                            store.heedHolds(
                                asked, held, tools.surveyor().requireSweepable().getNowMs()),
                        then,
                        failed);
              });
        };
    tools.engineWorker().call(() -> store.mayExpire(sweeping, confirmed), ask, failed);
  }
}
