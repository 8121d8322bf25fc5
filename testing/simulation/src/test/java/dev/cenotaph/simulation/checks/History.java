package dev.cenotaph.simulation.checks;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** What operators have asked of the authority and been told by it. It judges each new answer. */
public final class History {
  /** An erasure, by the generation of its tombstone. */
  public record Tombstone(String subject, long generation) {}

  record Completion(long generation, long toldAt) {}

  /** The generation at which a caller that names none may erase. */
  private static final long ANY = Long.MAX_VALUE / 2;

  private final World world;
  private final Map<String, Long> told = new HashMap<>();
  private final Map<String, Long> askedToErase = new HashMap<>();
  private final Map<String, Long> askedToReopen = new HashMap<>();
  private final Map<Tombstone, Long> firstAskedToReopenAt = new HashMap<>();
  private final NavigableMap<Long, Tombstone> erasures = new TreeMap<>();
  private final ListMultimap<String, Completion> completions = ArrayListMultimap.create();
  private final Map<String, Long> registeredAt = new TreeMap<>();
  private final Set<String> retiring = new HashSet<>();

  /** By store and subject, the highest tombstone that the store is said to have confirmed. */
  private final Map<String, Map<String, Long>> confirmed = new HashMap<>();

  private long confirmations;
  private boolean rolledBack;

  public History(World world) {
    this.world = world;
  }

  /** The highest generation of the subject that anyone has been told. */
  public long generation(String subject) {
    return told.getOrDefault(subject, 1L);
  }

  /** Whether nobody has asked to erase this generation. */
  public boolean untouched(String subject, long generation) {
    return generation > askedToErase.getOrDefault(subject, 0L);
  }

  public NavigableMap<Long, Tombstone> erasures() {
    return erasures;
  }

  public boolean retiring(String store) {
    return retiring.contains(store);
  }

  /** An expected generation of 0 accepts any. */
  public void askedToErase(String subject, long expected) {
    askedToErase.merge(subject, expected == 0 ? ANY : expected, Math::max);
  }

  public void askedToReopen(String subject, long expected) {
    askedToReopen.merge(subject, expected, Math::max);
    firstAskedToReopenAt.putIfAbsent(new Tombstone(subject, expected), world.now());
  }

  /** A repeated request is answered as the first was, so it proves no more than that one. */
  public void toldReopened(Tombstone tombstone) {
    toldComplete(tombstone, firstAskedToReopenAt.get(tombstone));
  }

  /** The authority's disks were all put back, so a store is right to raise the alarm. */
  public void expectAlarm() {
    rolledBack = true;
  }

  public boolean rolledBack() {
    return rolledBack;
  }

  public void askedToRetire(String store) {
    retiring.add(store);
  }

  public void toldRegistered(String store) {
    registeredAt.putIfAbsent(store, world.now());
  }

  /** {@code known} is the subject's {@link #generation} when the question was sent. */
  public void toldGeneration(String subject, long generation, long known) {
    world.require(
        generation >= known,
        Promise.TOMBSTONE_IS_NEVER_FORGOTTEN,
        "%s went back from generation %d to %d",
        subject,
        known,
        generation);
    Map<String, Long> asked = generation % 2 == 0 ? askedToErase : askedToReopen;
    world.require(
        generation - 1 <= asked.getOrDefault(subject, 0L),
        Promise.ONLY_WHAT_WAS_ASKED,
        "Nobody asked to take %s to generation %d",
        subject,
        generation);
    told.merge(subject, generation, Math::max);
  }

  public void toldErasure(long id, Tombstone tombstone) {
    toldGeneration(tombstone.subject, tombstone.generation, 0);
    Tombstone before = erasures.putIfAbsent(id, tombstone);
    world.require(
        before == null || before.equals(tombstone),
        Promise.TOMBSTONE_IS_NEVER_FORGOTTEN,
        "Erasure %d was %s and is now %s",
        id,
        before,
        tombstone);
  }

  /** {@code askedAt} is when the question that this answers was sent. */
  public void toldComplete(Tombstone tombstone, long askedAt) {
    completions.put(tombstone.subject, new Completion(tombstone.generation, world.now()));
    obliged(askedAt).forEach(store -> toldConfirmed(store, tombstone));
  }

  public void toldStatus(Erasure erasure, long askedAt) {
    Tombstone tombstone = new Tombstone(erasure.getSubject(), erasure.getGeneration());
    toldErasure(erasure.getId(), tombstone);
    Map<String, StoreProgress> stores = erasure.getStoresMap();
    boolean right = stores.keySet().containsAll(registeredBy(askedAt));
    for (Map.Entry<String, StoreProgress> store : stores.entrySet()) {
      boolean verified = store.getValue().getVerifiedAtMs() > 0;
      boolean excused = store.getValue().getRetired() && retiring(store.getKey());
      right &= erasure.getPendingStoresList().contains(store.getKey()) != (verified || excused);
      right &=
          erasure.getUnconfirmedStoresList().contains(store.getKey()) == (excused && !verified);
      if (verified) {
        toldConfirmed(store.getKey(), tombstone);
      }
    }
    world.require(right, Promise.PARTIAL_NAMES_THE_PENDING, "%s", erasure);
    if (erasure.getPendingStoresCount() == 0) {
      toldComplete(tombstone, askedAt);
    }
  }

  List<Completion> completions(String subject) {
    return completions.get(subject);
  }

  long confirmedThrough(String store, String subject) {
    return confirmed.getOrDefault(store, Map.of()).getOrDefault(subject, 0L);
  }

  /** Rises whenever {@link #confirmedThrough} may have. */
  long confirmations() {
    return confirmations;
  }

  private void toldConfirmed(String store, Tombstone tombstone) {
    confirmed
        .computeIfAbsent(store, absent -> new HashMap<>())
        .merge(tombstone.subject, tombstone.generation, Math::max);
    confirmations++;
  }

  /** The stores that a completion speaks for, even if they came long after the erasure. */
  private List<String> obliged(long askedAt) {
    return registeredBy(askedAt).stream().filter(store -> !retiring(store)).toList();
  }

  private List<String> registeredBy(long time) {
    return registeredAt.keySet().stream().filter(store -> registeredAt.get(store) <= time).toList();
  }
}
