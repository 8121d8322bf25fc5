package dev.cenotaph.authority.hosting;

import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.requests.People;
import dev.cenotaph.authority.requests.Policies;
import dev.cenotaph.authority.state.ControlLedger;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.HostingOrder;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.Testimony;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Applies operators' answers about the rows that a reopened subject had when a store was fenced.
 *
 * <p>An answer of old deletes a live subject's rows, so it waits for whatever an erasure would wait
 * for. Either answer holds only for the data that the operator saw. A restore ends the store's
 * incarnation, so only the incarnation that had the store then may act on it, and only once.
 */
public record ReopenedRows(
    FenceLog log,
    DirectiveLedger orders,
    NodeLedger nodes,
    ProgressTable records,
    ControlLedger controls) {
  /** The answer is kept under the subject's latest erasure, and holds for its earlier ones too. */
  Outcome.Builder declare(HostingOrder order, Member copy, Intent intent) {
    boolean old = order.hasOldRows();
    long position = old ? order.getOldRows() : order.getNewRows();
    if (position < 1 || position > log.position()) {
      return FenceState.conflict("No erasure has this id");
    }
    String subject = log.get(position).getSubject();
    long[] history = log.history(subject);
    if (history.length % 2 == 1 || !mayBeInDoubt(copy, history)) {
      return FenceState.conflict(
          "Only a subject that was reopened before %s joined has rows of unknown age there, unless the erasure's status asks about some"
              .formatted(order.getStore()));
    }
    long erasure = history[history.length - 2];
    if (HostedCalls.strict(controls)) {
      Optional<String> obstacle =
          tooLate(copy, erasure, old)
              .or(
                  () ->
                      old
                          ? held(subject).or(() -> braked(order, copy, erasure, intent))
                          : Optional.empty());
      if (obstacle.isPresent()) {
        return FenceState.conflict(obstacle.get());
      }
      long asker = asker(copy, erasure);
      boolean repeat = old == calledOld(copy).contains(erasure);
      testimonies()
          .edit(
              copy.number(),
              erasure,
              next ->
                  next.setAnswerHoldsIn(asker)
                      .setActingOnAnswer(repeat && next.getActingOnAnswer())
                      .clearCalledOldBy()
                      .clearCalledOldAtMs());
    }
    Positions named = Positions.of(erasure);
    Positions gone = old ? named : Positions.NONE;
    orders.change(
        order.getStore(),
        next ->
            next.setOldRows(Positions.from(next.getOldRows()).minus(named).plus(gone).toMessage())
                .setNewRows(Positions.from(next.getNewRows()).plus(named).minus(gone).toMessage())
                .setRetries(next.getRetries() + 1));
    audit("reopened_rows_declared", order, position, intent);
    return Outcome.newBuilder();
  }

  /**
   * Any store doubts the rows of a subject that was reopened before it joined. Whatever else a
   * store doubts, it asks about in the erasure's error, and the question can be answered.
   */
  private boolean mayBeInDoubt(Member copy, long[] history) {
    Hosting hosting = copy.store().getHosting();
    long erasure = history[history.length - 2];
    return history[history.length - 1] <= Math.max(hosting.getJoinedAt(), hosting.getRaisedAt())
        || (controls.levels().saved().getLevel() >= Levels.OF_0_7
            && (calledOld(copy).plus(calledNew(copy)).contains(erasure)
                || LongStream.of(history).anyMatch(position -> asksAbout(copy, position))));
  }

  private boolean asksAbout(Member copy, long position) {
    return records.totals(copy.number(), position).getLastError().contains(Hubs.ASKS_ABOUT_ROWS);
  }

  /** Whether the store's present incarnation may keep the rows. */
  boolean letKeep(Member copy, long erasure) {
    return calledNew(copy).contains(erasure) && letAct(copy, erasure);
  }

  /** Whether it may delete them. A hold may have been placed since the answer. */
  boolean letDelete(Member copy, long erasure) {
    return calledOld(copy).contains(erasure)
        && held(log.get(erasure).getSubject()).isEmpty()
        && letAct(copy, erasure);
  }

  /** After a yes, the opposite answer is refused. */
  private boolean letAct(Member copy, long erasure) {
    boolean stands = answerStands(copy, erasure);
    if (stands) {
      testimonies().edit(copy.number(), erasure, next -> next.setActingOnAnswer(true));
    }
    return stands;
  }

  private boolean answerStands(Member copy, long erasure) {
    return testimonies().get(copy.number(), erasure).getAnswerHoldsIn() == sweeper(nodes.get(copy));
  }

  /** Uses up the answers that the store has acted on. */
  void confirmed(Member copy, Positions verified) {
    calledNew(copy).plus(calledOld(copy)).intersect(verified).stream()
        .forEach(
            erasure ->
                testimonies()
                    .edit(
                        copy.number(),
                        erasure,
                        next -> next.clearAnswerHoldsIn().clearActingOnAnswer()));
  }

  /** The incarnation that may act on an answer, or 0 if no rows wait for one. */
  private long asker(Member copy, long erasure) {
    NodeState node = nodes.get(copy);
    boolean restored =
        Positions.from(node.kept().record().getRestoring().getRewound()).contains(erasure);
    return node.confirmed().contains(erasure) && !restored ? 0 : sweeper(node);
  }

  /** No hub has the store just after it has joined, or its level was raised. */
  private static long sweeper(NodeState node) {
    return node.incarnation() + (node.bootId() == 0 ? 1 : 0);
  }

  private Optional<String> tooLate(Member copy, long erasure, boolean old) {
    boolean confirmed = nodes.get(copy).confirmed().contains(erasure);
    boolean calledOld = calledOld(copy).contains(erasure);
    boolean acting = testimonies().get(copy.number(), erasure).getActingOnAnswer();
    String store = copy.store().getStore();
    if (old && !calledOld && (confirmed || acting)) {
      return Optional.of(
          "The subject's rows in "
              + store
              + " count as new already, so no hub can delete them. Delete the old ones in the store itself");
    }
    if (old && asker(copy, erasure) == 0) {
      return Optional.of(
          "No rows in "
              + store
              + " wait for an answer. If some have come back, run cenotaph recheck first");
    }
    return !old
            && calledOld
            && (asker(copy, erasure) == 0 || (acting && answerStands(copy, erasure)))
        ? Optional.of(
            "The subject's rows in " + store + " were called old, and a hub has acted on that")
        : Optional.empty();
  }

  private Optional<String> held(String subject) {
    return LiveRows.held(controls.requests().book(), subject);
  }

  /** Under the brakes, the first answer is only noted. It must be given again. */
  private Optional<String> braked(HostingOrder order, Member copy, long erasure, Intent intent) {
    BrakePolicy policy = controls.requests().brakes().policy().getInForce();
    if (policy.equals(Policies.NONE)
        || (calledOld(copy).contains(erasure) && answerStands(copy, erasure))) {
      return Optional.empty();
    }
    if (testimonies().get(copy.number(), erasure).getCalledOldAtMs() == 0) {
      testimonies()
          .edit(
              copy.number(),
              erasure,
              next -> next.setCalledOldBy(intent.getBy()).setCalledOldAtMs(intent.getAtMs()));
      audit("reopened_rows_proposed", order, erasure, intent);
    }
    Testimony first = testimonies().get(copy.number(), erasure);
    long dueAtMs = first.getCalledOldAtMs() + 1000L * policy.getGraceS();
    boolean early = policy.getGraceS() > 0 && intent.getAtMs() < dueAtMs;
    boolean alone =
        policy.hasApproveAbove()
            && new People(controls.tokens().tokenList())
                .objection(first.getCalledOldBy(), intent.getBy())
                .isPresent();
    if (!early && !alone) {
      return Optional.empty();
    }
    return Optional.of(
        "The brakes apply to these rows, so nothing is deleted yet. "
            + (policy.hasApproveAbove()
                ? "Someone other than " + first.getCalledOldBy() + " must give the same answer"
                : "Give the same answer again")
            + (early ? " after " + Instant.ofEpochMilli(dueAtMs) : ""));
  }

  private void audit(String type, HostingOrder order, long position, Intent intent) {
    Events events = controls.events();
    events.add(
        Events.of(type, intent)
            .setStore(order.getStore())
            .setSubject(log.get(position).getSubject())
            .putDetails("erasure_id", events.erasureId(position))
            .putDetails("rows", order.hasOldRows() ? "old" : "new")
            .putDetails("reason", order.getReason()));
  }

  private Testimonies testimonies() {
    return records.testimonies();
  }

  private Positions calledOld(Member copy) {
    return Positions.from(directives(copy).getOldRows());
  }

  private Positions calledNew(Member copy) {
    return Positions.from(directives(copy).getNewRows());
  }

  private Directives directives(Member copy) {
    return orders.byStore().getOrDefault(copy.store().getStore(), Directives.getDefaultInstance());
  }
}
