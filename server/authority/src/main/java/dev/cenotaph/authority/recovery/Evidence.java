package dev.cenotaph.authority.recovery;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.fences.SubjectCalls;
import dev.cenotaph.authority.recovery.Dossier.Extra;
import dev.cenotaph.authority.recovery.Dossier.Found;
import dev.cenotaph.authority.recovery.Dossier.LeftErased;
import dev.cenotaph.authority.requests.BrakeBook;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.Policies;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.SavedPolicy;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Fence;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads the sources, and keeps a {@link Dossier} of each subject on whom they may differ. It
 * decides nothing, and changes nothing.
 */
final class Evidence {
  private final Sources sources;
  private final View followed;
  private final List<Hold> ofKeptRows = new ArrayList<>();
  private final Map<String, Dossier> dossiers = new LinkedHashMap<>();
  private final List<Fence> extras = new ArrayList<>();

  /** For once the base has been given the whole of the followed log, and nothing else. */
  Evidence(Sources sources) {
    this.sources = sources;
    followed = sources.base().view();
    List<Image> tips =
        Lists.newArrayList(Iterables.concat(List.of(sources.base()), sources.forks()));
    tips.forEach(this::readHolds);
    sources.tails().forEach(this::readTail);
    tips.forEach(tip -> readCancellations(tip, tips));
    sources.forks().forEach(this::readCancelledBatches);
    sources.tails().forEach(tail -> readCancelledBatches(tail.disk()));
    List<Chain> others = sources.copies().stream().filter(copy -> !sources.followed(copy)).toList();
    others.forEach(copy -> readFences(copy, others));
    sources.mirrors().forEach(this::readMirror);
    tips.removeIf(tip -> !tip.isWhole());
    sources.tails().forEach(tail -> tips.add(tail.disk()));
    tips.forEach(this::readErasures);
  }

  /** The base with the followed log. */
  View followed() {
    return followed;
  }

  Collection<Dossier> dossiers() {
    return dossiers.values();
  }

  /** The fences of every {@link Dossier#extras}, in the order in which to append them. */
  List<Fence> extras() {
    return extras;
  }

  /**
   * The erasures in the followed log that were made in ignorance of another history's hold. One
   * that a store node has is under way or done, and nothing can take it back.
   */
  List<String> erasuresOfTheHeld() {
    long delivered =
        sources.histories().stores().stream()
            .filter(sources::followed)
            .mapToLong(Chain::length)
            .max()
            .orElse(0);
    List<String> found = new ArrayList<>();
    for (Dossier dossier : dossiers.values()) {
      for (Found<Hold> hold : dossier.holds) {
        sources.standing().stream()
            .filter(
                image ->
                    sources.followed(image) && erasedUnaware(image.asLoaded(), hold, delivered))
            .map(
                image ->
                    "%s has a legal hold on %s, whom %s erased without knowing of it; --overrule %3$s, and then rule on that erasure"
                        .formatted(hold.source(), dossier.subject, image.name()))
            .forEach(found::add);
      }
    }
    return found;
  }

  private static boolean erasedUnaware(View view, Found<Hold> hold, long delivered) {
    String subject = hold.record().getSubject();
    HoldBook book = view.controls().holds();
    return view.history(subject).stream()
            .anyMatch(
                act -> act.generation() == hold.generation() + 1 && act.position() > delivered)
        && book.holdsOf(subject).stream()
            .mapToObj(number -> Identity.of(book.hold(number).orElseThrow()))
            .noneMatch(Identity.of(hold.record())::equals);
  }

  BrakePolicy strictestPolicy() {
    return policies().map(SavedPolicy::getInForce).reduce(Policies.NONE, Policies::strictest);
  }

  List<String> loneOperators() {
    return policies().flatMap(policy -> policy.getLoneOperatorsList().stream()).distinct().toList();
  }

  private Stream<SavedPolicy> policies() {
    return Streams.concat(
            Stream.of(sources.base()),
            sources.forks().stream(),
            sources.tails().stream().map(Tail::disk))
        .map(image -> image.view().controls().brakes().policy());
  }

  /**
   * The holds that decide no erasure. Those on kept rows stay in force, and those that have ended
   * in the forks are kept for the record.
   */
  Stream<Hold> otherHolds() {
    return Stream.concat(ofKeptRows.stream(), endedHolds());
  }

  private void add(Found<Hold> hold) {
    if (hold.record().getOfKeptRows()) {
      ofKeptRows.add(hold.record());
    } else {
      of(hold.record().getSubject()).holds.add(hold);
    }
  }

  private Stream<Hold> endedHolds() {
    return sources.forks().stream()
        .map(fork -> fork.view().controls().holds())
        .flatMap(
            book ->
                book.numbers().allHolds().minus(book.numbers().active()).stream()
                    .mapToObj(number -> book.hold(number).orElseThrow()));
  }

