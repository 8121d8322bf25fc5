package dev.cenotaph.authority.placement;

import dev.cenotaph.authority.fences.Act;
import dev.cenotaph.authority.progress.CustodyLedger;
import dev.cenotaph.authority.progress.DiskState;
import dev.cenotaph.authority.progress.NodeLedger;
import dev.cenotaph.authority.progress.NodeState;
import dev.cenotaph.authority.state.ControlLedger;
import dev.cenotaph.authority.state.Events;
import dev.cenotaph.authority.state.v1.Copy;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Intent;
import dev.cenotaph.authority.state.v1.Place;
import dev.cenotaph.authority.state.v1.Registration;
import dev.cenotaph.authority.state.v1.SavedDisk;
import dev.cenotaph.authority.state.v1.Stamp;
import dev.cenotaph.authority.state.v1.WriteOff;
import dev.cenotaph.authority.state.v1.WrittenOff;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.stores.DirectiveLedger;
import dev.cenotaph.authority.stores.Registry;
import dev.cenotaph.authority.stores.Registry.Member;
import dev.cenotaph.authority.stores.StoreCopies;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.KnownDisks;
import dev.cenotaph.protocol.v1.BackupRecord;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.KnownDisk;
import dev.cenotaph.protocol.v1.NodeCustody;
import dev.cenotaph.protocol.v1.StartRequest;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Adds copies to a store that is in service, and writes their disks off. Each change gives the
 * store's new entry for the registry.
 *
 * <p>A late copy is exempt from what its shard had confirmed when it was registered, because it
 * sweeps all that before it serves. It must confirm everything else, so writing off a disk never
 * completes an erasure that no copy has confirmed.
 */
