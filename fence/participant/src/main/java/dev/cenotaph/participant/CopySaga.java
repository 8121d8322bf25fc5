package dev.cenotaph.participant;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Loop;
import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.maintenance.FreshFences;
import dev.cenotaph.participant.maintenance.Lapses;
import dev.cenotaph.participant.maintenance.Maintenance;
import dev.cenotaph.participant.maintenance.MaintenanceContext;
import dev.cenotaph.participant.saga.ReceiptRoute;
import dev.cenotaph.participant.saga.Receipts;
import dev.cenotaph.participant.saga.Saga;
import dev.cenotaph.participant.saga.SweepPass;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What one incarnation of one copy does about erasures: its saga, its receipts and its maintenance.
 * It only reads the node's fences and barrier, so a node can run many. Gate loop only.
 */
record CopySaga(Receipts receipts, Saga saga, Maintenance maintenance) implements NodeWork {
  /**
   * @param tools the copy's own
   * @param loops makes the loops on which the copy's store is called
   * @param answered is told the authority's answer to each receipt
   * @param changed is run whenever the saga has room for more work
   */
  record Setting(
      Identity identity,
      SweepPass.Tools tools,
      ReceiptRoute route,
      Maintenance.Upkeep upkeep,
      Function<String, Loop> loops,
      Consumer<Standing> answered,
      Runnable changed) {}

  /** Goes on from the progress that came with the data, once the authority has the incarnation. */
  static CopySaga resume(
      Wiring node, Environment env, Setting copy, Positions own, StartReply record) {
    return resume(node.fences, new FreshFences(node.barrier, node.loop), env, copy, own, record);
  }

  /** The same on any loop, given a way back to it from a {@link FreshFences}. */
  static CopySaga resume(
      FenceLog fences,
      Executor freshFences,
      Environment env,
      Setting copy,
      Positions own,
      StartReply record) {
    Receipts receipts =
        new Receipts(
            copy.tools.engineWorker().home(),
            copy.route,
            copy.tools.counts(),
            incarnation(copy.identity, record),
            Positions.from(record.getConfirmed()),
            copy.answered);
    Saga saga = new Saga(copy.identity, fences, copy.tools, receipts, copy.loops, copy.changed);
    saga.resume(own, record);
    Lapses lapses = new Lapses(receipts, saga, env.metrics());
    MaintenanceContext context =
        new MaintenanceContext(
            copy.identity,
            fences,
            freshFences,
            copy.tools,
            receipts,
            lapses,
            copy.loops,
            env.metrics());
    return new CopySaga(
        receipts, saga, new Maintenance(context, saga, copy.upkeep, record.getCustody()));
  }

  @Override
  public void fetched(List<Fence> fresh) {
    saga.fetched(fresh);
  }

  @Override
  public void sweep(Directives directives) {
    saga.advance(directives);
  }

  @Override
  public void survey() {
    maintenance.survey();
  }

  @Override
  public void tick(boolean serving, Directives directives) {
    if (serving) {
      maintenance.tick(directives);
    }
  }

  @Override
  public void rejoin(StartReply record, Incarnation self) {
    Positions withdrawn = maintenance.withdrawn();
    saga.rejoin(record, self);
    maintenance.rejoin(record.getCustody(), withdrawn);
  }

  @Override
  public Condition allows() {
    if (saga.quarantined()) {
      return Condition.QUARANTINED;
    }
    return maintenance.surveyed() ? Condition.SERVING : Condition.STARTING;
  }

  @Override
  public long backlog() {
    return saga.backlog();
  }

  @Override
  public int exceptions() {
    return saga.exceptions();
  }

  @Override
  public void stop(Runnable then) {
    saga.stop(then);
  }

  static Incarnation incarnation(Identity identity, StartReply record) {
    return identity
        .incarnation()
        .setNumber(record.getIncarnation())
        .setEra(record.getEra())
        .setShards(identity.heldModulus())
        .build();
  }
}
