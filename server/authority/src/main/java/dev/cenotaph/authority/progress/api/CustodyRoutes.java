package dev.cenotaph.authority.progress.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.progress.Leftover;
import dev.cenotaph.authority.service.Custodian;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.stores.api.WrittenOffView;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.Leftovers;
import dev.cenotaph.protocol.v1.RecheckResult;
import io.javalin.http.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Asks the stores to purge now, or to verify a subject's erasure again. */
public final class CustodyRoutes {
  private static final String DEFAULT_WAIT_S = "10";
  private static final int LONGEST_WAIT_S = 60;

  private final Custodian custodian;
  private final AuditLog audit;

  /** {@code through} is the last erasure id that the purge covers. */
  record PurgeAsked(String through) {}

  /** {@code clean} says nothing of the written-off disks, which nobody has counted. */
  record RecheckView(
      String subject,
      String erasureId,
      boolean clean,
      Map<String, Result> stores,
      List<WrittenOffView> writtenOffDisks) {}

  /** A store's highest count, or why there is none. {@code rows} includes those that are kept. */
  record Result(
      @Nullable Long rows,
      long rowsKept,
      @Nullable String checkedAt,
      @Nullable String node,
      @Nullable String error) {
    static final Result LATE = new Result(null, 0, null, null, "No answer in time");

    static Result of(Aftermath store) {
      RecheckResult result = store.getRecheck().getResult();
      Leftovers left = store.getAccount().getLeftovers();
      List<String> spellings = Leftover.undeclared(left);
      String error =
          spellings.isEmpty()
              ? result.getError()
              : "The store has this id as " + String.join(", ", spellings);
      boolean failed = !error.isEmpty();
      long kept = result.hasRowsKept() ? result.getRowsKept() : Leftover.keptRows(left);
      return new Result(
          failed ? null : result.getRows() + kept,
          kept,
          Calls.time(store.getRecheck().getAtMs()),
          store.getRecheck().getNode(),
          failed ? error : null);
    }
  }

  public CustodyRoutes(Custodian custodian, AuditLog audit) {
    this.custodian = custodian;
    this.audit = audit;
  }

  public void addTo(Routes routes) {
    routes.post("/v1/purge", this::purge, Role.OPERATOR);
    routes.get("/v1/purge", this::purges, Calls.READERS);
    routes.post("/v1/subjects/{subject}/recheck", this::recheck, Role.OPERATOR);
  }

  private void purge(Context context) {
    Calls.allowParameters(context, "store");
    String named = context.queryParam("store");
    checkArgument(named == null || StoreSpec.isName(named), "The store must be a store's name");
    String store = Objects.requireNonNullElse(named, "");
    Requester caller = Calls.caller(context);
    Calls.await(
        audit.record(
            Action.of("purge_requested", caller.name()).store(store).once(sending(caller, store))));
    long through = Calls.await(custodian.purge(store, caller));
    Bodies.write(context.status(202), new PurgeAsked(idAt(through)));
  }

  /** It is the same in every sending of one call. */
  private static String sending(Requester caller, String target) {
    return String.join(" ", caller.name(), caller.key(), target);
  }

  private String idAt(long position) {
    return Calls.await(custodian.read(view -> view.ids().textAt(position)));
  }

  private void purges(Context context) {
    Calls.allowParameters(context);
    Bodies.write(context, new Listing<>(Calls.await(custodian.read(PurgeView::all)), null));
  }

  private void recheck(Context context) {
    Calls.allowParameters(context, "wait_s");
    Integer waitS =
        Ints.tryParse(Objects.requireNonNullElse(context.queryParam("wait_s"), DEFAULT_WAIT_S));
    checkArgument(
        waitS != null && waitS >= 0 && waitS <= LONGEST_WAIT_S,
        "wait_s must be a number from 0 to %s",
        LONGEST_WAIT_S);
    String subject = Calls.subject(context);
    Requester caller = Calls.caller(context);
    Calls.await(
        audit.record(
            Action.of("recheck_requested", caller.name())
                .subject(subject)
                .once(sending(caller, subject))));
    Custodian.Rechecked answers =
        Calls.await(custodian.recheck(subject, Duration.ofSeconds(waitS), caller));
    Map<String, Result> stores = new TreeMap<>();
    answers
        .stores()
        .forEach((name, answer) -> stores.put(name, answer.map(Result::of).orElse(Result.LATE)));
    boolean clean = stores.values().stream().allMatch(store -> Objects.equals(store.rows, 0L));
    List<WrittenOffView> uncounted =
        answers.stores().values().stream()
            .flatMap(Optional::stream)
            .flatMap(store -> WrittenOffView.of(store.getWrittenOffDisksList()).stream())
            .toList();
    Bodies.write(
        context, new RecheckView(subject, idAt(answers.erasureId()), clean, stores, uncounted));
  }
}
