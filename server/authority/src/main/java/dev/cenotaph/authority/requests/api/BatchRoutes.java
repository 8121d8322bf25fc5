package dev.cenotaph.authority.requests.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.core.Positions;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import io.javalin.http.Context;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Shows, approves and cancels the batches that the brakes keep waiting. */
public final class BatchRoutes {
  private final Controls controls;

  /** {@code state} is waiting, held, cancelled or erased. */
  record Member(String id, String subject, String state, @Nullable String erasureId) {}

  public BatchRoutes(Controls controls) {
    this.controls = controls;
  }

  public void addTo(Routes routes) {
    routes.get("/v1/batches", Calls.paged(this::list), Role.OPERATOR, Role.AUDITOR);
    routes.get("/v1/batches/{id}", this::show, Role.OPERATOR, Role.AUDITOR);
    routes.get(
        "/v1/batches/{id}/requests", Calls.paged(this::members), Role.OPERATOR, Role.AUDITOR);
    routes.post("/v1/batches/{id}/approve", this::approve, Role.OPERATOR);
    routes.post("/v1/batches/{id}/cancel", this::cancel, Role.OPERATOR);
  }

  private void list(Context context) {
    page(
        context,
        view -> view.controls().brakes().open(),
        view -> number -> BatchView.find(view, number).orElseThrow());
  }

  private void show(Context context) {
    Bodies.write(context, find(number(context)));
  }

  private void members(Context context) {
    long batch = existing(context);
    page(
        context,
        view -> BatchView.members(view, view.controls().brakes().batch(batch).orElseThrow()),
        view -> {
          Positions waiting = ErasureState.waiting(view.controls());
          return number -> member(view, number, waiting);
        });
  }

  private void approve(Context context) {
    Calls.allowParameters(context, "subjects");
    String seen = context.queryParam("subjects");
    checkArgument(
        seen == null || seen.matches("[1-9][0-9]{0,17}"),
        "The number of subjects must be 1 or more");
    BrakeOrder.Builder order =
        BrakeOrder.newBuilder()
            .setApproveBatch(existing(context))
            .setSubjects(seen == null ? 0 : Long.parseLong(seen));
    Calls.await(controls.change(Control.newBuilder().setBrakes(order), Calls.caller(context)));
    show(context);
  }

  private void cancel(Context context) {
    Calls.await(
        controls
            .cancelBatch(existing(context), Calls.caller(context))
            .thenCompose(outcome -> controls.confirmed(outcome, "The cancellation")));
    show(context);
  }

  private static Member member(View view, long number, Positions waiting) {
    HeldRequest request = view.controls().holds().request(number).orElseThrow();
    String id = HoldBook.requestId(number);
    if (request.getErasureId() != 0) {
      return new Member(
          id, request.getSubject(), "erased", view.ids().textAt(view.show(request.getErasureId())));
    }
    return new Member(id, request.getSubject(), ErasureState.of(request, waiting).text(), null);
  }

  /** Oldest first. A cursor is the last number that was listed. */
  private <T> void page(
      Context context, Function<View, Positions> all, Function<View, LongFunction<T>> item) {
    Calls.allowParameters(context, "cursor", "limit");
    long after = Calls.cursor(context, 1)[0];
    int limit = Calls.limit(context);
    Function<View, Listing<T>> reader =
        view -> {
          Positions left = all.apply(view).minus(Positions.range(1, after));
          Positions page = left.lowest(limit);
          return new Listing<>(
              page.stream().mapToObj(item.apply(view)).toList(),
              page.equals(left) ? null : Long.toString(page.last()));
        };
    Bodies.write(context, Calls.await(controls.read(reader)));
  }

  private long existing(Context context) {
    find(number(context));
    return number(context);
  }

  private static long number(Context context) {
    return Calls.numberAfter("b", context);
  }

  private BatchView find(long number) {
    return Calls.await(controls.read(view -> BatchView.find(view, number)))
        .orElseThrow(() -> new Problem(404, "No batch has this id"));
  }
}
