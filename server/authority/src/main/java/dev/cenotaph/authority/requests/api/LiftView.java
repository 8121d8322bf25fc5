package dev.cenotaph.authority.requests.api;

import static java.util.stream.Collectors.joining;

import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.People;
import dev.cenotaph.authority.requests.Policies;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.SavedPolicy;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.RetainedRows;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * What lifting a hold would do now, for whoever must confirm it.
 *
 * @param requestIds of the waiting requests to erase the subject
 */
record LiftView(List<String> requestIds, String detail) {
  private static final String APPROVED = "another operator has approved it";

  static LiftView of(View view, Hold hold) {
    ControlView controls = view.controls();
    String subject = hold.getSubject();
    List<String> ids = new ArrayList<>();
    StringJoiner detail =
        new StringJoiner(" ").setEmptyValue("No request to erase " + subject + " is waiting now.");
    for (HeldRequest request : controls.holds().waitingFor(subject)) {
      String id = HoldBook.requestId(request.getNumber());
      ids.add(id);
      detail.add("A request to erase %s is waiting (%s).".formatted(subject, id));
      detail.add(
          controls.holds().activeOn(subject).size() > 1
              ? "Another hold will keep it waiting."
              : "This is its last hold, so the erasure starts "
                  + when(controls, request)
                  + ". An erasure cannot be undone.");
    }
    return new LiftView(ids, detail + keptRows(view, subject));
  }

  private static String keptRows(View view, String subject) {
    Catalog catalog = view.catalog();
    List<RetainedRows> held =
        catalog.entries(catalog.of(subject)).stream()
            .flatMap(entry -> catalog.summary(entry).getRetainedList().stream())
            .filter(RetainedRows::getHeld)
            .toList();
    if (held.isEmpty()) {
      return "";
    }
    if (view.controls().holds().activeOn(subject).size() > 1) {
      return " Another hold will save the kept rows.";
    }
    long nowMs = System.currentTimeMillis();
    return held.stream()
        .map(
            rows ->
                "%s (%s%s)"
                    .formatted(
                        rows.getStore(),
                        rows.getKept().getTable(),
                        rows.getKept().getUntilMs() <= nowMs ? ", all past their date" : ""))
        .distinct()
        .collect(
            joining(
                ", ",
                " This is the last hold on the kept rows in ",
                ". Those that are past their date will be deleted now, and the rest on theirs. That cannot be undone."));
  }

  private static String when(ControlView controls, HeldRequest request) {
    BrakeBook brakes = controls.brakes();
    SavedPolicy policy = brakes.policy();
    RequestBatch batch = brakes.batch(request.getBatch()).orElse(RequestBatch.getDefaultInstance());
    boolean lone =
        policy
            .getLoneOperatorsList()
            .contains(new People(controls.saved().getTokenList()).behind(request.getBy()));
    List<String> waits = new ArrayList<>();
    String limit = "";
    int graceS = Policies.renewedGraceS(policy.getInForce(), request, batch);
    if (brakes.braked().contains(request.getNumber())) {
      if (graceS != 0 && controls.level() >= Levels.OF_0_7) {
        waits.add("a new grace period of " + graceS + " s is over");
      } else if (batch.getStartsAtMs() != 0) {
        waits.add(
            "its grace period ends at "
                + Instant.ofEpochMilli(batch.getStartsAtMs()).truncatedTo(ChronoUnit.SECONDS));
      }
      if (batch.getNeedsApproval() ? BrakeBook.lacksApproval(batch) : lone) {
        waits.add(APPROVED);
      }
    } else {
      if (graceS != 0) {
        waits.add("a new grace period of " + graceS + " s is over");
      }
      if (lone) {
        waits.add(APPROVED);
      } else if (!request.getCounted() && policy.getInForce().hasApproveAbove()) {
        limit = ", unless the hourly limit calls for an approval";
      }
    }
    return (waits.isEmpty() ? "at once" : "when " + String.join(" and ", waits)) + limit;
  }
}
