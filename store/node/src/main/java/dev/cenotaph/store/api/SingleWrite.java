package dev.cenotaph.store.api;

import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A write that travels alone. */
record SingleWrite(
    Requests requests, BooleanSupplier tokenStands, CompletableFuture<Optional<Rejection>> outcome)
    implements Outcomes {
  /** Completes with nothing once the write is durable, or with why it was rejected. */
  static CompletableFuture<Optional<Rejection>> submit(
      Requests requests, BooleanSupplier tokenStands, Write write) {
    SingleWrite single = new SingleWrite(requests, tokenStands, new CompletableFuture<>());
    Router router = requests.router();
    router.writer(router.shardOf(write.subject())).write(List.of(write), single);
    return single.outcome;
  }

  @Override
  public boolean permitted() {
    return tokenStands.getAsBoolean();
  }

  @Override
  public void accepted(List<Write> writes) {
    outcome.complete(Optional.empty());
  }

  @Override
  public void refused(Write write, Refused refused) {
    outcome.complete(Optional.of(Rejection.newBuilder().setRefused(refused).build()));
  }

  @Override
  public void turnedAway(List<Write> writes, TurnedAway why) {
    outcome.complete(Optional.of(requests.turnAway(why)));
  }
}
