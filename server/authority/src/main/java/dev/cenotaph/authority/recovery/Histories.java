package dev.cenotaph.authority.recovery;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.fences.SubjectCalls;
import dev.cenotaph.authority.recovery.Steps.Step;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.Rolls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.stores.RegistryLines;
import dev.cenotaph.authority.stores.StoreStatus;
import dev.cenotaph.authority.witness.Quorums;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Mark;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How the surviving disks and the backup relate to each other. One may continue another. It may
 * have replaced the other's last entries in a later Raft term. Or the two may have forked, because
 * disks were put back or recovered, and then each holds commands that were acknowledged.
 *
 * @param stores the store nodes' copies of the fence log
 * @param witnessed their marks. Stores are given only what was committed.
 * @param members how many nodes the authority has
 */
record Histories(
    List<Image> images, List<? extends Chain> stores, List<Mark> witnessed, int members) {
  Histories with(List<Image> more) {
    return new Histories(
        Stream.concat(images.stream(), more.stream()).toList(), stores, witnessed, members);
  }

  /**
   * The disks whose last commands a leader that is lost may have replaced. Of a majority, one would
   * show that leader's term.
   */
  List<Image> unvouched() {
    return standing().stream()
        .filter(image -> isUsedDisk(image) && vouchers(image) <= members / 2)
        .toList();
  }

  /** Disks that went back vouch only for what they hold. */
  private long vouchers(Image image) {
    List<View> disks =
        images.stream()
            .filter(disk -> isUsedDisk(disk) && disk.era() == image.era())
            .map(Image::view)
            .toList();
    boolean wentBack =
        witnessed.stream()
            .anyMatch(mark -> disks.stream().noneMatch(disk -> disk.controls().remembers(mark)));
    return disks.stream().filter(disk -> !wentBack || continues(disk, image.view())).count();
  }

  private static boolean isUsedDisk(Image image) {
    return !image.isBackup() && !image.fenceEnd().equals(LogPosition.NONE);
  }

  /**
   * The last of a disk's steps that is known to have been committed, as all before it then were.
   */
  Step lastCommitted(Image disk) {
    long marked =
        witnessed.stream()
            .filter(mark -> applied(disk, mark))
            .mapToLong(Mark::getNumber)
            .reduce(disk.steps().committedMark(), Math::max);
    return Lists.reverse(disk.steps().all()).stream()
        .filter(
            step ->
                step.command() == 0
                    || (step.mark().getId() != 0 && step.mark().getNumber() <= marked)
                    || images.stream().anyMatch(image -> applied(image.committed(), step.mark()))
                    || (!step.events().isEmpty() && audited(disk.view(), step.events().last())))
        .findFirst()
        .orElseThrow();
  }

  /**
   * How much of a disk's fence log is known to have been committed. That says nothing of its other
   * commands, since a later leader may have made the same fences without them.
   */
  long committedThrough(Image disk, List<? extends Mirrored> mirrors) {
    long known = lastCommitted(disk).length();
    for (Chain store : stores) {
      known = Math.max(known, store.sharedWith(disk));
    }
    for (Image image : images) {
      known = Math.max(known, Math.min(image.sharedWith(disk), image.committed().position()));
    }
    for (Mirrored mirror : mirrors) {
      long end = mirror.mirrored().getPosition();
      if (end > known && end <= disk.length() && disk.headAt(end).equals(mirror.mirrored())) {
        known = end;
      }
    }
    // Acknowledgements go by position, so after a replaced command they may be another fence's.
    if (!putBack(disk)) {
      for (Act act : disk.view().acts(known, disk.length() - known)) {
        if (disk.trail().notes().acknowledgedAtMs(act.position()).orElse(0L) >= act.atMs()) {
          known = act.position();
        }
      }
    }
    return known;
  }

  /** The latest first, without those that end in entries which Raft discarded. */
  List<Image> standing() {
    return images.stream()
        .filter(image -> images.stream().noneMatch(other -> replaced(image, other)))
        .sorted(comparing(Image::fenceEnd).reversed())
        .toList();
  }

  /** Whether a state has applied every command that another has. */
  static boolean continues(View later, View earlier) {
    Mark mark = earlier.controls().saved().getMark();
    // Neither 0.1.0 nor a recovery makes marks.
    return (mark.getId() == 0 || later.controls().applied(mark))
        && earlier.revision() <= later.revision()
        && earlier.head().equals(later.headAt(earlier.position()))
        && sameEvent(earlier, later, earlier.controls().saved().getEvents());
  }

  /**
   * Whether a disk or archive is of an authority that was started empty in place of the one that
   * another image is of, and has erased nobody. Its Raft terms say nothing about that image.
   */
  boolean startedEmpty(Image image) {
    return !image.isOperatorsBackup()
        && image.era() == 0
        && image.asLoaded().position() == 0
        && images.stream()
            .filter(
                other ->
                    other.isOperatorsBackup()
                        || other.asLoaded().position() > 0
                        || (other.isBackup() && foundedBefore(other, image)))
            .mapToLong(Histories::foundedAtMs)
            .anyMatch(other -> other != 0 && other != foundedAtMs(image));
  }

  private static boolean foundedBefore(Image one, Image other) {
    return foundedAtMs(other) == 0 || foundedAtMs(one) < foundedAtMs(other);
  }

  /** An authority on empty or old disks fills an empty folder too, with what it knows. */
  boolean mayHaveWitnessed(Image archive) {
    return images.contains(archive) && !startedEmpty(archive) && !putBack(archive);
  }

  private static long foundedAtMs(Image image) {
    return RegistryLines.foundedAtMs(image.asLoaded());
  }

  /** Whether a store has seen a command that was committed in place of one of this image's. */
  boolean putBack(Image image) {
    ControlView controls = image.view().controls();
    long last = controls.saved().getMark().getNumber();
    return controls.holds().rollback().isPresent()
        || witnessed.stream().anyMatch(m -> m.getNumber() <= last && !controls.remembers(m));
  }

  /**
   * Whether a recovery that has seen no erasure and no change of stores since is better begun again
   * from an image that it lacked. It had to register or retire stores anew, which that image has
   * signed as they were.
   */
  boolean redoes(Image image, Image recovered) {
    Map<Long, Long> lastTerms = recovered.view().controls().saved().getLastTermsMap();
    return recovered.length() == recovered.view().recoveredAt()
        && recovered.view().stores().stream()
            .flatMap(
                store ->
                    Stream.concat(
                        Stream.of(store.registered()), Stream.ofNullable(store.retired())))
            .noneMatch(decision -> decision.revision() > recovered.era())
        && !lastTerms.isEmpty()
        && image.era() == Collections.max(lastTerms.keySet())
        && image.fenceEnd().term() >= recovered.lastTermIn(image.era())
        && !putBack(image)
        && !recovered.registryBeginsWith(RegistryLines.of(image.asLoaded()))
        && !askedAgain(recovered);
  }

  /** Whether an erasure may have been acknowledged again since the recovery, with no new fence. */
  private static boolean askedAgain(Image recovered) {
    return LongStream.iterate(0, after -> after < recovered.length(), after -> after + Chain.PAGE)
        .boxed()
        .flatMap(after -> recovered.fences(after, Chain.PAGE).stream())
        .anyMatch(f -> SubjectCalls.lastJudged(recovered.view(), f.getSubject()) > recovered.era());
  }

  /**
   * Whether there may have been a recovery that an image knows nothing of. If so, the fences that
   * it lacks had ids which it cannot know.
   */
  boolean showsEraAfter(Image image) {
    long highestMark = witnessed.stream().mapToLong(Mark::getNumber).max().orElse(0);
    return highestMark == 0
        || highestMark >= image.era() + AuthorityRecovery.LEAP
        || images.stream().anyMatch(other -> other.era() > image.era());
  }

  /** Whether nothing shows that an image has every command that was committed. */
  boolean mayBeBehind(Image image) {
    List<Mark> marks = witnessed.stream().filter(mark -> mark.getNumber() != 0).toList();
    return image.isBackup()
        || !image.isWhole()
        || marks.isEmpty()
        || !marks.stream().allMatch(image.view().controls()::applied);
  }

  /**
   * Whether every witness of an acknowledged erasure may be lost, or have started on an empty disk.
   * The authority's own disks cannot rule that out, since they may have been put back.
   *
   * <p>An image that has every survivor's mark knows who the witnesses were, since the earlier ones
   * witness each change of the {@link Rolls}. Otherwise any configured node may have been.
   *
   * <p>Most members' archives can witness an erasure by themselves, so half of those must be here
   * too.
   */
  boolean mayLackErasures(Image image, ConfiguredWitnesses witnesses) {
    Set<String> read =
        images.stream().filter(this::mayHaveWitnessed).map(Image::name).collect(toSet());
    long archives =
        witnesses.archivists().stream()
            .filter(name -> read.contains(Images.ARCHIVE_OF + name))
            .count();
    return 2 * archives < witnesses.archivists().size()
        || !storesVouch(image, witnesses.processes())
        || witnessed.stream().anyMatch(mark -> showsLoss(mark, image));
  }

  /**
   * Whether a mark from after the image tells of fences that no source has, or of a recovery that
   * had found erasures missing. A node's mark can outlast its fence log, or be ahead of it.
   */
  private boolean showsLoss(Mark mark, Image image) {
    long end = mark.getFencePosition();
    return isOfSameFounding(mark, image)
        && !image.asLoaded().controls().remembers(mark)
        && (mark.getStoresClosed()
            || (end > 0
                && Streams.<Chain>concat(Stream.of(image), images.stream(), stores.stream())
                    .filter(copy -> copy.length() >= end)
                    .noneMatch(copy -> copy.headAt(end).getHash().equals(mark.getFenceHash()))));
  }

  private boolean storesVouch(Image image, Set<String> configured) {
    View loaded = image.asLoaded();
    Rolls rolls = Rolls.of(loaded, configured);
    if (rolls.present().isEmpty() || !witnessed.stream().allMatch(loaded.controls()::remembers)) {
      rolls = Rolls.of(inService(configured, loaded), configured);
    }
    Set<String> vouching = new HashSet<>();
    Streams.forEachPair(
        stores.stream(),
        witnessed.stream(),
        (store, mark) -> {
          if (isOfSameFounding(mark, image) && (store.length() > 0 || loaded.position() == 0)) {
            vouching.add(store.name());
          }
        });
    return Quorums.vouch(rolls, vouching);
  }

  private static Set<String> inService(Set<String> configured, View view) {
    Set<String> retired =
        view.stores().stream()
            .filter(store -> store.retired() != null)
            .map(StoreStatus::name)
            .collect(toSet());
    return configured.stream()
        .map(NodeSpec::identityOf)
        .filter(node -> !retired.contains(StoreSpec.storeOfNode(node)))
        .collect(toSet());
  }

  /**
   * An authority that is started empty gives marks to nodes that have lost their own. Those of
   * 0.4.0 name no founding, and so go by the disk that issued them.
   */
  private boolean isOfSameFounding(Mark mark, Image base) {
    LongStream issuers =
        images.stream()
            .filter(other -> !other.isBackup() && other.era() == 0 && applied(other, mark))
            .mapToLong(Histories::foundedAtMs);
    return mark.getNumber() > 0
        && LongStream.concat(issuers, LongStream.of(mark.getFoundedAtMs(), foundedAtMs(base)))
                .filter(atMs -> atMs != 0)
                .distinct()
                .count()
            <= 1;
  }

  /**
   * The leader of a later term holds all that was ever committed, so what it lacks never was. The
   * rest of the image is in the other too. Disks that were put back use terms again, so any sign of
   * a commit outweighs this.
   */
  private boolean replaced(Image image, Image other) {
    return other.lastTermIn(image.era()) > image.fenceEnd().term()
        && !continues(other.view(), image.view())
        && !putBack(other)
        && !startedEmpty(other)
        && !committedBeyond(image, other);
  }

  private boolean committedBeyond(Image image, Image other) {
    long shared = image.sharedWith(other);
    return !continues(other.view(), image.committed())
        || witnessed.stream().anyMatch(mark -> applied(image, mark) && !applied(other, mark))
        || stores.stream().anyMatch(store -> store.sharedWith(image) > shared)
        || auditedBeyond(image.view(), other.view());
  }

  private boolean auditedBeyond(View view, View other) {
    for (long n = view.controls().saved().getEvents(); !sameEvent(view, other, n); n--) {
      if (audited(view, n)) {
        return true;
      }
    }
    return false;
  }

  /** An operator's change is audited after it is committed, and before it is acknowledged. */
  private boolean audited(View view, long number) {
    Action action = Action.of(event(view, number).get(0));
    return number <= view.controls().saved().getAudited()
        || images.stream().anyMatch(image -> image.trail().notes().has(action));
  }

  private static boolean applied(Image image, Mark mark) {
    return applied(image.view(), mark);
  }

  private static boolean applied(View view, Mark mark) {
    return mark.getId() != 0 && view.controls().applied(mark);
  }

  private static boolean sameEvent(View one, View other, long number) {
    return event(one, number).equals(event(other, number));
  }

  private static List<Event> event(View view, long number) {
    return view.controls().events(Positions.range(number, number));
  }
}
