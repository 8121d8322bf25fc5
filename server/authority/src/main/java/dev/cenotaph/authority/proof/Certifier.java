package dev.cenotaph.authority.proof;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.progress.Remainders;
import dev.cenotaph.authority.progress.api.RetainedView;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.authority.stores.api.StoreLeases;
import dev.cenotaph.authority.stores.api.WrittenOffView;
import dev.cenotaph.http.Problem;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.RetainedRows;
import dev.cenotaph.protocol.v1.StoreProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Gathers what the certificate of an erasure that waits for no store states, as of now. */
record Certifier(String clusterId, AuditTrail trail, AcknowledgementTimes acknowledgements) {
  private static final String BACKUPS_NOTE =
      "The backups listed may hold the subject's data until they expire. Nothing is claimed of"
          + " their contents, or of copies made outside the stores.";

  /**
   * The signed members.
   *
   * @param unconfirmedStores stores that were retired without confirming, before or after the
   *     request, of whose data nothing is known
   * @param state settled if any rows are retained or there are weaker stores, and otherwise
   *     complete
   * @param writtenOffDisks those that had not purged the erasure, of whose data nothing is known
   * @param longestLeasesMs of the stores that have ever trusted a clock
   * @param storesWithUnlistedDisks those of which a recovery may have forgotten a written-off disk
   * @param nothingFound no store that confirmed held a row
   */
  record Statement(
      String cluster,
      String erasureId,
      String subject,
      long generation,
      @Nullable String ticket,
      String requestedBy,
      @Nullable String requestedAt,
      @Nullable String acknowledgedAt,
      @Nullable String firstAnsweredAt,
      @Nullable String firstCompletedAt,
      @Nullable String issuedAt,
      Map<String, StoreEvidence> stores,
      List<String> unconfirmedStores,
      boolean nothingFound,
      RefusedWrites refusedWrites,
      @Nullable Reopened reopened,
      String backupsNote,
      String state,
      List<String> weakerStores,
      List<RetainedView> retained,
      List<WrittenOffView> writtenOffDisks,
      Map<String, Integer> longestLeasesMs,
      boolean authorityRecovered,
      List<String> storesWithUnlistedDisks) {}

  record Reopened(@Nullable String at, String by) {}

  Statement certify(Erasure erasure) {
    if (erasure.getPendingStoresCount() > 0) {
      throw partial(erasure.getPendingStoresList())
          .with("pending_nodes", erasure.getPendingNodesList());
    }
    Authority authority = trail.authority();
    long position = authority.controls().ids().positionOf(erasure.getId());
    SavedControls controls =
        Calls.await(authority.controls().read(view -> view.controls().saved()));
    String ticket =
        Calls.await(
            authority.controls().read(view -> view.intents(position - 1, 1).get(0).getTicket()));
    // The node that answered may have had a slow clock.
    long acknowledgedAtMs = Math.max(acknowledgements.atMs(position), erasure.getRequestedAtMs());
    Map<String, Aftermath> since =
        Maps.uniqueIndex(
            Calls.await(authority.custodian().aftermath(position)), Aftermath::getStore);
    Map<String, StoreEvidence> stores = new TreeMap<>();
    List<String> unconfirmed = new ArrayList<>();
    // Kept rows may have come or gone since the erasure was read, and the evidence is the later.
    Erasure.Builder now = erasure.toBuilder().clearRetained();
    List<WrittenOffView> writtenOff = new ArrayList<>();
    for (StoreStatus store : Calls.await(authority.stores())) {
      StoreProgress progress = erasure.getStoresMap().get(store.name());
      Aftermath aftermath = since.getOrDefault(store.name(), Aftermath.getDefaultInstance());
      if (progress == null) {
        // The store was registered between the two reads.
        throw partial(List.of(store.name()));
      }
      StoreEvidence evidence = StoreEvidence.of(store, progress, aftermath);
      stores.put(store.name(), evidence);
      writtenOff.addAll(WrittenOffView.of(aftermath.getWrittenOffDisksList()));
      now.addAllRetained(
          Remainders.listed(
              store.name(), store.retired() != null, aftermath.getAccount().getLeftovers()));
      boolean silent = evidence.status().equals(StoreEvidence.UNCONFIRMED);
      if (silent && store.retired() == null) {
        // Rows were found between the two reads.
        throw partial(List.of(store.name()));
      } else if (silent) {
        unconfirmed.add(store.name());
      }
    }
    if (erasure.getRetainedList().stream().anyMatch(RetainedRows::getHeld)) {
      Remainders.markHeld(now);
    }
    List<RetainedView> retained = RetainedView.of(now);
    return new Statement(
        clusterId,
        Long.toString(erasure.getId()),
        erasure.getSubject(),
        erasure.getGeneration(),
        Strings.emptyToNull(ticket),
        erasure.getRequestedBy(),
        Calls.time(erasure.getRequestedAtMs()),
        Calls.time(acknowledgedAtMs),
        Calls.time(erasure.getFirstAnsweredAtMs()),
        Calls.time(erasure.getFirstCompletedAtMs()),
        Calls.time(System.currentTimeMillis()),
        stores,
        unconfirmed,
        erasure.getNothingFound()
            && retained.isEmpty()
            && since.values().stream().allMatch(s -> s.getLapsesCount() == 0),
        refusedWrites(erasure),
        reopening(erasure),
        BACKUPS_NOTE,
        ErasureState.of(now).text(),
        erasure.getWeakerStoresList(),
        retained,
        writtenOff,
        Calls.await(authority.controls().read(StoreLeases::longestMs)),
        controls.getRecoveredIn() != 0,
        controls.getStoresWithUnlistedDisksList());
  }

  private RefusedWrites refusedWrites(Erasure erasure) {
    trail.catchUp();
    return trail
        .audit()
        .local()
        .look(log -> RefusedWrites.of(log, erasure.getSubject(), erasure.getGeneration()));
  }

  private static @Nullable Reopened reopening(Erasure erasure) {
    long atMs = erasure.getReopenedBy().equals(Act.UNKNOWN_AUTHOR) ? 0 : erasure.getReopenedAtMs();
    return erasure.getReopenedAtMs() == 0
        ? null
        : new Reopened(Calls.time(atMs), erasure.getReopenedBy());
  }

  private static Problem partial(List<String> pending) {
    return new Problem(409, "The erasure is partial; it waits for " + String.join(", ", pending))
        .with("pending_stores", pending);
  }
}
