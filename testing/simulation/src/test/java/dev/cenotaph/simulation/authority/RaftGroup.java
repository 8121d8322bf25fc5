package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One group's addresses, and an outside record of what its members have committed. */
public final class RaftGroup {
  private final World world;
  private final String name;
  private final Map<String, Address<RaftMember>> members = new TreeMap<>();
  private final Map<String, RaftMember> running = new HashMap<>();
  private final List<RaftDisk.Entry> committed = new ArrayList<>();
  private final List<Consumer<ByteString>> observers = new ArrayList<>();

  private boolean rivalsAllowed;

  RaftGroup(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Shows each command once, when some member first takes it to be committed. */
  public void observe(Consumer<ByteString> observer) {
    observers.add(observer);
  }

  /** All that has been committed so far. */
  public SurvivingLog backup() {
    return SurvivingLog.of(committed);
  }

  World world() {
    return world;
  }

  String name() {
    return name;
  }

  Address<RaftMember> address(String host) {
    return members.computeIfAbsent(host, first -> new Address<>(host, () -> running.get(host)));
  }

  /** Whether a disk durably holds every entry committed so far. */
  boolean isCurrent(RaftDisk disk) {
    int last = committed.size() - 1;
    return last < 0 || (last < disk.synced && disk.log.get(last).equals(committed.get(last)));
  }

  void forgetCommitted() {
    committed.clear();
  }

  void listen(String host, RaftMember member) {
    running.put(host, member);
  }

  void committed(String host, int index, RaftDisk.Entry entry) {
    if (index == committed.size()) {
      committed.add(entry);
      if (!entry.command().isEmpty()) {
        observers.forEach(observer -> observer.accept(entry.command()));
      }
    } else if (!committed.get(index).equals(entry)) {
      lost(host, index);
    }
  }

  /** For when a majority of some list has lost its disks, and may commit a history of its own. */
  public void allowRivals() {
    rivalsAllowed = true;
  }

  void lost(String host, int index) {
    world.require(
        rivalsAllowed, Promise.COMMITTED_IS_FOREVER, "%s replaced %s entry %d", host, name, index);
  }
}
