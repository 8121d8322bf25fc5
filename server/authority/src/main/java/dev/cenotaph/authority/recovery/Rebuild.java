package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparing;
import static java.util.function.BinaryOperator.maxBy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.authority.state.ErasureIds;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.WriteOff;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes one state of all the sources. It starts from the latest disk or backup, and adds each
 * fence, requester, hold, request and audit event that only another has.
 */
final class Rebuild {
  private final Histories histories;
  private final Set<String> overruled;
  private final List<Image> standing;
  private final List<String> notes = new ArrayList<>();
  private final Doubts doubts;
  private final Supplier<Image> empty;
  private final List<? extends Mirrored> mirrors;

  private final List<Tail> tails = new ArrayList<>();

  /** The disks that have those. Each is followed only as far as a shorter image goes. */
  private final List<Image> cutShort;

  /** By subject: the erasures that a hold keeps out of the log. */
  private final Map<String, Intent> deferred = new LinkedHashMap<>();

  private final Image state;

  /** The standing images that no other continues, apart from the state. */
  private final List<Image> forks;

  /** {@code empty} gives an image with nothing in it, for when no other may be followed. */
  Rebuild(
      Histories found,
      List<? extends Mirrored> mirrors,
      Set<String> overruled,
      Ruling ruling,
      Supplier<Image> empty) {
    this.mirrors = mirrors;
    this.overruled = overruled;
    this.empty = empty;
    doubts = new Doubts(ruling, notes);
    for (Image disk : found.unvouched()) {
      long firstSpared = doubts.tail(disk, found.committedThrough(disk, mirrors));
      Tail.of(disk, found.lastCommitted(disk), firstSpared).ifPresent(tails::add);
    }
    tails.forEach(tail -> notes.addAll(tail.notes()));
    cutShort = tails.stream().map(Tail::disk).toList();
    histories = found.with(tails.stream().map(Tail::without).toList());
    standing = histories.standing().stream().filter(image -> !cutShort.contains(image)).toList();
    List<Image> latest = new ArrayList<>();
    for (Image image : standing) {
      if (latest.stream().noneMatch(later -> supersedes(later, image))) {
        latest.add(image);
      }
    }
    Image newest =
        latest.stream()
            .filter(this::followed)
            .max(
                comparing(Image::era)
                    .thenComparing(image -> !histories.putBack(image))
                    .thenComparing(Image::fenceEnd))
            .orElseGet(empty);
    state =
        latest.stream()
            .filter(image -> followed(image) && histories.redoes(image, newest))
            .findFirst()
            .orElse(newest);
    forks = latest.stream().filter(image -> !image.equals(state)).toList();
    histories.images().stream()
        .filter(image -> !standing.contains(image) && !cutShort.contains(image))
        .forEach(
            image ->
                notes.add(
                    image.name() + " ends in commands that Raft discarded. They are left out."));
  }

  /** The working copy that becomes the authority's state. */
  Image state() {
    return state;
  }

  /** The images whose commands count. */
  List<Image> standing() {
    return standing;
  }

  /** The same, and then the disks whose tails are left out. */
  List<Image> withTails() {
    return ImmutableList.copyOf(Iterables.concat(standing, cutShort));
  }

  /** What the operator should check, a line each. */
  List<String> notes() {
    return notes;
  }

  /** Merges the fences and holds, begins the new era, and gives the longest fence log. */
  Chain merge(Recover.Builder recover, Set<String> externalStores, String by) {
    List<Chain> copies =
        ImmutableList.copyOf(Iterables.concat(List.of(state), withTails(), histories.stores()));
    Chain longest = Merge.longest(copies.stream().filter(this::followed).distinct().toList());
    List<Image> followed = standing.stream().filter(this::followed).toList();
    HoldMerge holds = new HoldMerge(state, forks, tails, doubts, notes);
    long delivered =
        histories.stores().stream().filter(this::followed).mapToLong(Chain::length).max().orElse(0);
    RecoveryRefusedException.throwIfAny(holds.disputes(followed, delivered));

    LateReopenings late = new LateReopenings(state, histories);
    recover.addAllIdLeaps(ids(followed, longest, recover.getRevision()).leaps());
    Merge.extend(state, longest);
    Iterables.concat(followed, cutShort).forEach(image -> Merge.takeRequesters(state, image));
    late.fromLogs(histories.stores());
    // The images come first, since they know who asked.
    List<Chain> others = copies.stream().filter(copy -> !followed(copy)).toList();
    LastWords words = new LastWords(state, others, histories.current());
    Maps.toMap(others, state::sharedWith)
        .forEach((copy, shared) -> deferred.putAll(Merge.repeat(state, copy, shared, holds)));
    words.undone().forEach(undone -> redo(undone, holds));
    late.fromOverruled();
    for (Mirrored mirror : mirrors) {
      deferred.putAll(
          Merge.reach(
              state, mirror, (subject, here) -> keptOut(holds, mirror, subject, here), notes));
      late.from(mirror);
    }
    late.undone().stream()
        .filter(undone -> !words.judges(undone.subject()))
        .forEach(undone -> redo(undone, holds));
    doubts.reopenedInDoubt(state).forEach((subject, asked) -> erase(subject, asked, holds));
    Map<String, Intent> spared = doubts.settle(deferred.keySet());
    recover.setLastTerm(state.fenceEnd().term()).setBehind(histories.mayBeBehind(state));
    SurvivingOrders orders = new SurvivingOrders(state, forks, histories.stores(), notes);
    recover.addAllKnownDisks(orders.disks());
    if (recover.getBehind()) {
      recover.addAllStoresWithUnlistedDisks(orders.storesWithUnlistedDisks(externalStores));
    }
    state.apply(Change.newBuilder().setBy(by).setRecover(recover));
    holds.salvage();
    deferred.keySet().removeAll(spared.keySet());
    deferred.forEach(holds::defer);
    Maps.filterKeys(spared, subject -> !state.view().subject(subject).getErased())
        .forEach(holds::spare);
    Merge.nameFromRequests(state);
    orders.repeat();
    return longest;
  }

