package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.authority.state.HoldBook;
import dev.cenotaph.authority.state.RequestTerms;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Salvage;
import dev.cenotaph.protocol.Generations;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Brings together the holds and held requests of histories that have forked. Where they disagree,
 * the subject is not erased: a hold stands if any has it in force, and a request does not if any
 * has cancelled it. A hold ends only if the merged log leaves its subject erased, or if a history
 * ended it and then erased them.
 */
final class HoldMerge {
  /** A hold in force, or a request that waits, protects or is aimed at one generation. */
  private record Found<T>(T record, long generation, Image in) {}

  /** Two histories may give one number to different things, and a recovery may renumber one. */
  private record Identity(String subject, String text, String by, long atMs) {
    static Identity of(Hold hold) {
      return new Identity(
          hold.getSubject(), hold.getReason(), hold.getPlacedBy(), hold.getPlacedAtMs());
    }

    static Identity of(HeldRequest request) {
      return new Identity(
          request.getSubject(), request.getTicket(), request.getBy(), request.getAtMs());
    }
  }

  private final Image state;
  private final List<Image> others;
  private final List<Tail> tails;
  private final Doubts doubts;
  private final List<String> notes;
  private final ListMultimap<String, Found<Hold>> inForce = ArrayListMultimap.create();
  private final ListMultimap<String, HeldRequest> cancelled = ArrayListMultimap.create();
  private final ListMultimap<String, Found<HeldRequest>> waiting = LinkedListMultimap.create();
  private final Set<Identity> carriedOut = new HashSet<>();

  /** By request: the last repeat of it that a history had seen when it ended the request. */
  private final Map<Identity, Long> endedAfter = new HashMap<>();

  private final Set<Found<HeldRequest>> repeats = new HashSet<>();
  private final Set<String> requestInDoubt = new TreeSet<>();

  /**
   * Reads the images, none of which may have been changed yet.
   *
   * @param notes is given a line for each thing that the operator should check
   */
  HoldMerge(Image state, List<Image> others, List<Tail> tails, Doubts doubts, List<String> notes) {
    this.doubts = doubts;
    this.state = state;
    this.others = others;
    this.tails = tails;
    this.notes = notes;
    read(state);
    others.forEach(this::read);
    tails.forEach(this::read);
    List.copyOf(waiting.values()).forEach(this::readRepeat);
  }

  /** A repeat is a request of its own if another history ended the first without seeing it. */
  private void readRepeat(Found<HeldRequest> first) {
    HeldRequest request = first.record;
    if (request.getRepeatedAtMs() > endedAfter.getOrDefault(Identity.of(request), 0L)
        && dealtWith(first)) {
      HeldRequest again =
          request.toBuilder().setAtMs(request.getRepeatedAtMs()).clearRepeatedAtMs().build();
      Found<HeldRequest> repeat = new Found<>(again, first.generation, first.in);
      repeats.add(repeat);
      waiting.put(request.getSubject(), repeat);
    }
  }

  private void ended(HeldRequest request) {
    endedAfter.merge(Identity.of(request), request.getRepeatedAtMs(), Math::max);
    if (request.getErasureId() == 0) {
      cancelled.put(request.getSubject(), request);
    } else {
      carriedOut.add(Identity.of(request));
    }
  }

  /** Nothing that it ended has ended, unless an erasure of its own is seen to stand. */
  private void read(Tail tail) {
    HoldBook book = book(tail.disk());
    for (Tail.Entry placed : tail.entries("hold_placed")) {
      long number = Long.parseLong(placed.event().getDetailsOrThrow("hold_id"));
      Hold hold = HoldBook.inForce(book.hold(number).orElseThrow());
      inForce.put(hold.getSubject(), new Found<>(hold, placed.generation(), tail.disk()));
    }
    for (Tail.Entry saved : tail.entries("erasure_held")) {
      long number = HoldBook.requestNumber(saved.event().getDetailsOrThrow("request_id"));
      HeldRequest request = HoldBook.waiting(book.request(number).orElseThrow());
      waiting.put(request.getSubject(), new Found<>(request, saved.generation(), tail.disk()));
      requestInDoubt.add(request.getSubject());
    }
    tail.entries("erasure_cancelled").forEach(e -> requestInDoubt.add(e.event().getSubject()));
    requests(tail.disk()).filter(request -> request.getErasureId() != 0).forEach(this::ended);
  }

