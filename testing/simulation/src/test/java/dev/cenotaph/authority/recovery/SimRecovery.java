package dev.cenotaph.authority.recovery;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.core.Io;
import dev.cenotaph.participant.FenceSource;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Runs the production recovery on the simulation's disks and stores. It is in the recovery's
 * package to reach those classes. The audit group, tokens and the survey over the network are left
 * out.
 */
public final class SimRecovery implements AutoCloseable {
  private static final long ERA = AuthorityRecovery.LEAP;

  private final Path work;
  private final String clusterId;
  private final long nowMs;
  private final List<Image> images = new ArrayList<>();
  private final Map<String, List<ByteString>> logs = new HashMap<>();
  private final List<Store> stores = new ArrayList<>();
  private final List<ByteString> changes = new ArrayList<>();
  private final List<Image> opened = new ArrayList<>();

  public SimRecovery(Path work, String clusterId, long nowMs) {
    this.work = work;
    this.clusterId = clusterId;
    this.nowMs = nowMs;
  }

  /** A member's Raft log, of which nothing shows how much was committed. */
  public void addDisk(String name, List<ByteString> commands, LogPosition end) {
    images.add(open(name, commands, end));
  }

  public void addBackup(List<ByteString> committed, LogPosition end) {
    addDisk(Images.BACKUP, committed, end);
  }

  public void addStore(String name, FenceSource node) {
    stores.add(new Store(name, node));
  }

  /** The disks whose fences disagree with some store's, which an operator would overrule. */
  public Set<String> disagreeing() {
    return images.stream()
        .filter(
            image ->
                stores.stream()
                    .anyMatch(
                        store ->
                            store.sharedWith(image) < Math.min(store.length(), image.length())))
        .map(Image::name)
        .collect(toSet());
  }

  /**
   * Gives the commands of the recovered state, or throws {@link RecoveryRefusedException}. Call it
   * once.
   */
  public List<ByteString> recover(
      int members, Set<String> overruled, Ruling ruling, Recover.Builder era) {
    List<Mark> marks = stores.stream().map(store -> store.status().getMark()).toList();
    Supplier<Image> empty = () -> open("nothing", List.of(), LogPosition.NONE);
    Sources sources =
        new Sources(new Histories(images, stores, marks, members), List.of(), overruled, empty);
    stores.forEach(store -> era.addRunning(store.status()));
    new Rebuild(sources, empty)
        .merge(
            era.setRevision(ERA),
            ruling,
            Set.of(),
            new ConfiguredWitnesses(stores.stream().map(Store::name).collect(toSet()), Set.of()),
            "operator");
    Image base = sources.base();
    // Each command of the first era has made one mark.
    long kept = base.asLoaded().controls().saved().getMark().getNumber();
    return Stream.concat(logs.get(base.name()).stream().limit(kept), changes.stream()).toList();
  }

  private Image open(String name, List<ByteString> commands, LogPosition end) {
    Image image = new Image(name, work.resolve(name), clusterId, () -> nowMs, changes::add);
    opened.add(image);
    logs.put(name, commands);
    Io.run(
        () ->
            image.load(
                (machine, atSnapshot) -> {
                  machine.reset();
                  atSnapshot.run();
                  commands.forEach(command -> machine.apply(0, command));
                  if (image.isBackup()) {
                    atSnapshot.run();
                  }
                  return end;
                },
                (machine, atSnapshot) -> {
                  machine.reset();
                  return LogPosition.NONE;
                }));
    return image;
  }

  @Override
  public void close() {
    opened.forEach(Image::close);
  }

  private record Store(String name, FenceSource node) implements Chain {
    FenceCopyReply status() {
      return node.fenceCopy(0, 0);
    }

    @Override
    public Directives orders() {
      return status().getOrders();
    }

    @Override
    public LogHead head() {
      return status().getHead();
    }

    @Override
    public LogHead headAt(long position) {
      return node.fenceCopy(position, 0).getThrough();
    }

    @Override
    public List<Fence> fences(long after, int limit) {
      return node.fenceCopy(after, limit).getFencesList();
    }
  }
}