  private Dossier of(String subject) {
    return dossiers.computeIfAbsent(
        subject,
        first -> {
          List<Act> history = followed.history(subject);
          Intent last =
              history.isEmpty()
                  ? Chain.UNKNOWN
                  : intentOf(sources.base(), history.get(history.size() - 1));
          return new Dossier(subject, Generations.FIRST + history.size(), last);
        });
  }

  private void readHolds(Image image) {
    View view = image.asLoaded();
    HoldBook book = view.controls().holds();
    boolean own = image.equals(sources.base());
    for (long number : book.numbers().active().stream().toArray()) {
      Hold hold = book.hold(number).orElseThrow();
      long generation = view.subject(hold.getSubject()).getGeneration();
      add(new Found<>(hold, generation, image.name(), own));
    }
    for (long number : book.numbers().waiting().stream().toArray()) {
      HeldRequest request = book.request(number).orElseThrow();
      long generation = view.subject(request.getSubject()).getGeneration();
      of(request.getSubject()).waiting.add(new Found<>(request, generation, image.name(), own));
    }
  }

  /** A cancellation that a waiting request's own history lacks may have been meant for it. */
  private void readCancellations(Image image, List<Image> tips) {
    HoldBook book = image.asLoaded().controls().holds();
    for (long number : book.numbers().cancelled().stream().toArray()) {
      HeldRequest request = book.request(number).orElseThrow();
      if (image.equals(sources.base()) && !dossiers.containsKey(request.getSubject())) {
        // Nothing waits that it could end, and a cancelled file would fill the memory.
        continue;
      }
      Dossier dossier = of(request.getSubject());
      dossier.cancelled.add(request);
      dossier.requestInDoubt |=
          tips.stream().anyMatch(tip -> waitsUnaware(tip.asLoaded().controls().holds(), request));
    }
  }

  /** A batch is cancelled over many commands, and the image may end among them. */
  private void readCancelledBatches(Image image) {
    ControlView controls = image.asLoaded().controls();
    for (long number : controls.holds().numbers().waiting().stream().toArray()) {
      HeldRequest request = controls.holds().request(number).orElseThrow();
      if (Stream.concat(Stream.of(request.getBatch()), request.getEarlierBatchesList().stream())
          .flatMap(batch -> controls.brakes().batch(batch).stream())
          .anyMatch(BrakeBook::isCancelled)) {
        of(request.getSubject()).requestInDoubt = true;
      }
    }
  }

  private static boolean waitsUnaware(HoldBook book, HeldRequest cancelled) {
    Positions requests = book.requestsOf(cancelled.getSubject());
    return !requests.intersect(book.numbers().waiting()).isEmpty()
        && requests.intersect(book.numbers().cancelled()).stream()
            .mapToObj(number -> Identity.of(book.request(number).orElseThrow()))
            .noneMatch(Identity.of(cancelled)::equals);
  }

  /** Whatever a tail began is taken to stand, and nothing that it ended has ended. */
  private void readTail(Tail tail) {
    HoldBook book = tail.disk().view().controls().holds();
    String source = tail.disk().name();
    for (Tail.Entry placed : tail.entries("hold_placed")) {
      long number = Long.parseLong(placed.event().getDetailsOrThrow("hold_id"));
      Hold hold = HoldBook.inForce(book.hold(number).orElseThrow());
      add(new Found<>(hold, placed.generation(), source, false));
    }
    for (Tail.Entry saved :
        Iterables.concat(tail.entries("erasure_held"), tail.entries("erasure_delayed"))) {
      long number = HoldBook.requestNumber(saved.event().getDetailsOrThrow("request_id"));
      HeldRequest request = HoldBook.waiting(book.request(number).orElseThrow());
      of(request.getSubject()).waiting.add(new Found<>(request, saved.generation(), source, false));
      // One that only the brakes delayed will need an approval, in place of a hold.
      of(request.getSubject()).requestInDoubt |= saved.event().getType().equals("erasure_held");
    }
    tail.entries("erasure_cancelled")
        .forEach(entry -> of(entry.event().getSubject()).requestInDoubt = true);
  }