  private void read(Image image) {
    View view = image.view();
    HoldBook book = book(image);
    for (long number : book.numbers().active().stream().toArray()) {
      Hold hold = book.hold(number).orElseThrow();
      inForce.put(hold.getSubject(), new Found<>(hold, generation(view, hold.getSubject()), image));
    }
    for (HeldRequest request : requests(image).toList()) {
      if (request.getCancelledAtMs() != 0 || request.getErasureId() != 0) {
        ended(request);
      } else {
        waiting.put(
            request.getSubject(),
            new Found<>(request, generation(view, request.getSubject()), image));
      }
    }
  }

  /** Whether this generation of a subject is spared, or under a hold in force in any history. */
  boolean protects(String subject, long generation) {
    return !Generations.isTombstone(generation)
        && (doubts.protects(subject, generation)
            || inForce.get(subject).stream()
                .filter(hold -> !erasedInItsTail(hold))
                .anyMatch(
                    hold ->
                        hold.generation == generation
                            || (hold.generation < generation && endedIn(hold).isEmpty())));
  }

  boolean protects(String subject) {
    return protects(subject, generation(state.view(), subject));
  }

  /** Such an erasure is known to be committed, or the operator has ruled on it. */
  private boolean erasedInItsTail(Found<Hold> hold) {
    return tails.stream()
        .map(Tail::disk)
        .filter(disk -> disk.name().equals(hold.in.name()))
        .anyMatch(
            disk -> tombstone(disk.view(), hold.record.getSubject(), hold.generation).isPresent());
  }

  boolean inForceIn(Image image, String subject) {
    return inForce.get(subject).stream().anyMatch(hold -> hold.in.equals(image));
  }

  /**
   * The erasure that has ended the holds and the request on a generation. If the subject has been
   * reopened, that erasure may be from an earlier history than they are, and then it has not.
   */
  private Optional<Long> overtaken(String subject, long generation) {
    boolean ended =
        state.view().subject(subject).getErased()
            || (inForce.get(subject).stream()
                    .filter(hold -> hold.generation == generation)
                    .allMatch(hold -> endedIn(hold).isPresent())
                && waiting.get(subject).stream()
                    .filter(request -> request.generation == generation)
                    .allMatch(this::dealtWith));
    return tombstone(state.view(), subject, generation).filter(position -> ended);
  }

  /** Whether some history has carried out or cancelled this very request. */
  private boolean dealtWith(Found<HeldRequest> request) {
    return carriedOut.contains(Identity.of(request.record))
        || withdrawn(request.record, request.in).isPresent();
  }

  private Optional<String> endedIn(Found<Hold> hold) {
    return Stream.concat(
            Stream.concat(others.stream(), Stream.of(state))
                .filter(image -> !image.equals(hold.in) && hasEnded(image, hold.record))
                .map(Image::name),
            tails.stream()
                .filter(tail -> hasEnded(tail.disk(), hold.record))
                .map(tail -> "a command that Raft may have discarded"))
        .findFirst();
  }

  /**
   * The erasures that a history made in ignorance of another's hold. Those that a store holds are
   * under way or done, and nothing can take them back.
   *
   * @param delivered how much of the followed log the stores hold
   */
  List<String> disputes(List<Image> followed, long delivered) {
    List<String> disputes = new ArrayList<>();
    for (Found<Hold> hold : inForce.values()) {
      String subject = hold.record.getSubject();
      for (Image image : followed) {
        if (tombstone(image.view(), subject, hold.generation)
                .filter(at -> at > delivered)
                .isPresent()
            && same(image, hold.record).isEmpty()) {
          disputes.add(
              "%s has a legal hold on %s, whom %s erased without knowing of it; with --overrule %3$s that erasure waits for the hold"
                  .formatted(hold.in.name(), subject, image.name()));
        }
      }
    }
    return disputes;
  }

