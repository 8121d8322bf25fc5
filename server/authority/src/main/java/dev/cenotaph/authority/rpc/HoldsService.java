package dev.cenotaph.authority.rpc;

import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.ActiveHolds;
import dev.cenotaph.protocol.v1.HoldsAsked;
import dev.cenotaph.protocol.v1.HoldsGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** Tells the hubs who is under a legal hold. */
public final class HoldsService extends HoldsGrpc.HoldsImplBase {
  private static final int MOST_PER_REPLY = 5_000;

  private final Controls controls;

  public HoldsService(Controls controls) {
    this.controls = controls;
  }

  @Override
  public void listActive(HoldsAsked asked, StreamObserver<ActiveHolds> reply) {
    String caller = Callers.require(Role.NODE).name();
    if (!controls.peek(view -> view.hosts(caller, asked.getStore() + "-0")).orElse(false)) {
      throw Status.PERMISSION_DENIED
          .withDescription("Only a hub asks for a store that the hubs serve")
          .asRuntimeException();
    }
    Positions known = Positions.from(asked.getKnown());
    Replies.send(controls.read(view -> beyond(known, view.controls().holds())), reply);
  }

  private static ActiveHolds beyond(Positions known, HoldBook book) {
    Positions active = book.numbers().active();
    ActiveHolds.Builder holds =
        ActiveHolds.newBuilder().setActive(active.toMessage()).setUnconfirmed(book.unconfirmed());
    active.minus(known).lowest(MOST_PER_REPLY).stream()
        .forEach(number -> holds.putSubjects(number, book.hold(number).orElseThrow().getSubject()));
    return holds.build();
  }
}
