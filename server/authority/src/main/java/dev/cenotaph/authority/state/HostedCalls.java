package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.Registry.Member;
import dev.cenotaph.authority.testimony.Testimonies;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StoreCalls;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Decides which of the calls that a hub announces it may make, and keeps their record. */
record HostedCalls(FenceLog log, Registry registry, NodeLedger nodes, Testimonies testimonies) {
  /** Call it before the receipt is applied. It gives the erasures that the hub must spare. */
  Set<Long> judge(Member copy, Receipt receipt) {
    Set<Long> spared = new TreeSet<>();
    NodeState node = nodes.get(copy);
    for (Observation seen : receipt.getObservationsList()) {
      StoreCalls calls = seen.getCalls();
      calls.getOpeningList().stream().filter(at -> needsNoCall(copy, at)).forEach(spared::add);
      calls.getAsksTurnList().stream().filter(this::needsIdentifiers).forEach(spared::add);
      if (seen.hasCalls() && receipt.getSequence() > node.sequence()) {
        testimonies.record(copy.number(), calls, spared, node.confirmed());
      }
    }
    return spared;
  }

  /** The stores, retired ones too, that may yet delete rows for an erasure. */
  List<String> underWay(long position) {
    return registry.copies().stream()
        .filter(copies -> copies.store().hasHosting())
        .filter(copies -> testimonies.callUnderWay(copies.present().get(0).number(), position))
        .map(copies -> copies.store().getStore())
        .toList();
  }

  /** A store that has always been fenced refuses a late call by itself. */
  void recovered(long recovery) {
    registry.copies().stream()
        .filter(copies -> copies.store().hasHosting() && wasEverWeaker(copies.store().getHosting()))
        .forEach(
            copies ->
                testimonies.recovered(copies.present().get(0).number(), recovery, log.position()));
  }

  private static boolean wasEverWeaker(Hosting store) {
    return StoreLevel.of(store) != StoreLevel.FENCED || store.getRaisedAt() > 0;
  }

  private boolean needsNoCall(Member copy, long position) {
    if (position < 1 || position > log.position()) {
      return true;
    }
    Fence tombstone = log.get(position);
    boolean reopened = log.generation(tombstone.getSubject()) != tombstone.getGeneration();
    return reopened
        || (StoreLevel.of(copy.store().getHosting()) == StoreLevel.ATTESTED
            && !testimonies.get(copy.number(), position).getReference().isEmpty());
  }

  /** Whether some store has yet to confirm, and is told by the directory whom to erase. */
  private boolean needsIdentifiers(long position) {
    return registry
        .active()
        .filter(store -> store.getHosting().getNeedsCount() > 0)
        .map(store -> nodes.get(registry.copiesOf(store).present().get(0)))
        .anyMatch(node -> !node.covers(position) || node.kept().withholds(position));
  }
}