  /** For once the state has all its fences, and has begun the new era. */
  void salvage() {
    // Both are judged before either is applied.
    List.of(salvageHolds(), salvageRequests()).forEach(state::salvage);
    requestInDoubt.stream().filter(this::waits).forEach(this::holdInDoubt);
  }

  /** Has an erasure that a hold kept out of the log wait for that hold. */
  void defer(String subject, Intent asked) {
    HeldRequest request =
        HeldRequest.newBuilder()
            .setSubject(subject)
            .setBy(asked.getBy())
            .setAtMs(asked.getRequestedAtMs() == 0 ? asked.getAtMs() : asked.getRequestedAtMs())
            .setTicket(asked.getTicket())
            .setDueAtMs(RequestTerms.dueAtMs(asked))
            .build();
    if (!waits(subject)) {
      state.salvage(Salvage.newBuilder().addRequests(request));
    }
    notes.add("Another copy erased %s, who is held. That erasure waits.".formatted(subject));
  }

  /** Holds a subject whom the operator has spared, so that the request is not lost. */
  void spare(String subject, Intent asked) {
    holdInDoubt(subject);
    defer(subject, asked);
  }

  private void holdInDoubt(String subject) {
    String reason =
        "A recovery spared %s from an erasure that was in doubt. Lift this hold to erase them, or cancel the request first."
            .formatted(subject);
    if (book(state).activeOn(subject).stream().anyMatch(hold -> hold.getReason().equals(reason))) {
      return;
    }
    state.salvage(
        Salvage.newBuilder()
            .addHolds(
                Hold.newBuilder()
                    .setSubject(subject)
                    .setReason(reason)
                    .setPlacedBy("recovery")
                    .setPlacedAtMs(System.currentTimeMillis())));
    notes.add(reason);
  }

  private Salvage.Builder salvageHolds() {
    Set<Identity> known = holds(state).map(Identity::of).collect(toSet());
    Set<Identity> active = new HashSet<>();
    Salvage.Builder found = Salvage.newBuilder();
    for (Found<Hold> hold : inForce.values()) {
      String subject = hold.record.getSubject();
      if (hold.in.equals(state)) {
        overtaken(subject, hold.generation).ifPresent(at -> found.putOvertaken(subject, at));
      }
    }
    // The state's own come first for each subject.
    inForce.values().stream()
        .filter(hold -> active.add(Identity.of(hold.record)))
        .forEach(hold -> keep(hold, known.add(Identity.of(hold.record)), found));
    others.stream()
        .flatMap(HoldMerge::holds)
        .filter(hold -> known.add(Identity.of(hold)))
        .map(hold -> hold.toBuilder().clearStartedErasure())
        .forEach(found::addHolds);
    return found;
  }

  private void keep(Found<Hold> found, boolean isNew, Salvage.Builder salvage) {
    Hold hold = found.record;
    String which =
        String.format(
            Locale.ROOT,
            "%s's hold %d on %s",
            found.in.name(),
            hold.getNumber(),
            hold.getSubject());
    Optional<String> endedIn = endedIn(found);
    if (overtaken(hold.getSubject(), found.generation).isPresent()) {
      notes.add(which + " has ended, because another source has the subject's erasure.");
      if (isNew) {
        salvage.addHolds(
            hold.toBuilder().setEndedBy(Merge.UNKNOWN).setEndedAtMs(System.currentTimeMillis()));
      }
      return;
    }
    if (generation(state.view(), hold.getSubject()) > found.generation) {
      notes.add(
          which
              + " is in force, though another source erased and reopened the subject. If that came"
              + " later, cancel any request that waits, and then lift the hold.");
    } else if (endedIn.isPresent()) {
      notes.add("%s is in force, though it had ended in %s.".formatted(which, endedIn.get()));
    } else if (isNew) {
      notes.add(which + " is in force again.");
    }
    if (!found.in.equals(state)) {
      salvage.addHolds(hold);
    }
  }

