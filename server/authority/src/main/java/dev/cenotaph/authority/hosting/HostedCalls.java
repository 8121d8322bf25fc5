package dev.cenotaph.authority.hosting;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.progress.ProgressTable;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.state.ControlLedger;
import dev.cenotaph.authority.state.ControlRecords.Index;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.config.Hubs;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StoreCalls;
import dev.cenotaph.protocol.v1.Testimony;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Decides which of the calls that a hub announces it may make, and keeps their record. */
public record HostedCalls(
    FenceLog log,
    Registry registry,
    NodeLedger nodes,
    ProgressTable records,
    ControlLedger controls,
    ReopenedRows reopened) {
  /** Whether calls and operators' answers are bound to what was seen. */
  public static boolean strict(ControlLedger controls) {
    return controls.levels().saved().getLevel() >= Levels.OF_0_5;
  }

  /** Call it before the receipt is applied. It gives the erasures that the hub must spare. */
  public Set<Long> judge(Member copy, Receipt receipt, long atMs) {
    Set<Long> spared = new TreeSet<>();
    NodeState node = nodes.get(copy);
    boolean fresh = receipt.getSequence() > node.sequence();
    boolean strict = copy.store().hasHosting() && strict(controls);
    for (Observation seen : receipt.getObservationsList()) {
      StoreCalls calls = seen.getCalls();
      calls.getOpeningList().stream().filter(at -> needsNoCall(copy, at)).forEach(spared::add);
      calls.getAsksTurnList().stream()
          .filter(at -> strict ? lacksTurn(copy, at) : needsIdentifiers(at))
          .forEach(spared::add);
      calls.getAsksToDeleteList().stream()
          .filter(at -> !reopened.letDelete(copy, at))
          .forEach(spared::add);
      calls.getAsksToExpireList().stream().filter(at -> mustKeep(at, atMs)).forEach(spared::add);
      calls.getNotCheckedList().stream()
          .filter(at -> strict && mayHaveHadIdentifiers(copy, at, calls))
          .forEach(spared::add);
      for (long position : calls.getUnknownToDirectoryList()) {
        if (directoryHasFailed(copy, position)) {
          spared.add(position);
          // The error that shows it will be replaced.
          HostingOrders.doubtNoIdentifiers(testimonies(), copy, position);
        }
      }
      spared.addAll(
          Maps.filterValues(calls.getSharedWithMap(), sharers -> anyShielded(sharers, atMs))
              .keySet());
      if (seen.hasCalls() && fresh && copy.store().hasHosting()) {
        // A recovery doubts every confirmation, but a count that was made stays evidence.
        Positions evident = strict ? node.progress().minus(node.kept().lapsed()) : node.confirmed();
        testimonies().record(copy.number(), calls, spared, evident);
        if (strict) {
          dateCalls(copy, calls, spared);
        }
        if (controls.levels().saved().getLevel() >= Levels.OF_0_7) {
          noteSharers(calls, spared);
        }
      }
    }
    if (strict && fresh) {
      reopened.confirmed(copy, Positions.from(receipt.getVerified()));
    }
    return spared;
  }

  /** A hold that follows can then say that it is too late for this store. */
  private void noteSharers(StoreCalls calls, Set<Long> spared) {
    for (long position : calls.getOpeningList()) {
      if (!spared.contains(position) && calls.containsSharedWith(position)) {
        for (String sharer : Splitter.on(' ').split(calls.getSharedWithOrThrow(position))) {
          controls.records().index(Index.CALLS_BY_SHARER, sharer, position, position);
        }
      }
    }
  }

  private void dateCalls(Member copy, StoreCalls calls, Set<Long> spared) {
    long mark = controls.commands() + 1;
    for (long position : calls.getOpeningList()) {
      if (!spared.contains(position)) {
        testimonies().edit(copy.number(), position, next -> next.setLastCalledIn(mark));
      }
    }
    for (long position : calls.getEndedList()) {
      if (!isAttested(copy) && testimonies().get(copy.number(), position).getOpenCalls() == 0) {
        testimonies().edit(copy.number(), position, Testimony.Builder::clearLastCalledIn);
      }
    }
  }

  /** The stores, retired ones too, that may yet delete rows for an erasure. */
  public List<String> underWay(long position) {
    return registry.copies().stream()
        .filter(copies -> copies.store().hasHosting())
        .filter(copies -> testimonies().callUnderWay(copies.present().get(0).number(), position))
        .map(copies -> copies.store().getStore())
        .toList();
  }

  /** A store that has always been fenced refuses a late call by itself. */
  public void recovered(long recovery) {
    registry.copies().stream()
        .filter(copies -> copies.store().hasHosting() && wasEverWeaker(copies.store().getHosting()))
        .forEach(
            copies ->
                testimonies()
                    .recovered(copies.present().get(0).number(), recovery, log.position()));
  }

  private static boolean wasEverWeaker(Hosting store) {
    return StoreLevel.of(store) != StoreLevel.FENCED || store.getRaisedAt() > 0;
  }

  private boolean mustKeep(long position, long atMs) {
    return position < 1
        || position > log.position()
        || isShielded(log.get(position).getSubject(), atMs);
  }

  private boolean needsNoCall(Member copy, long position) {
    return !stands(position)
        || (isAttested(copy)
            && !testimonies().get(copy.number(), position).getReference().isEmpty());
  }

  /** Whether this is an erasure whose subject has not been reopened since. */
  private boolean stands(long position) {
    if (position < 1 || position > log.position()) {
      return false;
    }
    Fence tombstone = log.get(position);
    return log.generation(tombstone.getSubject()) == tombstone.getGeneration();
  }

  /** Whether a fenced store must leave the subject's rows as they are for now. */
  private boolean lacksTurn(Member copy, long position) {
    return !stands(position)
        ? !reopened.letKeep(copy, position)
        : needsIdentifiers(position)
            || awaited(position).anyMatch(store -> mayYetNeedIdentifiers(store, position));
  }

  /** Whether some store has yet to confirm, and is told by the directory whom to erase. */
  private boolean needsIdentifiers(long position) {
    return awaited(position).anyMatch(copy -> copy.store().getHosting().getNeedsCount() > 0);
  }

  /** An attested store shows that it needs none by answering without them. */
  private boolean mayYetNeedIdentifiers(Member copy, long position) {
    NodeState node = nodes.get(copy);
    return isAttested(copy)
        && ((node.progress().isEmpty()
                && testimonies().get(copy.number(), position).getWaitingUntilMs() == 0)
            || node.kept().record().getFaultsList().stream()
                .anyMatch(fault -> fault.getName().contains(Hubs.LACKS_NEEDS)));
  }

  /** Whether the directory's "no address" may only mean that it has lost the address. */
  private boolean mayHaveHadIdentifiers(Member copy, long position, StoreCalls calls) {
    if (needsNoCall(copy, position) || nodes.get(copy).covers(position)) {
      return false;
    }
    Testimony known = testimonies().get(copy.number(), position);
    return known.getLastCalledIn() != 0
        || known.getWaitingUntilMs() != 0
        || awaited(position)
            .filter(store -> store.store().getHosting().getDirectory())
            .anyMatch(
                directory ->
                    nodes.get(directory).kept().record().getLacksIdentifiers()
                        || isBehind(directory, calls)
                        || restoredSince(directory, askedAtMs(position)));
  }

  private long askedAtMs(long position) {
    Intent intent = records.intent(position);
    HoldBook book = controls.requests().book();
    return book.request(intent.getRequest()).map(HeldRequest::getAtMs).orElse(intent.getAtMs());
  }

  /** A service's history is the last count that its hub put in its mark. */
  private boolean isBehind(Member directory, StoreCalls calls) {
    Long saved = Longs.tryParse(nodes.get(directory).kept().record().getHistory().toStringUtf8());
    return saved != null && calls.hasDirectoryBeats() && calls.getDirectoryBeats() < saved;
  }

  /** A directory that failed while the erasure waited may have come back from a backup. */
  private boolean directoryHasFailed(Member copy, long position) {
    return !needsNoCall(copy, position)
        && !nodes.get(copy).covers(position)
        && records.totals(copy.number(), position).getLastError().contains(Hubs.DIRECTORY_FAILED);
  }

  private boolean anyShielded(String subjects, long atMs) {
    return Splitter.on(' ').splitToStream(subjects).anyMatch(subject -> isShielded(subject, atMs));
  }

  /** A hold may have been lifted by mistake, so it counts for as long as the brakes would wait. */
  private boolean isShielded(String subject, long atMs) {
    HoldBook book = controls.requests().book();
    if (LiveRows.held(book, subject).isPresent()) {
      return true;
    }
    long graceMs = 1000L * controls.requests().brakes().policy().getInForce().getGraceS();
    boolean waits = !book.waitingFor(subject).isEmpty();
    return book.holdsOf(subject).stream()
        .mapToObj(number -> book.hold(number).orElseThrow())
        .anyMatch(ended -> waits || (graceMs > 0 && atMs < ended.getEndedAtMs() + graceMs));
  }

  private boolean restoredSince(Member copy, long atMs) {
    NodeCustody kept = nodes.get(copy).kept().record();
    return kept.getWentBackAtMs() > atMs
        || Stream.concat(
                Stream.of(kept.getRestoring()), records.custody().restores(copy.number()).stream())
            .anyMatch(restore -> restore.getNoticedAtMs() > atMs);
  }

  /** The hosted stores that have yet to confirm an erasure. */
  private Stream<Member> awaited(long position) {
    return registry
        .active()
        .filter(Registration::hasHosting)
        .map(store -> registry.copiesOf(store).present().get(0))
        .filter(
            copy ->
                !nodes.get(copy).covers(position) || nodes.get(copy).kept().withholds(position));
  }

  private static boolean isAttested(Member copy) {
    return StoreLevel.of(copy.store().getHosting()) == StoreLevel.ATTESTED;
  }

  private Testimonies testimonies() {
    return records.testimonies();
  }
}