public record CopyLedger(
    NodeLedger nodes,
    CustodyLedger custody,
    ControlLedger controls,
    DirectiveLedger orders,
    Function<Intent, Stamp> stamps) {
  private static final String REPLACED = "The node started on another disk";
  private static final String RETURNED = "The disk came back after it was written off";
  private static final String PUT_BACK = "The disk was put back to before its shard moved away";
  private static final String FORGOTTEN = "The disk joined in records that a recovery lacked";

  /** Older commands must replay to the directives that they first gave. */
  private static final int FIRST_FORMAT_TO_LIST_DISKS = 3;

  private static final int FIRST_FORMAT_TO_TAKE_HUBS_BACK = 5;

  /** Registers a copy in each of these places that has none. */
  public Registration add(StoreCopies copies, List<Place> places, Intent intent) {
    Set<Place> taken = new HashSet<>();
    copies.present().forEach(member -> taken.add(member.copy().getPlace()));
    List<Place> fresh = places.stream().filter(taken::add).toList();
    if (fresh.isEmpty()) {
      return copies.store();
    }
    Stamp stamp = stamps.apply(intent);
    Registration.Builder store = copies.store().toBuilder();
    for (Place place : fresh) {
      // A process of a copy that once had this place must not pass for the new one.
      NodeState first =
          copies
              .newestAt(place.getShard(), place.getNode())
              .map(old -> nodes.get(old).successor().started(0))
              .orElse(NodeState.NEW);
      Copy copy = late(copies, place, first, stamp);
      store.addCopies(copy);
      controls.events().add(event("copy_registered", new Member(copies.store(), copy), intent));
    }
    return store.build();
  }

  /**
   * Gives each copy a child on its node. That is a late copy of its parent's shard, whose rows it
   * gets.
   */
  Registration.Builder addChildren(StoreCopies copies, Stamp stamp) {
    Registration.Builder store = copies.store().toBuilder();
    for (Member parent : copies.present()) {
      Copy.Builder child = late(copies, parent.copy().getPlace(), NodeState.NEW, stamp).toBuilder();
      child.getPlaceBuilder().setShard(parent.shard() + store.getShards());
      if (parent.writtenOff()) {
        child.setWrittenOff(parent.copy().getWrittenOff());
      }
      store.addCopies(child);
      controls
          .events()
          .add(
              event(
                  "copy_registered", new Member(copies.store(), child.build()), stamp.getIntent()));
    }
    return store;
  }

  /** Why these copies, which are one node's, cannot be written off. */
  public static Optional<String> obstacle(
      StoreCopies copies, List<Member> members, ShardBook shards, WriteOff order) {
    return lastCopy(copies, members)
        .filter(why -> !order.getLastHub())
        .or(() -> order.getSparesLastInSync() ? lastInSync(shards, members) : Optional.empty());
  }

  private static Optional<String> lastInSync(ShardBook shards, List<Member> members) {
    return members.stream()
        .filter(member -> ShardBook.holdsAlone(shards.state(member.id()), member.name()))
        .findFirst()
        .map(
            last ->
                String.format(
                    Locale.ROOT,
                    "%s holds the last copy of shard %d that is in sync. Wait until another is, or start the node on a new disk",
                    last.name(),
                    last.shard()));
  }

  private static Optional<String> lastCopy(StoreCopies copies, List<Member> members) {
    return members.stream()
        .filter(member -> copies.staying(member.shard()).equals(List.of(member)))
        .findFirst()
        .map(
            last ->
                String.format(
                    Locale.ROOT,
                    "%s holds the last copy of shard %d. Start it on a new disk, or retire the store %s",
                    last.name(),
                    last.shard(),
                    last.store().getStore()));
  }

  /** For an operator, once there is no {@link #obstacle}. */
  public Registration writeOff(
      StoreCopies copies, List<Member> members, String reason, Intent intent) {
    WrittenOff off =
        WrittenOff.newBuilder().setStamp(stamps.apply(intent)).setReason(reason).build();
    Registration.Builder store = copies.store().toBuilder();
    members.stream()
        .filter(member -> !member.writtenOff())
        .forEach(member -> writeOff(copies, member, off, store));
    Registration after = store.build();
    for (Member member : members) {
      after = writeOffForgotten(after, member.id(), intent.getAtMs());
    }
    return after;
  }

  /** Takes a copy's place away, after writing it off if it is not already. */
  Registration leave(StoreCopies copies, Member member, WrittenOff.Builder off, Intent intent) {
    Registration.Builder store = copies.store().toBuilder();
    if (!member.writtenOff()) {
      writeOff(copies, member, off.setStamp(stamps.apply(intent)).build(), store);
    }
    entry(copies, member, store).setLeft(true);
    return writeOffForgotten(store.build(), member.id(), intent.getAtMs());
  }

  /** Takes in what a start says of its disks, before the start itself is applied. */
  public Registration started(
      StoreCopies copies, Member member, StartRequest request, long atMs, int format) {
    Intent intent = Intent.newBuilder().setBy(member.name()).setAtMs(atMs).build();
    NodeState node = nodes.get(member);
    long diskId = request.getDiskId();
    Registration store = copies.store();
    if (store.getHubs()
        && member.writtenOff()
        && request.getBootId() != node.bootId()
        && format >= FIRST_FORMAT_TO_TAKE_HUBS_BACK) {
      // A hub has no disk to tell it by, so each new process counts again.
      return replace(copies, member, diskId, intent);
    }
    if (diskId != 0 && diskId != node.disk().id()) {
      if (node.disk().id() == 0 && !member.writtenOff() && !mayReplace(copies, member, request)) {
        nodes.set(member, node.on(node.disk().record().toBuilder().setId(diskId)));
      } else {
        store = replace(copies, member, diskId, intent);
        if (request.getKeepsWriteOff()) {
          store = keepWriteOff(new StoreCopies(store), member, diskId, intent);
        }
      }
    }
    if (diskId != 0 && format >= FIRST_FORMAT_TO_LIST_DISKS) {
      store = writeOffForgotten(store, member.id(), atMs);
      // In a store with more copies than fit, a restart must not push a new disk out.
      if (diskId != node.disk().id()
          || orders.disks(store.getStore()).size() < KnownDisks.mostAt(format)) {
        orders.addDisk(
            KnownDisk.newBuilder()
                .setNode(member.name())
                .setShard(member.shard())
                .setId(diskId)
                .build(),
            format);
      }
    }
    return request.getWipedDiskId() == 0
        ? store
        : wiped(new StoreCopies(store), member, request.getWipedDiskId(), intent);
  }

  /**
   * Adds a written-off copy for each disk that a recovery heard of in a place, and that the
   * registry lacks. That waits for the place's next start or write-off, since until then any may be
   * in use. Nothing is known of what such a disk confirmed or purged.
   */
  private Registration writeOffForgotten(Registration store, CopyId place, long atMs) {
    for (KnownDisk disk : orders.disks(store.getStore())) {
      if (place.equals(new CopyId(disk.getNode(), disk.getShard()))) {
        store = writeOffIfUnknown(new StoreCopies(store), place, disk.getId(), atMs);
      }
    }
    return store;
  }

  private Registration writeOffIfUnknown(StoreCopies copies, CopyId place, long diskId, long atMs) {
    List<Member> known =
        copies.all(place.shard()).stream().filter(member -> member.id().equals(place)).toList();
    if (known.stream().anyMatch(member -> nodes.get(member).disk().id() == diskId)) {
      return copies.store();
    }
    Member present = known.get(known.size() - 1);
    Intent intent = Intent.newBuilder().setBy(Act.UNKNOWN_AUTHOR).setAtMs(atMs).build();
    Stamp stamp = stamps.apply(intent);
    Copy copy =
        late(copies, present.copy().getPlace(), NodeState.NEW, stamp).toBuilder()
            .setWrittenOff(WrittenOff.newBuilder().setStamp(stamp).setReason(FORGOTTEN))
            .build();
    Member gone = new Member(copies.store(), copy);
    NodeState node = nodes.get(gone);
    nodes.set(gone, node.on(node.disk().record().toBuilder().setId(diskId)));
    controls.events().add(event("disk_written_off", gone, intent).putDetails("reason", FORGOTTEN));
    // The last copy in a place holds it.
    return copies.store().toBuilder().addCopies(copies.all().indexOf(present), copy).build();
  }

  /** Whether a sole copy's first known disk may stand in for one that only a lost state knew. */
  private boolean mayReplace(StoreCopies copies, Member member, StartRequest request) {
    return nodes.get(member).disk().record().getMayHaveRun()
        && copies.present(member.shard()).size() == 1
        && request.getProgress().getBoundsCount() == 0;
  }

  private Registration replace(StoreCopies copies, Member old, long diskId, Intent intent) {
    Stamp stamp = stamps.apply(intent);
    Copy copy = late(copies, old.copy().getPlace(), nodes.get(old).successor(), stamp);
    Member fresh = new Member(copies.store(), copy);
    NodeState node = nodes.get(fresh);
    boolean mayHaveRun = nodes.get(old).disk().record().getMayHaveRun();
    nodes.set(
        fresh, node.on(node.disk().record().toBuilder().setId(diskId).setMayHaveRun(mayHaveRun)));
    Registration.Builder store = copies.store().toBuilder().addCopies(copy);
    if (!old.writtenOff()) {
      WrittenOff off =
          WrittenOff.newBuilder().setStamp(stamp).setReason(REPLACED).setReplaced(true).build();
      writeOff(copies, old, off, store);
    }
    controls.events().add(event("copy_registered", fresh, intent));
    return store.build();
  }

  /**
   * Writes a place's new copy off if its disk is an old one come back, so that its node wipes it. A
   * shard's last copy has nothing to be rebuilt from, so it stays in service, and stays named.
   */
  private Registration keepWriteOff(StoreCopies copies, Member place, long diskId, Intent intent) {
    Member fresh = copies.all().get(copies.all().size() - 1);
    boolean returned =
        copies.all(place.shard()).stream().anyMatch(old -> isUnwiped(old, place, diskId));
    if (!returned || lastCopy(copies, List.of(fresh)).isPresent()) {
      return copies.store();
    }
    Registration.Builder store = copies.store().toBuilder();
    WrittenOff off =
        WrittenOff.newBuilder().setStamp(stamps.apply(intent)).setReason(RETURNED).build();
    writeOff(copies, fresh, off, store);
    return store.build();
  }

  private boolean isUnwiped(Member member, Member place, long diskId) {
    return member.id().equals(place.id())
        && member.writtenOff()
        && member.copy().getWrittenOff().getWipedAtMs() == 0
        && nodes.get(member).disk().id() == diskId;
  }

  /** Notes that a disk which once held this place, and was written off, has been emptied. */
  Registration wiped(StoreCopies copies, Member place, long diskId, Intent intent) {
    Registration.Builder store = copies.store().toBuilder();
    for (Member member : copies.all(place.shard())) {
      if (isUnwiped(member, place, diskId) && !copies.present(place.shard()).contains(member)) {
        entry(copies, member, store).getWrittenOffBuilder().setWipedAtMs(intent.getAtMs());
        controls.events().add(event("disk_wiped", member, intent));
      }
    }
    return store.build();
  }

  /** A backup that a copy lists is no longer on a disk that its place has lost. */
  public void tookOverBackups(StoreCopies copies, Member heir) {
    List<BackupRecord> listed = nodes.get(heir).kept().record().getBackups().getBackupsList();
    for (Member lost : copies.all(heir.shard())) {
      if (lost.leftADisk() && lost.id().equals(heir.id()) && !heir.writtenOff()) {
        NodeState node = nodes.get(lost);
        NodeCustody.Builder kept = node.kept().record().toBuilder();
        List<BackupRecord> left =
            kept.getBackups().getBackupsList().stream()
                .filter(
                    old ->
                        listed.stream()
                            .noneMatch(
                                own ->
                                    own.getId().equals(old.getId())
                                        && own.getTakenAtMs() == old.getTakenAtMs()))
                .toList();
        if (left.size() < kept.getBackups().getBackupsCount()) {
          kept.getBackupsBuilder().clearBackups().addAllBackups(left);
          nodes.set(lost, node.keeping(kept));
        }
      }
    }
  }

  /** Names a disk again that has files of a shard which has left its node. */
  Registration cameBack(StoreCopies copies, Member place, long diskId, Intent intent) {
    List<Member> onDisk =
        copies.all(place.shard()).stream()
            .filter(
                member -> member.id().equals(place.id()) && nodes.get(member).disk().id() == diskId)
            .toList();
    if (onDisk.isEmpty()) {
      return writeOffIfUnknown(copies, place.id(), diskId, intent.getAtMs());
    }
    if (onDisk.stream().anyMatch(member -> isUnwiped(member, place, diskId))) {
      return copies.store();
    }
    Member last = onDisk.get(onDisk.size() - 1);
    NodeState node = nodes.get(last);
    // The files may be from before any of its purges.
    nodes.set(last, node.keeping(node.kept().record().toBuilder().clearPurged()));
    Registration.Builder store = copies.store().toBuilder();
    entry(copies, last, store)
        .getWrittenOffBuilder()
        .clearDeleted()
        .clearWipedAtMs()
        .setReason(PUT_BACK);
    controls.events().add(event("disk_written_off", last, intent).putDetails("reason", PUT_BACK));
    return store.build();
  }

  /** Notes an operator's word that a written-off disk is gone. The first such word stands. */
  public Optional<Registration> destroyed(Registry registry, WriteOff order, Intent intent) {
    for (StoreCopies copies : registry.copies()) {
      Registration.Builder store = copies.store().toBuilder();
      for (Member member : copies.all()) {
        if (member.name().equals(order.getNode())
            && member.writtenOff()
            && !member.deleted()
            && !member.copy().getWrittenOff().hasDestroyed()
            && nodes.get(member).disk().id() == order.getDestroyedDiskId()) {
          entry(copies, member, store)
              .getWrittenOffBuilder()
              .getDestroyedBuilder()
              .setAtMs(intent.getAtMs())
              .setBy(intent.getBy())
              .setReason(order.getReason());
          controls
              .events()
              .add(event("disk_destroyed", member, intent).putDetails("reason", order.getReason()));
        }
      }
      if (!store.build().equals(copies.store())) {
        return Optional.of(store.build());
      }
    }
    return Optional.empty();
  }

  /**
   * Exempts every copy from what its store has confirmed without it. Data from before a split makes
   * more copies answer for a subject, and the copy that has it sweeps those before it serves.
   */
  void exemptFromConfirmed(StoreCopies copies, FenceLog log) {
    for (Member member : copies.counted()) {
      NodeState node = nodes.get(member);
      Positions spared =
          Positions.of(
              Positions.range(1, log.position()).minus(node.covered()).stream()
                  .filter(position -> hasConfirmed(copies, position, log.get(position)))
                  .toArray());
      DiskState disk = node.disk();
      nodes.set(
          member,
          node.on(
              disk.record().toBuilder()
                  .setInherited(disk.inherited().plus(spared).toMessage())
                  .setExempt(disk.exempt().plus(spared).toMessage())));
    }
  }

  private boolean hasConfirmed(StoreCopies copies, long position, Fence fence) {
    return copies.counted(copies.holders(copies.shardOf(fence.getSubject()), position)).stream()
        .map(nodes::get)
        .allMatch(node -> node.covers(position) && !node.kept().withholds(position));
  }

  private Copy late(StoreCopies copies, Place place, NodeState state, Stamp stamp) {
    Positions inherited = Positions.range(1, stamp.getPosition());
    Positions exempt = inherited;
    for (Member other : copies.counted(place.getShard())) {
      NodeState node = nodes.get(other);
      inherited = inherited.intersect(node.progress().plus(node.disk().inherited()));
      exempt = exempt.intersect(node.covered()).minus(node.kept().withheld());
    }
    SavedDisk.Builder disk =
        SavedDisk.newBuilder().setInherited(inherited.toMessage()).setExempt(exempt.toMessage());
    return Copy.newBuilder()
        .setPlace(place)
        .setNumber(nodes.add(List.of(state.on(disk))))
        .setRegistered(stamp)
        .build();
  }

  private void writeOff(
      StoreCopies copies, Member member, WrittenOff off, Registration.Builder store) {
    Intent intent = off.getStamp().getIntent();
    NodeState gone = nodes.get(member);
    entry(copies, member, store).setWrittenOff(off);
    // The others' exemptions may rest on confirmations that this copy has since taken back.
    for (Member other : copies.counted(copies.holdersNow(member.shard()))) {
      NodeState node = nodes.get(other);
      Positions exempt = node.disk().exempt().minus(gone.kept().withheld());
      nodes.set(other, node.on(node.disk().record().toBuilder().setExempt(exempt.toMessage())));
    }
    custody.writtenOff(member, gone, intent.getAtMs());
    controls
        .events()
        .add(
            off.getDeleted()
                ? event("copy_deleted", member, intent)
                : event("disk_written_off", member, intent).putDetails("reason", off.getReason()));
    controls.alerts().writtenOff(member, intent.getAtMs());
  }

  private static Copy.Builder entry(StoreCopies copies, Member member, Registration.Builder store) {
    return store.getCopiesBuilder(copies.all().indexOf(member));
  }

  private Event.Builder event(String type, Member member, Intent intent) {
    Event.Builder event =
        Events.of(type, intent)
            .setStore(member.store().getStore())
            .putDetails("node", member.name())
            .putDetails("shard", Integer.toString(member.shard()));
    long diskId = nodes.get(member).disk().id();
    return diskId == 0 ? event : event.putDetails("disk_id", HexFormat.of().toHexDigits(diskId));
  }
}