  /** The ids of the followed log as far as some source knows them, and new ones from there on. */
  private ErasureIds ids(List<Image> followed, Chain longest, long era) {
    long end = state.length();
    Image known =
        Stream.concat(Stream.of(state), followed.stream())
            .filter(image -> image.view().ids().idAt(end) == state.view().ids().idAt(end))
            .max(comparing(Image::length))
            .orElseThrow();
    long kept = histories.showsEraAfter(known) ? known.length() : longest.length();
    return known.view().ids().leapingAfter(kept, era);
  }

  /**
   * Whether a hold keeps an external store's tombstone out of the log, which leaves that store
   * closed. The tombstone ends a hold that only older sources have, as any store's does.
   */
  private boolean keptOut(HoldMerge holds, Mirrored mirror, String subject, long generation) {
    if (!holds.protects(subject, generation)) {
      return false;
    }
    boolean held = histories.current().stream().anyMatch(disk -> holds.inForceIn(disk, subject));
    String why = "%s's store has erased %s, who is held, and is closed until they are erased";
    return doubts.protects(subject, generation)
        || (held && doubts.spares(subject, Merge.unknown(), why.formatted(mirror.name(), subject)));
  }

  /** Erases again, or leaves that to the end of a hold or to the operator. */
  private void redo(LastWords.Undone undone, HoldMerge holds) {
    String subject = undone.subject();
    boolean held = holds.protects(subject);
    if (held || undone.later() || !doubts.spares(undone)) {
      erase(subject, undone.erasure(), holds);
    }
    if (undone.later() && !held) {
      notes.add(
          "%s was erased after another history's reopening, and is again.".formatted(subject));
    }
  }

  private void erase(String subject, Intent asked, HoldMerge holds) {
    if (holds.protects(subject)) {
      deferred.putIfAbsent(subject, asked);
    } else {
      Merge.erase(state, subject, asked);
    }
  }

  /** Repeats a write-off, which changes nothing if the state has it. */
  void writeOff(String node) {
    WriteOff.Builder order =
        WriteOff.newBuilder().setNode(node).setReason("Written off before a recovery");
    try {
      state.apply(
          Change.newBuilder()
              .setBy(Merge.UNKNOWN)
              .setControl(Control.newBuilder().setWriteOff(order)));
    } catch (RecoveryRefusedException e) {
      notes.add("%s had been written off, and is not now. %s".formatted(node, e.getMessage()));
    }
  }

  /**
   * Gives the image whose audit trail now holds every other's events. Its checkpoints are the ones
   * that stay, so it is one whose signed lines the merged state can show. If there is none, a new
   * chain begins.
   */
  Image mergeAuditTrails() {
    List<Image> candidates = new ArrayList<>(List.of(state));
    histories.images().stream().filter(this::followed).forEach(candidates::add);
    Comparator<Image> sound = comparing(image -> image.signedWhatIsIn(state));
    Map<Long, Image> bestOfEra = new TreeMap<>();
    for (Image image : candidates) {
      bestOfEra.merge(image.era(), image, maxBy(sound.thenComparing(Image::auditEnd)));
    }
    // A recovery that is being redone has the highest indexes, and has signed next to nothing.
    Image best =
        Collections.max(
            bestOfEra.values(),
            sound.thenComparingLong(image -> image.trail().notes().lastCheckpoint().getNumber()));
    Image audit = best.signedWhatIsIn(state) ? best : empty.get();
    state.showRegistryOf(audit);
    histories.images().stream()
        .map(image -> image.trail().notes().lastCheckpoint())
        .distinct()
        .filter(last -> last.getNumber() > 0 && !goesOn(last, audit))
        .forEach(
            last ->
                notes.add(
                    String.format(
                        Locale.ROOT,
                        "The chain of checkpoints that reached number %d, with the hash %s, ends there. No later export extends it.",
                        last.getNumber(),
                        HexFormat.of().formatHex(last.getHash().toByteArray()))));
    for (Image other : histories.images()) {
      if (!other.equals(audit)) {
        audit.takeAuditTrail(other, followed(other));
      }
    }
    forks.forEach(audit::takeEvents);
    audit.takeEvents(state);
    return audit;
  }

  private static boolean goesOn(Checkpoint checkpoint, Image audit) {
    return audit.trail().notes().checkpoints(checkpoint.getNumber() - 1, 1).contains(checkpoint);
  }

  private boolean supersedes(Image later, Image earlier) {
    return (followed(later) || !followed(earlier))
        && Histories.continues(later.view(), earlier.view());
  }

  private boolean followed(Chain copy) {
    return !overruled.contains(copy.name()) && !cutShort.contains(copy);
  }
}
