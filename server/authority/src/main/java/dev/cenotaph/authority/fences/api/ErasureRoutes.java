package dev.cenotaph.authority.fences.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.api.Fields;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.progress.api.SpellingRoute;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.DueDateChange;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.SweepControl;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.SubjectChange;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Starts erasures, one or many at a time, and shows or changes one. */
public final class ErasureRoutes {
  private static final int ACKNOWLEDGED = 202;

  /** Neither status is 202, so that no client mistakes a held request for an acknowledged one. */
  private static final int HELD = 423;

  private static final int SOME_NOT_ERASED = 207;

  private static final String DUE_IN_THE_PAST = "The new due date must be in the future";
  private static final String FINISHED =
      "This erasure has finished, so its due date stays as the record of whether it was on time";

  private static final Pattern RESPOND_ASYNC =
      Pattern.compile("(?i)(^|,)\\s*respond-async\\s*($|[,;])");

  private final Authority authority;
  private final Controls controls;

  record Request(
      @Nullable String subject,
      @Nullable Long expectedGeneration,
      @Nullable String ticket,
      @Nullable String dueAt,
      @Nullable Boolean literalIds) {}

  record NewDueDate(@Nullable String dueAt, @Nullable String reason) {}

  record BatchRequest(
      @Nullable List<String> subjects,
      @Nullable String ticket,
      @Nullable String dueAt,
      @Nullable Map<String, Long> expectedGenerations,
      @Nullable Boolean literalIds,
      @Nullable String batchKey,
      @Nullable Integer subjectsToFollow) {}

  /** {@code keptDueAt} is the date of an earlier request, if the call asked for another. */
  record Result(
      @Nullable String id,
      String subject,
      @Nullable Long generation,
      String result,
      @Nullable String batchId,
      @Nullable String keptDueAt,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaitsGuards) {
    static Result of(String subject, EraseResult result) {
      String kept = Calls.time(result.getKeptDueAtMs());
      if (result.getHeldRequest() != 0) {
        String batch = result.getBatch() == 0 ? null : BrakeBook.batchId(result.getBatch());
        return new Result(
            HoldBook.requestId(result.getHeldRequest()),
            subject,
            null,
            batch == null || result.getAlsoHeld() ? "held" : "waiting",
            batch,
            kept,
            false);
      }
      return result.getErasureId() == 0
          ? new Result(null, subject, result.getGeneration(), "reopened", null, null, false)
          : new Result(
              Long.toString(result.getErasureId()),
              subject,
              result.getGeneration(),
              result.getCreated() ? "new" : "already_erased",
              null,
              kept,
              result.getAwaitsGuards());
    }
  }

  public ErasureRoutes(Authority authority) {
    this.authority = authority;
    controls = authority.controls();
  }

  public void addTo(Routes routes) {
    ErasureListing listing = new ErasureListing(controls);
    routes.post("/v1/erasures", this::erase, Role.OPERATOR);
    routes.post("/v1/erasures/batch", this::eraseBatch, Role.OPERATOR);
    routes.get("/v1/erasures", Calls.paged(listing::list), Calls.READERS);
    routes.get("/v1/erasures/counts", listing::count, Calls.READERS);
    routes.get(
        "/v1/erasures/{id}", context -> Bodies.write(context, named(context)), Calls.READERS);
    routes.post("/v1/erasures/{id}/cancel", this::cancel, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/approve", this::approve, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/due-date", this::changeDueDate, Role.OPERATOR);
    routes.post("/v1/erasures/{id}/retry", this::retry, Role.OPERATOR);
    new SpellingRoute(authority).addTo(routes);
  }

  private void erase(Context context) throws IOException {
    Request request = Bodies.read(context, Request.class);
    String subject = Fields.subject("\"subject\"", request.subject());
    Long expected = request.expectedGeneration();
    RequestTerms terms = terms(request.ticket(), request.dueAt(), "", 0);
    EraseResult result =
        erase(
                context,
                Calls.caller(context, request.literalIds()),
                List.of(Calls.change(subject, expected)),
                terms)
            .get(0);
    String id = Result.of(subject, result).id();
    if (id == null) {
      throw notErased(result.getGeneration(), expected != null);
    }
    ErasureView erasure =
        result.getCreated() && result.getErasureId() != 0
            ? Calls.await(controls.read(view -> ErasureView.ofNew(view, result.getErasureId())))
            : find(id);
    context.header("Location", "/v1/erasures/" + erasure.id());
    if (result.getHeldRequest() != 0) {
      String reason = Result.of(subject, result).result();
      throw new Problem(HELD, whyNotAcknowledged(reason, erasure))
          .with("reason", reason)
          .with("id", id)
          .with("request", erasure);
    }
    Bodies.write(context.status(ACKNOWLEDGED), erasure);
  }

  /** A repeat gets the status of its first sending, and is told what has happened since. */
  private static String whyNotAcknowledged(String reason, ErasureView now) {
    if (now.generation() != null) {
      return "The request had to wait, and has since become erasure " + now.id() + ".";
    }
    if (now.state() == ErasureState.CANCELLED) {
      return "The request had to wait, and has since been cancelled. It erases nothing.";
    }
    return reason.equals("held")
        ? "The subject is under a legal hold and is not erased. The request is saved, and goes on when the last hold ends."
        : "The subject is not erased yet. The request is saved, and waits for a grace period or an approval.";
  }

