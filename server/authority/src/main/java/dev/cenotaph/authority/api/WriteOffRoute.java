package dev.cenotaph.authority.api;

import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.StoreStatus;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.WriteOff;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.CopyPlace;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardState;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Takes an operator's word that a store node's disk is gone for good. */
record WriteOffRoute(Controls controls) {
  record Request(@Nullable String reason) {}

  /** Every disk of the node that has been written off, now or earlier. */
  record Answer(String node, List<WrittenOffView> writtenOffDisks) {}

  void addTo(Routes routes) {
    routes.post("/v1/nodes/{node}/write-off", this::writeOff, Role.OPERATOR);
  }

  private void writeOff(Context context) throws IOException {
    String node = context.pathParam("node");
    String reason = Fields.reason(Bodies.read(context, Request.class).reason);
    if (!Calls.await(controls.read(view -> holdsCopies(view, node)))) {
      throw new Problem(404, "No store node has this name");
    }
    Optional<String> obstacle = Calls.await(controls.read(view -> obstacle(view, node)));
    Control.Builder order =
        Control.newBuilder().setWriteOff(WriteOff.newBuilder().setNode(node).setReason(reason));
    Requester caller = Calls.caller(context);
    Calls.await(
        obstacle.isPresent()
            ? controls.refuse(order, caller, obstacle.get())
            : controls.change(order, caller));
    Bodies.write(context, new Answer(node, Calls.await(controls.read(view -> disks(view, node)))));
  }

  private static Optional<String> obstacle(View view, String node) {
    return view.stores().stream()
        .flatMap(store -> view.shards().states(store.name()).stream())
        .filter(shard -> holdsAlone(shard, node))
        .findFirst()
        .map(
            shard ->
                "%s holds the last copy of shard %d that is in sync. Wait until another is, or start the node on a new disk"
                    .formatted(node, shard.getShard()));
  }

  /** Copies that are registered but not in sync, as during a raise, may hold nothing. */
  static boolean holdsAlone(ShardState shard, String node) {
    List<String> standing =
        shard.getCopiesList().stream()
            .filter(copy -> !copy.getWrittenOff())
            .map(CopyPlace::getNode)
            .toList();
    return standing.size() > 1
        && shard.getInSyncList().stream()
            .map(CopyProcess::getNode)
            .filter(standing::contains)
            .toList()
            .equals(List.of(node));
  }

  private static boolean holdsCopies(View view, String node) {
    return view.stores().stream()
        .flatMap(store -> store.nodes().stream())
        .anyMatch(copy -> copy.name().equals(node));
  }

  private static List<WrittenOffView> disks(View view, String node) {
    return WrittenOffView.of(
        view.stores().stream()
            .map(StoreStatus::writtenOff)
            .flatMap(List::stream)
            .filter(disk -> disk.getNode().equals(node))
            .toList());
  }
}
