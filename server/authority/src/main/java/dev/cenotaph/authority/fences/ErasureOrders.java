package dev.cenotaph.authority.fences;

import static dev.cenotaph.authority.state.FenceState.conflict;

import dev.cenotaph.authority.progress.Completion;
import dev.cenotaph.authority.progress.Completion.Duty;
import dev.cenotaph.authority.requests.EraseJudge;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.Ledgers;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.RegistryLedger;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.RecheckOrder;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Applies what an operator may order once subjects are erased: a reopening, a purge or a recheck.
 */
public final class ErasureOrders {
  private final FenceLog log;
  private final DirectiveLedger orders;
  private final RegistryLedger stores;
  private final BiConsumer<List<Fence>, Intent> append;
  private long rechecks;

  public ErasureOrders(
      Ledgers all, RegistryLedger stores, BiConsumer<List<Fence>, Intent> append, long rechecks) {
    this.stores = stores;
    this.append = append;
    this.rechecks = rechecks;
    log = all.log();
    orders = all.orders();
  }

  public long rechecks() {
    return rechecks;
  }

  /** Skips the numbers that a lost state may have given to rechecks. */
  public void leapTo(long number) {
    rechecks = number;
  }

  /**
   * While the {@code storesAreClosed} after a total loss, no store can confirm, and a lost
   * reopening must be repeated before they sweep the subject's new rows. That takes an erasure
   * which was once finished, or the caller's word.
   */
  public Outcome.Builder reopen(Change order, boolean storesAreClosed, Intent intent) {
    SubjectChange change = order.getReopen();
    String subject = change.getSubject();
    long expected = change.getExpectedGeneration();
    EraseResult now = EraseJudge.present(log, subject);
    boolean repeat = Generations.isTombstone(expected) && now.getGeneration() == expected + 1;
    if (now.getErasureId() == 0 && !repeat) {
      return conflict("The subject is not erased");
    }
    if (now.getGeneration() == expected) {
      Completion completion = stores.completion();
      List<Duty> duties = completion.duties(now.getErasureId(), subject);
      List<String> pending =
          (order.getAwaitsLateStores() ? duties : completion.withoutLateStores(duties))
              .stream().filter(Duty::delaysReopening).map(Duty::name).toList();
      boolean repeatsLost =
          storesAreClosed && (order.getRepeatsLost() || completion.wasAnswered(duties));
      if (!pending.isEmpty() && !repeatsLost) {
        return conflict(
            "The erasure is not complete; it waits for "
                + String.join(", ", pending)
                + (storesAreClosed
                    ? ". If the subject was reopened before the recovery, which has lost that, run \"cenotaph reopen --repeats-lost\""
                    : ""));
      }
      List<String> called = stores.hostedCalls().underWay(now.getErasureId());
      if (!called.isEmpty()) {
        return conflict(
            "A call to erase the subject may still be under way in "
                + String.join(", ", called)
                + ", and would delete new rows. Once the store's owner says that it has ended, record that with cenotaph attest");
      }
      append.accept(List.of(FenceState.fence(subject, expected + 1)), intent);
    } else if (!repeat) {
      return conflict(
          "The subject is at generation "
              + now.getGeneration()
              + ", not "
              + expected
              + ". To end that erasure, name its generation");
    }
    return Outcome.newBuilder().setReopened(View.subjectAt(subject, expected + 1));
  }

  public Outcome.Builder purge(String only, boolean counted) {
    List<String> names =
        stores
            .registry()
            .active()
            .map(Registration::getStore)
            .filter(name -> only.isEmpty() || name.equals(only))
            .toList();
    if (names.isEmpty() && !only.isEmpty()) {
      return conflict("No store in service is named " + only);
    }
    names.forEach(
        store ->
            orders.change(
                store,
                next ->
                    next.setPurgeThrough(log.position())
                        .setPurgeRequests(next.getPurgeRequests() + (counted ? 1 : 0))));
    return Outcome.newBuilder().setPurgeThrough(log.position());
  }

  public Outcome.Builder recheck(String subject) {
    long[] history = log.history(subject);
    if (history.length == 0) {
      return conflict("The subject has never been erased");
    }
    // Erasures and reopenings alternate.
    long erasure = history[(history.length - 1) / 2 * 2];
    RecheckOrder.Builder order =
        RecheckOrder.newBuilder().setNumber(++rechecks).setPosition(erasure);
    for (Registration store : stores.registry().active().toList()) {
      StoreCopies held = stores.registry().copiesOf(store);
      held.holdersNow(held.shardOf(subject))
          .forEach(shard -> orders.addRecheck(store.getStore(), order.setShard(shard).build()));
    }
    return Outcome.newBuilder().setRecheck(order.clearShard());
  }
}