  private static Problem notErased(long generation, boolean named) {
    Problem problem =
        named
            ? new Problem(409, "The subject is at generation " + generation)
            : new Problem(
                    409,
                    "The subject was reopened after an earlier erasure, and is NOT erased. If they"
                        + " have asked again, send \"expected_generation\": "
                        + generation)
                .with("reason", "reopened");
    return problem.with("generation", generation);
  }

  private void eraseBatch(Context context) throws IOException {
    BatchRequest request = Bodies.read(context, BatchRequest.class);
    List<String> subjects = Fields.subjects(request.subjects(), Limits.SUBJECTS_PER_CALL);
    Map<String, Long> expected = requireNonNullElse(request.expectedGenerations(), Map.of());
    checkArgument(
        Set.copyOf(subjects).containsAll(expected.keySet()),
        "\"expected_generations\" names a subject that is not in \"subjects\"");
    List<EraseResult> results =
        erase(
            context,
            Calls.caller(context, request.literalIds()),
            subjects.stream().map(subject -> Calls.change(subject, expected.get(subject))).toList(),
            terms(
                request.ticket(),
                request.dueAt(),
                Strings.nullToEmpty(request.batchKey()),
                requireNonNullElse(request.subjectsToFollow(), 0)));
    List<Result> items = Streams.zip(subjects.stream(), results.stream(), Result::of).toList();
    boolean all = results.stream().allMatch(result -> result.getErasureId() != 0);
    Bodies.write(context.status(all ? ACKNOWLEDGED : SOME_NOT_ERASED), new Listing<>(items, null));
  }

  private void cancel(Context context) {
    ErasureView request = named(context);
    if (request.generation() != null) {
      throw new Problem(409, HoldBook.TOO_LATE_TO_CANCEL).with("reason", "erased");
    }
    Control.Builder cancel = Control.newBuilder().setCancel(HoldBook.requestNumber(request.id()));
    try {
      Calls.await(
          controls
              .change(cancel, Calls.caller(context))
              .thenCompose(outcome -> controls.confirmed(outcome, "The cancellation")));
    } catch (ConflictException startedMeanwhile) {
      throw new Problem(409, startedMeanwhile.getMessage()).with("reason", "erased");
    }
    Bodies.write(context, find(request.id()));
  }

  private void approve(Context context) {
    ErasureView request = named(context);
    long number = Calls.numberAfter("h", context);
    if (number != 0) {
      BrakeOrder.Builder order = BrakeOrder.newBuilder().setApproveRequest(number);
      Calls.await(controls.change(Control.newBuilder().setBrakes(order), Calls.caller(context)));
    }
    Bodies.write(context, find(request.id()));
  }

  /** The change names what the path names, so that it is the same in every sending. */
  private void changeDueDate(Context context) throws IOException {
    NewDueDate request = Bodies.read(context, NewDueDate.class);
    DueDateChange.Builder change =
        DueDateChange.newBuilder()
            .setDueAtMs(Fields.epochMs("due_at", request.dueAt()))
            .setReason(Fields.reason(request.reason()));
    ErasureView erasure = named(context);
    long number = Calls.numberAfter("h", context);
    if (number != 0) {
      change.setRequest(number);
    } else {
      change.setPosition(controls.ids().positionOf(Long.parseLong(erasure.id())));
    }
    try {
      Calls.await(changeOrRefuse(change.build(), erasure, Calls.caller(context)));
    } catch (ConflictException refused) {
      checkArgument(!DUE_IN_THE_PAST.equals(refused.getMessage()), DUE_IN_THE_PAST);
      throw refused;
    }
    Bodies.write(context, find(erasure.id()));
  }

  private CompletableFuture<Outcome> changeOrRefuse(
      DueDateChange change, ErasureView erasure, Requester caller) {
    Control.Builder control = Control.newBuilder().setDueDate(change);
    if (erasure.dueAt() == null && change.getDueAtMs() > 0) {
      // A recovery has lost the date, which may well have passed.
      return controls.change(control, caller);
    }
    if (change.getDueAtMs() <= System.currentTimeMillis()) {
      return controls.refuse(control, caller, DUE_IN_THE_PAST);
    }
    boolean finished =
        erasure.generation() != null
            && (erasure.pendingStores().isEmpty() || erasure.firstAnsweredAt() != null);
    return finished ? controls.refuse(control, caller, FINISHED) : controls.change(control, caller);
  }

  private void retry(Context context) {
    Calls.orderEach(
        controls,
        context,
        named(context).pendingStores(),
        SweepControl.newBuilder().setRetry(true),
        "Only an erasure that waits for a store has anything to retry");
  }

  private static RequestTerms terms(
      @Nullable String ticket, @Nullable String dueAt, String batchKey, int toFollow) {
    return new RequestTerms(
        Strings.nullToEmpty(ticket), Fields.epochMs("due_at", dueAt), batchKey, toFollow);
  }

  private List<EraseResult> erase(
      Context context, Requester caller, List<SubjectChange> changes, RequestTerms terms) {
    boolean async = RESPOND_ASYNC.matcher(Strings.nullToEmpty(context.header("Prefer"))).find();
    return Calls.await(
        async
            ? authority.eraseAsync(changes, caller, terms)
            : authority.erase(changes, caller, terms));
  }

  private ErasureView named(Context context) {
    return find(context.pathParam("id"));
  }

  private ErasureView find(String id) {
    return Calls.await(controls.read(view -> ErasureView.find(view, id)))
        .orElseThrow(() -> new Problem(404, "No erasure has this id"));
  }
}
