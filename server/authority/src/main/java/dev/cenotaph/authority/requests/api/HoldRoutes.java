package dev.cenotaph.authority.requests.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.api.Fields;
import dev.cenotaph.authority.fences.api.Previews;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.stores.api.RegisteredStores;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.Erasure;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Places, lists, lifts and confirms legal holds. */
public final class HoldRoutes {
  private static final String PASSED =
      "\"expires_at\" has passed; leave it out for a hold that lasts until it is lifted";

  private final Authority authority;
  private final Controls controls;
  private final Previews previews;
  private final RegisteredStores stores;

  record Request(
      @Nullable String subject,
      @Nullable String reason,
      @Nullable String expiresAt,
      @Nullable Boolean literalIds) {}

  /**
   * @param confirmed false from a recovery until an operator confirms the holds, and from a start
   *     of the whole authority until that or the store nodes vouch for it
   * @param rollback what to do if the authority is on old disks, which no confirmation mends
   */
  record Counts(
      long holds,
      long heldRequests,
      boolean confirmed,
      @Nullable String rollback,
      @Nullable String storesClosed) {}

  public HoldRoutes(Authority authority, Previews previews, RegisteredStores stores) {
    this.stores = stores;
    this.previews = previews;
    this.authority = authority;
    controls = authority.controls();
  }

  public void addTo(Routes routes) {
    routes.post("/v1/holds", this::place, Role.OPERATOR);
    routes.get("/v1/holds", Calls.paged(this::list), Calls.READERS);
    routes.get("/v1/holds/counts", this::counts, Calls.READERS);
    routes.get("/v1/holds/{id}", this::show, Calls.READERS);
    routes.post("/v1/holds/confirm", this::confirm, Role.OPERATOR);
    routes.post("/v1/holds/{id}/lift", this::lift, Role.OPERATOR);
  }

  private void place(Context context) throws IOException {
    Request request = Bodies.read(context, Request.class);
    Hold hold =
        Hold.newBuilder()
            .setSubject(Fields.subject("\"subject\"", request.subject()))
            .setReason(Fields.reason(request.reason()))
            .setExpiresAtMs(Fields.epochMs("expires_at", request.expiresAt()))
            .build();
    boolean passed =
        request.expiresAt() != null && hold.getExpiresAtMs() <= System.currentTimeMillis();
    KeptRowsHold kept = keptRows(hold.getSubject());
    Set<String> vendors = new TreeSet<>(vendorsAtWork(hold.getSubject()));
    Control.Builder place =
        Control.newBuilder().setPlace(hold.toBuilder().setOfKeptRows(kept.possible()));
    Requester caller = Calls.caller(context, request.literalIds());
    Outcome outcome;
    try {
      outcome =
          Calls.await(
              passed ? controls.refuse(place, caller, PASSED) : controls.change(place, caller));
    } catch (ConflictException e) {
      checkArgument(!PASSED.equals(e.getMessage()), PASSED);
      boolean erased = Calls.await(authority.subject(hold.getSubject())).getErased();
      String obstacle = kept.possible() ? "" : String.join(" ", kept.cautions());
      throw new Problem(409, e.getMessage() + (obstacle.isEmpty() ? "" : ". " + obstacle))
          .with("reason", erased ? "erased" : "refused");
    }
    long number = outcome.getNumber();
    Calls.await(controls.confirmed(outcome, "Hold " + number));
    // No call begins after the hold, and one that it met may have ended by now.
    vendors.addAll(vendorsAtWork(hold.getSubject()));
    List<String> cautions = new ArrayList<>(kept.cautions());
    if (!vendors.isEmpty()) {
      cautions.add(
          "%s was asked to erase another subject with the same identifier before this hold, and may delete this one's rows too. Tell its owner now."
              .formatted(String.join(", ", vendors)));
    }
    ObjectNode placed = Json.MAPPER.valueToTree(find(number));
    placed.putPOJO("cautions", cautions);
    // A hold on a mistyped id leaves the real subject unprotected.
    placed.putPOJO(
        "warnings", kept.possible() ? List.of() : previews.warningsIfAbsent(hold.getSubject()));
    Bodies.write(context.status(201).header("Location", "/v1/holds/" + number), placed);
  }

  private KeptRowsHold keptRows(String subject) {
    record Erased(Erasure erasure, List<String> services, boolean unconfirmed) {}
    return Calls.await(
            controls.read(
                view ->
                    view.erasure(view.catalog().of(subject).last())
                        .map(
                            erasure ->
                                new Erased(
                                    erasure,
                                    view.fencedServices(),
                                    view.controls().holds().unconfirmed()))))
        .map(
            now ->
                KeptRowsHold.of(
                    now.erasure,
                    store -> now.services.contains(store) || stores.hasAgent(store),
                    now.unconfirmed))
        .orElse(KeptRowsHold.NOT_ERASED);
  }

