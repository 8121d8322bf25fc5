package dev.cenotaph.authority.state;

import dev.cenotaph.authority.placement.CopyLedger;
import dev.cenotaph.authority.placement.MoveLedger;
import dev.cenotaph.authority.placement.ShardLedger;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.RecoveryEpoch;
import dev.cenotaph.authority.progress.Verifications;
import dev.cenotaph.authority.state.Ledgers.Revision;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.Verification;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.RegistryLedger;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.ReceiptReplies;
import dev.cenotaph.protocol.v1.ReceiptReply;
import dev.cenotaph.protocol.v1.ShardChangeReply;
import dev.cenotaph.protocol.v1.ShardChangeRequest;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Supplier;

/** Applies the copies' own commands: their starts, their receipts and their changes to a shard. */
final class CopyCalls {

  private final FenceLog log;
  private final Verifications verifications;
  private final NodeLedger nodes;
  private final CopyLedger copies;
  private final ShardLedger shards;
  private final DirectiveLedger orders;
  private final ControlLedger controls;
  private final Revision revision;
  private final RegistryLedger stores;
  private final Supplier<RecoveryEpoch> epoch;

  CopyCalls(Ledgers all, RegistryLedger stores, Supplier<RecoveryEpoch> epoch) {
    this.stores = stores;
    this.epoch = epoch;
    log = all.log();
    verifications = all.records().verifications();
    nodes = all.nodes();
    copies = all.copies();
    shards = all.shards();
    orders = all.orders();
    controls = all.controls();
    revision = all.revision();
  }

  StartReply.Builder start(StartRequest request, Intent intent, int format) {
    long atMs = intent.getAtMs();
    Member member = stores.registry().member(CopyId.of(request));
    if (member == null || member.store().hasRetired()) {
      return StartReply.newBuilder().setHead(log.head()).setStanding(Standing.UNREGISTERED);
    }
    if (StoreLevel.find(request.getLevel()).orElse(StoreLevel.FENCED)
        != StoreLevel.of(member.store().getHosting())) {
      // The hub has yet to hear that the level was raised.
      return StartReply.newBuilder().setStanding(Standing.MISCONFIGURED);
    }
    if (stores.registry().disagrees(member, request.getShards())) {
      return StartReply.newBuilder()
          .setStanding(Standing.MISCONFIGURED)
          .setShards(member.store().getShards());
    }
    if (!controls.levels().admits(request)) {
      return StartReply.newBuilder().setStanding(Standing.WRONG_RELEASE);
    }
    if (nodes.accepts(member, request)) {
      controls.levels().started(member.id(), request);
      if (nodes.restartsWithRows(member, request)) {
        stores.splits(intent).started(member.store(), request.getShards(), log);
        member = Objects.requireNonNull(stores.registry().member(member.id()));
        stores.placeShards();
      }
      if (request.hasAddress()) {
        controls.startedAt(request.getAddress(), revision.now() + 1);
      }
      Registration store =
          copies.started(stores.registry().copiesOf(member.store()), member, request, atMs, format);
      if (!store.equals(member.store())) {
        stores.put(store);
        member = Objects.requireNonNull(stores.registry().member(member.id()));
      }
    }
    return nodes
        .start(member, request, epoch.get().number(), atMs, revision::next)
        .setHead(log.head())
        .setEra(epoch.get().number())
        .setExempt(nodes.get(member).disk().exempt().toMessage())
        .setShard(shards.book().state(member.id()))
        .setRegisteredAt(Math.max(member.sweepsFirstThrough(), epoch.get().position()));
  }

  ReceiptReplies.Builder confirmAll(ReceiptBatch batch, long atMs) {
    return verifications.together(
        () -> {
          ReceiptReplies.Builder replies = ReceiptReplies.newBuilder();
          batch.getReceiptsList().forEach(receipt -> replies.addReplies(confirm(receipt, atMs)));
          return replies;
        });
  }

  ReceiptReply.Builder confirm(Receipt receipt, long atMs) {
    Standing standing = standing(receipt.getFrom());
    ReceiptReply.Builder reply = ReceiptReply.newBuilder().setStanding(standing);
    if (standing == Standing.CURRENT) {
      Member member =
          Objects.requireNonNull(stores.registry().member(CopyId.of(receipt.getFrom())));
      List<Member> shard = stores.registry().copiesOf(member.store()).counted(member.shard());
      reply.addAllSpared(stores.hostedCalls().judge(member, receipt, atMs));
      Verification.Builder heard =
          Verification.newBuilder().setReceivedAtMs(atMs).setRevision(revision.now());
      int level = controls.levels().saved().getLevel();
      if (level >= Levels.OF_0_5) {
        shards.ledSinceMs(member).ifPresent(heard::setLedSinceMs);
      }
      if (level >= Levels.OF_0_7 && heard.getLedSinceMs() != 0) {
        heard.setLedFrom(shards.ledFrom(member));
        if (heard.getLedFrom() == 0) {
          heard.setLedSinceMs(0);
        }
      }
      nodes.confirm(member, shard, receipt, heard);
      if (level >= Levels.OF_0_5
          && receipt.getObservationsList().stream().anyMatch(Observation::hasBackups)) {
        copies.tookOverBackups(stores.registry().copiesOf(member.store()), member);
      }
      orders.endDeletions(member.store().getStore(), position -> isConfirmed(member, position));
    }
    return reply;
  }

  ShardChangeReply.Builder changeShard(ShardChangeRequest request, Intent intent) {
    ShardChangeReply.Builder reply =
        ShardChangeReply.newBuilder().setStanding(standing(request.getFrom()));
    if (reply.getStanding() == Standing.CURRENT) {
      Member member =
          Objects.requireNonNull(stores.registry().member(CopyId.of(request.getFrom())));
      OptionalLong position =
          controls.levels().saved().getLevel() >= Levels.OF_0_7
              ? OptionalLong.of(log.position())
              : OptionalLong.empty();
      reply.setState(
          shards.change(
              member, nodes.get(member).bootId(), request.getChange(), intent.getAtMs(), position));
      stores
          .moves(member.store().getStore(), intent.toBuilder().setBy(member.name()).build())
          .ifPresent(MoveLedger::advance);
    }
    return reply;
  }

  private Standing standing(Incarnation from) {
    Member member = stores.registry().member(CopyId.of(from));
    if (member == null || member.store().hasRetired()) {
      return Standing.UNREGISTERED;
    }
    if (epoch.get().follows(from)) {
      return Standing.RECOVERED;
    }
    if (stores.registry().disagrees(member, from.getShards())) {
      return Standing.MISCONFIGURED;
    }
    long newest = nodes.get(member).incarnation();
    return newest == 0 || from.getNumber() != newest ? Standing.SUPERSEDED : Standing.CURRENT;
  }

  private boolean isConfirmed(Member of, long position) {
    return stores.completion().duties(position, log.get(position).getSubject()).stream()
        .noneMatch(duty -> duty.pending() && duty.name().equals(of.store().getStore()));
  }
}