  /** Reads a copy that is overruled or has a tail, from where it leaves the followed log. */
  private void readFences(Chain copy, List<Chain> others) {
    long shared = copy.sharedWith(sources.base());
    long committed =
        sources.tails().stream()
            .filter(tail -> tail.disk().equals(copy))
            .mapToLong(Tail::committedThrough)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    Map<String, Extra> lasts = new LinkedHashMap<>();
    copy.forEachPage(
        shared,
        (page, after) -> {
          List<Intent> intents = copy.intents(after, page.size());
          for (int i = 0; i < page.size(); i++) {
            Fence fence = page.get(i);
            String doubt =
                after + i < committed ? null : mayBeDiscarded(copy, fence, intents.get(i));
            Extra extra = new Extra(fence.getGeneration(), intents.get(i), copy.name(), doubt);
            add(of(fence.getSubject()), extra);
            lasts.put(fence.getSubject(), extra);
          }
        });
    if (others.stream()
        .anyMatch(
            other -> other.length() > copy.length() && other.sharedWith(copy) == copy.length())) {
      return;
    }
    lasts.forEach(
        (subject, last) -> {
          leftErased(subject, last.generation(), last.intent(), copy.name());
          Streams.findLast(followed.history(subject).stream())
              .filter(own -> own.position() > shared)
              .ifPresent(
                  own ->
                      leftErased(
                          subject,
                          own.generation(),
                          intentOf(sources.base(), own),
                          "the followed log"));
        });
  }

  private static String mayBeDiscarded(Chain disk, Fence fence, Intent intent) {
    return "%s has %s's %s of %s from %s, which Raft may have discarded"
        .formatted(
            disk.name(),
            intent.getBy(),
            Generations.isTombstone(fence.getGeneration()) ? "erasure" : "reopening",
            fence.getSubject(),
            Instant.ofEpochMilli(intent.getAtMs()));
  }

  private void readMirror(Mirrored mirror) {
    MirrorFences ahead = new MirrorFences(mirror, followed);
    for (Fence fence : ahead.inOrder(followed.position() + extras.size())) {
      add(
          of(fence.getSubject()),
          new Extra(fence.getGeneration(), Chain.UNKNOWN, mirror.name(), null));
    }
  }

  /** Each source gives a subject's generations in order, so none is ever left out. */
  private void add(Dossier dossier, Extra extra) {
    int index = Math.toIntExact(extra.generation() - dossier.generation - 1);
    if (index == dossier.extras.size()) {
      dossier.extras.add(extra);
      extras.add(
          Fence.newBuilder().setSubject(dossier.subject).setGeneration(extra.generation()).build());
    } else if (index >= 0 && extra.doubt() == null) {
      Extra first = dossier.extras.get(index);
      dossier.extras.set(
          index, new Extra(first.generation(), first.intent(), first.source(), null));
    }
  }

  /**
   * Finds the subjects whom an image leaves erased, and another source has reopened. Equal erasures
   * hash alike, so a log that seems to continue the image may be from a history that it has lost.
   */
  private void readErasures(Image image) {
    View own = image.asLoaded();
    Set<String> reopened = new LinkedHashSet<>();
    Consumer<Fence> note =
        fence -> {
          if (!Generations.isTombstone(fence.getGeneration())) {
            reopened.add(fence.getSubject());
          }
        };
    long shared = Math.min(own.position(), image.sharedWith(sources.base()));
    sources.base().forEachPage(shared, (page, after) -> page.forEach(note));
    extras.forEach(note);
    for (String subject : reopened) {
      Streams.findLast(own.history(subject).stream())
          .filter(last -> !sweptBeforeReopening(own, last))
          .ifPresent(
              last -> leftErased(subject, last.generation(), intentOf(image, last), image.name()));
    }
  }

  /**
   * Whether a node confirmed this very erasure, and now holds the reopening that follows it. A node
   * that was ahead would have confirmed nothing. A repeated request may be newer than both.
   */
  private boolean sweptBeforeReopening(View own, Act erasure) {
    String subject = erasure.subject();
    long reopening = erasure.generation() + 1;
    Stream<String> inLogs =
        followed.history(subject).stream()
            .filter(act -> act.generation() == reopening)
            .flatMap(
                act ->
                    sources.histories().stores().stream()
                        .filter(
                            store -> store.length() >= act.position() && sources.followed(store))
                        .map(Chain::name));
    Stream<String> inMirrors =
        of(subject).extras.stream()
            .filter(extra -> extra.generation() == reopening)
            .map(Extra::source)
            .filter(
                source ->
                    sources.mirrors().stream().anyMatch(mirror -> mirror.name().equals(source)));
    return !SubjectCalls.repeated(own, subject)
        && Stream.concat(inLogs, inMirrors)
            .anyMatch(node -> own.hasConfirmed(node, erasure.position()));
  }

  private void leftErased(String subject, long generation, Intent intent, String source) {
    if (Generations.isTombstone(generation)) {
      of(subject).leftErased.add(new LeftErased(generation, intent, source));
    }
  }

  private static Intent intentOf(Image image, Act act) {
    return image.intents(act.position() - 1, 1).get(0);
  }
}