  private List<String> vendorsAtWork(String subject) {
    return Calls.await(controls.read(view -> view.catalog().callsUnderWayForSharers(subject)));
  }

  private void show(Context context) {
    long number = id(context);
    Bodies.write(
        context,
        read(
            number,
            (view, hold) -> {
              ObjectNode shown = Json.MAPPER.valueToTree(HoldView.of(view, hold));
              return hold.getEndedAtMs() == 0
                  ? shown.putPOJO("if_lifted", LiftView.of(view, hold))
                  : shown;
            }));
  }

  private void lift(Context context) {
    long number = id(context);
    find(number);
    Bodies.write(context, find(change(context, Control.newBuilder().setLift(number))));
  }

  private void confirm(Context context) {
    Calls.allowParameters(context, "holds_only", "despite_waiting", "without");
    String without = context.queryParam("without");
    if (without != null) {
      checkNamesEveryMissingWitness(without);
    }
    change(
        context,
        Control.newBuilder()
            .setConfirmHolds(true)
            .setUnwitnessed(without != null)
            .setHoldsOnly(flag(context, "holds_only"))
            .setDespiteWaiting(flag(context, "despite_waiting")));
    counts(context);
  }

  private void checkNamesEveryMissingWitness(String names) {
    Set<String> named = Set.copyOf(Splitter.on(',').omitEmptyStrings().splitToList(names));
    checkArgument(!named.isEmpty(), "\"without\" must name the missing witnesses");
    Set<String> unnamed = Sets.difference(controls.missingWitnesses(), named);
    if (!unnamed.isEmpty()) {
      throw new Problem(
          409,
          "These witnesses are missing too, and may know of an erasure that the authority's disks lack: %s. Start them, or name them as well"
              .formatted(String.join(",", unnamed)));
    }
  }

  private static boolean flag(Context context, String name) {
    String value = Objects.requireNonNullElse(context.queryParam(name), "false");
    checkArgument(value.matches("true|false"), "\"%s\" must be true or false", name);
    return value.equals("true");
  }

  private void counts(Context context) {
    HoldBook book = Calls.await(controls.readUnchecked(view -> view.controls().holds()));
    HoldBook.Numbers now = book.numbers();
    Bodies.write(
        context,
        new Counts(
            now.active().size(),
            now.waiting().size(),
            !book.unconfirmed() && controls.cleared(),
            book.rollback().orElse(null),
            book.storesClosed().orElse(null)));
  }

  private void list(Context context) {
    Calls.allowParameters(context, "subject", "state", "unchecked", "cursor", "limit");
    String state = Objects.requireNonNullElse(context.queryParam("state"), "active");
    checkArgument(state.matches("active|all"), "The state must be active or all");
    String subject = Calls.subjectFilter(context);
    long cursor = Calls.cursor(context, 1)[0];
    int limit = Calls.limit(context);
    boolean unchecked = flag(context, "unchecked");
    Function<View, Listing<HoldView>> reader =
        view -> {
          HoldBook book = view.controls().holds();
          Positions all = book.numbers().allHolds();
          Positions left =
              (state.equals("all") ? all : book.numbers().active())
                  .intersect(subject.isEmpty() ? all : book.holdsOf(subject))
                  .intersect(cursor == 0 ? all : Positions.range(1, cursor));
          return page(view, left, limit);
        };
    Bodies.write(
        context, Calls.await(unchecked ? controls.readUnchecked(reader) : controls.read(reader)));
  }

  private static Listing<HoldView> page(View view, Positions left, int limit) {
    HoldBook book = view.controls().holds();
    Positions page = left.highest(limit);
    long next = left.minus(page).last();
    List<HoldView> items =
        page.stream()
            .mapToObj(number -> HoldView.of(view, book.hold(number).orElseThrow()))
            .toList();
    return new Listing<>(Lists.reverse(items), next == 0 ? null : Long.toString(next));
  }

  private long change(Context context, Control.Builder control) {
    return Calls.await(controls.change(control, Calls.caller(context))).getNumber();
  }

  private static long id(Context context) {
    return Objects.requireNonNullElse(Longs.tryParse(context.pathParam("id")), 0L);
  }

  private HoldView find(long number) {
    return read(number, HoldView::of);
  }

  private <T> T read(long number, BiFunction<View, Hold, T> reader) {
    return Calls.await(
            controls.read(
                view -> view.controls().holds().hold(number).map(hold -> reader.apply(view, hold))))
        .orElseThrow(() -> new Problem(404, "No hold has this id"));
  }
}
