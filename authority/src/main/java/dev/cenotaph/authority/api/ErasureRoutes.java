package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.SubjectChange;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Starts erasures, one or many at a time, and shows how far they have got. */
final class ErasureRoutes {
  private final Authority authority;

  record Request(@Nullable Object subject, @Nullable Long expectedGeneration) {}

  record BatchRequest(@Nullable List<Object> subjects) {}

  record Acknowledged(String id, String subject, long generation) {}

  record Summary(
      String id,
      String subject,
      long generation,
      String state,
      String requestedBy,
      @Nullable String requestedAt) {}

  ErasureRoutes(Authority authority) {
    this.authority = authority;
  }

  void addTo(Routes routes) {
    routes.post("/v1/erasures", this::erase, Role.OPERATOR);
    routes.post("/v1/erasures/batch", this::eraseBatch, Role.OPERATOR);
    routes.get("/v1/erasures", this::list, Calls.READERS);
    routes.get("/v1/erasures/{id}", this::show, Calls.READERS);
  }

  private void erase(Context context) throws IOException {
    Request request = Bodies.read(context, Request.class);
    SubjectChange change =
        Calls.change(id("\"subject\"", request.subject()), request.expectedGeneration());
    EraseResult result = erase(context, List.of(change)).get(0);
    if (result.getErasureId() == 0) {
      throw new Problem(409, "The subject is at generation " + result.getGeneration())
          .with("generation", result.getGeneration());
    }
    Erasure erasure = Calls.await(authority.erasure(result.getErasureId())).orElseThrow();
    context.status(202).header("Location", "/v1/erasures/" + erasure.getId());
    Bodies.write(context, ErasureView.of(erasure));
  }

  private void eraseBatch(Context context) throws IOException {
    List<Object> given = Bodies.read(context, BatchRequest.class).subjects();
    checkArgument(given != null && !given.isEmpty(), "\"subjects\" must list at least one id");
    List<String> subjects =
        IntStream.range(0, given.size())
            .mapToObj(i -> id("Subject number " + (i + 1), given.get(i)))
            .toList();
    List<EraseResult> results =
        erase(context, subjects.stream().map(subject -> Calls.change(subject, null)).toList());
    List<Acknowledged> items = new ArrayList<>();
    for (int i = 0; i < subjects.size(); i++) {
      EraseResult result = results.get(i);
      String id = Long.toString(result.getErasureId());
      items.add(new Acknowledged(id, subjects.get(i), result.getGeneration()));
    }
    Bodies.write(context.status(202), new Listing<>(items, null));
  }

  /** An id sent as a number may have lost digits or leading zeros, and be someone else's now. */
  private static String id(String what, @Nullable Object given) {
    if (!(given instanceof String id)) {
      throw new IllegalArgumentException(what + " is required, as a JSON string");
    }
    String flaw = Ids.flaw(id);
    checkArgument(flaw == null, "%s %s", what, flaw);
    return id;
  }

  private List<EraseResult> erase(Context context, List<SubjectChange> changes) {
    return Calls.await(authority.erase(changes, Routes.caller(context).name()));
  }

  private void show(Context context) {
    Bodies.write(context, ErasureView.of(Calls.erasure(authority, context)));
  }

  private void list(Context context) {
    Calls.allowParameters(context, "subject", "state", "cursor", "limit");
    String state = context.queryParam("state");
    checkArgument(
        state == null || state.equals("partial") || state.equals("complete"),
        "The state must be partial or complete");
    int limit = Calls.limit(context);
    List<Act> acts =
        Calls.acts(authority, Calls.subjectFilter(context), Calls.cursor(context, 1)[0], limit);
    List<Act> erasures =
        acts.stream().filter(a -> Generations.isTombstone(a.generation())).toList();
    Set<Long> complete = complete(Lists.transform(erasures, Act::position));
    List<Summary> items =
        erasures.stream()
            .map(act -> summary(act, complete.contains(act.position())))
            .filter(item -> state == null || state.equals(item.state()))
            .toList();
    String next = acts.size() < limit ? null : Long.toString(acts.get(limit - 1).position());
    Bodies.write(context, new Listing<>(items, next));
  }

  private Set<Long> complete(List<Long> ids) {
    return ids.isEmpty()
        ? Set.of()
        : Set.copyOf(Calls.await(authority.awaitComplete(ids, Duration.ZERO)));
  }

  private static Summary summary(Act act, boolean complete) {
    return new Summary(
        Long.toString(act.position()),
        act.subject(),
        act.generation(),
        ErasureView.state(complete),
        act.by(),
        Calls.time(act.atMs()));
  }
}
