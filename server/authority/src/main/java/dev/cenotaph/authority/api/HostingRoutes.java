package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Hosting;
import io.javalin.http.Context;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Registers the stores that the hubs serve, and takes operators' orders for them. */
record HostingRoutes(Authority authority, RegisteredStores stores) {
  private static final String FENCED = "fenced";

  record Join(@Nullable String kind, @Nullable String level) {}

  record Move(@Nullable String hub) {}

  record Dating(@Nullable String store, @Nullable String rows, @Nullable String reason) {}

  void addTo(Routes routes) {
    routes.post("/v1/stores/{store}/host", this::register, Role.OPERATOR);
    routes.post("/v1/stores/{store}/move", this::move, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/reopened-rows", this::date, Role.OPERATOR);
  }

  private void register(Context context) throws IOException {
    String store = name(context.pathParam("store"), "A store's name");
    Join join = Bodies.read(context, Join.class);
    checkArgument(
        FENCED.equals(join.level), "\"level\" must be fenced, which is the only level so far");
    Hosting hosting =
        Hosting.newBuilder().setKind(name(join.kind, "\"kind\"")).setLevel(FENCED).build();
    Calls.await(authority.controls().host(store, hosting, Calls.caller(context)));
    Bodies.write(context.status(201), stores.find(store));
  }

  private void move(Context context) throws IOException {
    String store = stores.find(context.pathParam("store")).name();
    String hub = name(Bodies.read(context, Move.class).hub, "\"hub\"");
    give(HostingOrder.newBuilder().setStore(store).setHub(hub), context);
    Bodies.write(context, stores.find(store));
  }

  private void date(Context context) throws IOException {
    Dating dating = Bodies.read(context, Dating.class);
    boolean old = "old".equals(dating.rows);
    checkArgument(old || "new".equals(dating.rows), "\"rows\" must be old or new");
    HostingOrder.Builder order =
        HostingOrder.newBuilder()
            .setStore(name(dating.store, "\"store\""))
            .setReason(Fields.reason(dating.reason));
    long erasure = Calls.position(authority, context);
    give(old ? order.setOldRows(erasure) : order.setNewRows(erasure), context);
    Bodies.write(context.status(202), dating);
  }

  private void give(HostingOrder.Builder order, Context context) {
    Calls.await(
        authority.controls().change(Control.newBuilder().setHosting(order), Calls.caller(context)));
  }

  private static String name(@Nullable String text, String what) {
    checkArgument(
        text != null && StoreSpec.isName(text),
        "%s must be up to 48 lower-case letters, digits and hyphens",
        what);
    return text;
  }
}
