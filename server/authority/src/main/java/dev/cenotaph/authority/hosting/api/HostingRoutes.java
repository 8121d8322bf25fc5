package dev.cenotaph.authority.hosting.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.api.Fields;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.stores.api.RegisteredStores;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Hosting;
import io.grpc.Status;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Registers the stores that the hubs serve, and takes operators' orders for them. */
public record HostingRoutes(Authority authority, RegisteredStores stores, HubReads hubs) {
  private static final int MOST_NEEDS = 8;

  record Join(
      @Nullable String kind,
      @Nullable String level,
      @Nullable Boolean directory,
      @Nullable List<@Nullable String> needs,
      @Nullable Boolean check) {}

  record Raise(@Nullable String level) {}

  record Mode(@Nullable String fence) {}

  record Attestation(@Nullable String store, @Nullable String reference) {}

  record Move(@Nullable String hub) {}

  record Dating(@Nullable String store, @Nullable String rows, @Nullable String reason) {}

  private record CallsSeen(boolean anyOpen, Set<String> nodesInService, ControlView controls) {}

  public void addTo(Routes routes) {
    routes.post("/v1/stores/{store}/host", this::register, Role.OPERATOR);
    routes.post("/v1/stores/{store}/move", this::move, Role.OPERATOR);
    routes.post("/v1/stores/{store}/level", this::raise, Role.OPERATOR);
    routes.post("/v1/stores/{store}/fence", this::fence, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/attest", this::attest, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/reopened-rows", this::date, Role.OPERATOR);
  }

  private void register(Context context) throws IOException {
    String store = name(context.pathParam("store"), "A store's name");
    Join join = Bodies.read(context, Join.class);
    StoreLevel level = StoreLevel.parse(join.level);
    boolean directory = Boolean.TRUE.equals(join.directory);
    List<String> needs =
        join.needs == null
            ? List.of()
            : join.needs.stream().map(kind -> name(kind, "Each of \"needs\"")).distinct().toList();
    checkArgument(!directory || level == StoreLevel.FENCED, "The directory must be fenced");
    checkArgument(needs.size() <= MOST_NEEDS, "A store needs at most %s identifiers", MOST_NEEDS);
    checkArgument(
        needs.isEmpty() || level == StoreLevel.ATTESTED,
        "A store that needs identifiers cannot be checked once they are gone, so it must be attested");
    // A fenced service is swept at once until it is named the directory, and its addresses go.
    if (!needs.isEmpty() && !Calls.await(authority.controls().read(HostingRoutes::hasDirectory))) {
      throw new Problem(
          409,
          "No store is the directory, so nothing would keep the identifiers that "
              + store
              + " needs. Add the directory first");
    }
    Hosting hosting =
        Hosting.newBuilder()
            .setKind(name(join.kind, "\"kind\""))
            .setLevel(level.text())
            .setDirectory(directory)
            .addAllNeeds(needs)
            .build();
    boolean check = Boolean.TRUE.equals(join.check);
    if (check || level == StoreLevel.SEALED) {
      requireLevel6();
    }
    if (check) {
      try {
        hubs.tryJoin(store, hosting).join();
      } catch (CompletionException e) {
        throw new Problem(409, store + " cannot join: " + whatTheHubSaid(e));
      }
    }
    Calls.await(authority.controls().host(store, hosting, Calls.caller(context)));
    Bodies.write(context.status(201), stores.find(store));
  }

  private void requireLevel6() {
    if (Calls.await(authority.controls().read(view -> view.controls().level())) < Levels.OF_0_6) {
      throw new Problem(409, "Such a store needs feature level 6. Run cenotaph upgrade first");
    }
  }

  private static String whatTheHubSaid(Throwable failure) {
    return String.valueOf(Status.fromThrowable(failure).getDescription());
  }

  private static boolean hasDirectory(View view) {
    return view.storesInService().stream()
        .flatMap(store -> view.hosting(store).stream())
        .anyMatch(Hosting::getDirectory);
  }

  private void raise(Context context) throws IOException {
    String store = stores.find(context.pathParam("store")).name();
    StoreLevel level = StoreLevel.parse(Bodies.read(context, Raise.class).level);
    if (level == StoreLevel.SEALED) {
      requireLevel6();
    }
    if (Calls.await(authority.controls().read(view -> view.hosting(store)))
        .filter(now -> StoreLevel.of(now).isBelow(level))
        .isPresent()) {
      try {
        hubs.tryLevel(store, level).join();
      } catch (CompletionException e) {
        throw new Problem(409, store + " keeps its level, since " + whyNot(level, e));
      }
    }
    give(HostingOrder.newBuilder().setStore(store).setLevel(level.text()), context);
    Bodies.write(context, stores.find(store));
  }

  private void fence(Context context) throws IOException {
    RegisteredStores.StoreView store = stores.find(context.pathParam("store"));
    String fence = Bodies.read(context, Mode.class).fence;
    boolean local = "local".equals(fence);
    checkArgument(local || "gate".equals(fence), "\"fence\" must be local or gate");
    if (local
        && "service".equals(store.kind())
        && Calls.await(authority.controls().read(view -> view.controls().level())) >= Levels.OF_0_6
        && hubs.lacksLocalFence(store.name())) {
      throw new Problem(
          409,
          store.name()
              + " keeps the gate, since it offers no local fence. That needs a library of release 0.6.0 or later, on a SQL database");
    }
    give(HostingOrder.newBuilder().setStore(store.name()).setLocalFence(local), context);
    Bodies.write(context, stores.find(store.name()));
  }

  static String whyNot(StoreLevel level, Throwable failure) {
    return Status.fromThrowable(failure).getCode() == Status.Code.UNIMPLEMENTED
        ? "the hubs' release cannot try the new one. Upgrade the hubs first"
        : "it does not answer as a %s store: %s"
            .formatted(level.text(), RegisteredStores.explain(failure));
  }

  private void attest(Context context) throws IOException {
    Attestation word = Bodies.read(context, Attestation.class);
    String reference = Strings.nullToEmpty(word.reference);
    checkArgument(Ids.isReference(reference), "\"reference\" must be %s", Ids.REFERENCE_RULE);
    HostingOrder.Builder order =
        HostingOrder.newBuilder()
            .setStore(name(word.store, "\"store\""))
            .setReason(reference)
            .setAttest(Calls.position(authority, context));
    give(afterUnsentCalls(order), context);
    Bodies.write(context, word);
  }

  /** A store's owner cannot know of a call that a paused hub has yet to send. */
  private HostingOrder.Builder afterUnsentCalls(HostingOrder.Builder order) {
    CallsSeen seen =
        Calls.await(
            authority
                .controls()
                .read(
                    view ->
                        new CallsSeen(
                            view.catalog().hasOpenCall(order.getStore(), order.getAttest()),
                            view.startedNodes(),
                            view.controls())));
    if (seen.anyOpen()) {
      List<String> silent =
          hubs.finishCalls(order.getStore()).stream()
              .filter(seen.nodesInService()::contains)
              .toList();
      if (!silent.isEmpty()) {
        throw new Problem(
            409,
            "%s did not answer, and may yet send %s a call for this erasure. Restart it or write it off, and attest again"
                .formatted(String.join(", ", silent), order.getStore()));
      }
    }
    order.setCallsSentThrough(seen.controls().saved().getMark().getNumber());
    return LevelledFields.asAt(seen.controls().level(), order.build(), HostingOrder.class)
        .toBuilder();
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