  private Salvage.Builder salvageRequests() {
    Set<Identity> known = requests(state).map(Identity::of).collect(toSet());
    Salvage.Builder found = Salvage.newBuilder();
    Set<String> waitedFor = new HashSet<>();
    for (Found<HeldRequest> each : waiting.values()) {
      HeldRequest request = each.record;
      String subject = request.getSubject();
      boolean own = each.in.equals(state) && !repeats.contains(each);
      Optional<Long> started = overtaken(subject, each.generation);
      Optional<HeldRequest> withdrawn = withdrawn(request, each.in);
      if (own ? started.isPresent() : !known.add(Identity.of(request))) {
        continue;
      }
      if (withdrawn.isPresent()) {
        if (own) {
          found.addCancellations(withdrawn.get());
        } else {
          found.addRequests(withdrawn.get());
        }
        notes.add("The request to erase %s had been cancelled, and is again.".formatted(subject));
      } else if (started.isPresent()) {
        found.addRequests(request.toBuilder().setErasureId(started.get()));
      } else if (waitedFor.add(subject) && !own) {
        found.addRequests(request);
        notes.add("%s's request to erase %s waits again.".formatted(each.in.name(), subject));
      }
    }
    cancelled.values().stream()
        .filter(request -> known.add(Identity.of(request)))
        .forEach(found::addRequests);
    return found;
  }

  /**
   * The request as cancelled, if any history cancelled it, or a later one for its subject. A
   * cancellation that its own history has came first, whatever the clocks said.
   */
  private Optional<HeldRequest> withdrawn(HeldRequest request, Image in) {
    HoldBook book = book(in);
    Set<Identity> earlier =
        book.requestsOf(request.getSubject()).stream()
            .mapToObj(number -> book.request(number).orElseThrow())
            .filter(old -> old.getCancelledAtMs() != 0)
            .map(Identity::of)
            .collect(toSet());
    return cancelled.get(request.getSubject()).stream()
        .filter(
            old ->
                Identity.of(old).equals(Identity.of(request))
                    || (old.getCancelledAtMs() > request.getAtMs()
                        && !earlier.contains(Identity.of(old))))
        .findFirst()
        .map(
            old ->
                request.toBuilder()
                    .setCancelledBy(old.getCancelledBy())
                    .setCancelledAtMs(old.getCancelledAtMs())
                    .build());
  }

  private boolean waits(String subject) {
    return !book(state).requestsOf(subject).intersect(book(state).numbers().waiting()).isEmpty();
  }

  private static boolean hasEnded(Image image, Hold hold) {
    List<Hold> same = same(image, hold);
    return !same.isEmpty() && same.stream().allMatch(other -> other.getEndedAtMs() != 0);
  }

  private static List<Hold> same(Image image, Hold hold) {
    HoldBook book = book(image);
    return book.holdsOf(hold.getSubject()).stream()
        .mapToObj(number -> book.hold(number).orElseThrow())
        .filter(other -> Identity.of(other).equals(Identity.of(hold)))
        .toList();
  }

  /** The position of the erasure that ended a generation. */
  private static Optional<Long> tombstone(View view, String subject, long generation) {
    return view.history(subject).stream()
        .filter(act -> act.generation() == generation + 1)
        .map(Act::position)
        .findFirst();
  }

  private static long generation(View view, String subject) {
    return view.subject(subject).getGeneration();
  }

  private static Stream<Hold> holds(Image image) {
    HoldBook book = book(image);
    return book.numbers().allHolds().stream().mapToObj(n -> book.hold(n).orElseThrow());
  }

  private static Stream<HeldRequest> requests(Image image) {
    HoldBook book = book(image);
    return book.numbers().allRequests().stream().mapToObj(n -> book.request(n).orElseThrow());
  }

  private static HoldBook book(Image image) {
    return image.view().controls().holds();
  }
}
