package dev.cenotaph.simulation.world;

import com.google.common.primitives.Bytes;
import dev.cenotaph.core.Disk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A folder in memory. A crash keeps what was synced, and drops or tears the rest, be it bytes or
 * names. A fault strikes the folders inside it too.
 */
public final class SimDisk implements Disk {
  /** Ends the process in the middle of a task. */
  static final class PowerCut extends Error {
    private static final long serialVersionUID = 1;
  }

  /** What the folders of one disk share. */
  private static final class Device {
    boolean anyOrder;
    boolean full;
    int syncsLeft = Integer.MAX_VALUE;
    SimLoop writer;
    Runnable delay;
    Executor aside = Runnable::run;
  }

  private final Device device;
  private final Map<String, SimFile> files = new TreeMap<>();
  private final Map<String, SimDisk> folders = new TreeMap<>();
  private Map<String, SimFile> syncedNames = Map.of();

  /** A disk on which a crash keeps the start of what was not synced. */
  public SimDisk() {
    this(new Device());
  }

  private SimDisk(Device device) {
    this.device = device;
  }

  /** A disk on which a crash may keep any of the sectors that were not synced. */
  public static SimDisk writingInAnyOrder() {
    SimDisk disk = new SimDisk();
    disk.device.anyOrder = true;
    return disk;
  }

  @Override
  public File open(String name) {
    File file = openUnsynced(name);
    keepNames();
    return file;
  }

  @Override
  public File openExisting(String name) {
    return files.containsKey(name) ? openUnsynced(name) : null;
  }

  @Override
  public File openUnsynced(String name) {
    return new Handle(files.computeIfAbsent(name, absent -> new SimFile(new byte[0])));
  }

  @Override
  public SimDisk folder(String name) {
    return folders.computeIfAbsent(name, absent -> new SimDisk(device));
  }

  @Override
  public List<String> list() {
    TreeSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(folders.keySet());
    return List.copyOf(names);
  }

  @Override
  public boolean exists(String name) {
    return files.containsKey(name) || folders.containsKey(name);
  }

  @Override
  public long size(String name) {
    if (!files.containsKey(name)) {
      throw new UncheckedIOException(new FileNotFoundException(name));
    }
    return files.get(name).bytes().length;
  }

  @Override
  public void rename(String from, String to) {
    if (folders.containsKey(from)) {
      folders.put(to, folders.remove(from));
    } else {
      files.put(to, Objects.requireNonNull(files.remove(from)));
    }
    sync();
  }

  @Override
  public void delete(String name) {
    if (files.remove(name) != null) {
      keepNames();
    }
  }

  @Override
  public void deleteUnsynced(String name) {
    files.remove(name);
  }

  @Override
  public void sync() {
    usePower();
    keepNames();
  }

  @Override
  public void freeAfter(String name, BooleanSupplier replacing) {
    SimFile old = files.get(name);
    if (replacing.getAsBoolean()) {
      old.truncate(old.bytes().length / 2);
    }
  }

  @Override
  public String toString() {
    return "disk";
  }

  /** While full, a write stores half its bytes and fails. */
  public void setFull(boolean isFull) {
    device.full = isFull;
  }

  /** Whether the power fails during the next sync. */
  public void setDoomed(boolean isDoomed) {
    doomAfter(isDoomed ? 0 : Integer.MAX_VALUE);
  }

  /** The power fails during the sync that follows this many. */
  public void doomAfter(int syncs) {
    device.syncsLeft = syncs;
  }

  /** Runs {@code delay} before each sync, for as long as the writer's process lives. */
  public void delaySyncs(SimLoop writer, Runnable delay) {
    device.writer = writer;
    device.delay = delay;
  }

  /** Says where and when the syncs run for which no loop waits. */
  public void syncAsideOn(Executor aside) {
    device.aside = aside;
  }

  /** The present bytes of every file, in this folder and those inside it. */
  public Stream<byte[]> allContents() {
    return Stream.concat(
        files.values().stream().map(SimFile::bytes),
        folders.values().stream().flatMap(SimDisk::allContents));
  }

  /** Lets a check run code that syncs, without bringing a power cut nearer. */
  public <T> T inspect(Supplier<T> check) {
    int syncsLeft = device.syncsLeft;
    device.syncsLeft = Integer.MAX_VALUE;
    T result = check.get();
    device.syncsLeft = syncsLeft;
    return result;
  }

  /** The disk as a crash at this moment would leave it. */
  public SimDisk afterCrash(World world) {
    Device next = new Device();
    next.anyOrder = device.anyOrder;
    return afterCrash(world, next);
  }

  /** Whether these bytes are somewhere in what has been synced. */
  public boolean holdsDurably(byte[] wanted) {
    return syncedNames.values().stream().anyMatch(file -> Bytes.indexOf(file.synced(), wanted) >= 0)
        || folders.values().stream().anyMatch(folder -> folder.holdsDurably(wanted));
  }

  private SimDisk afterCrash(World world, Device next) {
    SimDisk left = new SimDisk(next);
    TreeSet<String> names = new TreeSet<>(files.keySet());
    names.addAll(syncedNames.keySet());
    for (String name : names) {
      SimFile file = files.get(name);
      if (file != syncedNames.get(name) && world.chance(0.5)) {
        world.count("fault: unsynced change of a name undone");
        file = syncedNames.get(name);
      }
      if (file != null) {
        left.files.put(name, file.afterCrash(world, device.anyOrder));
      }
    }
    left.keepNames();
    folders.forEach((name, folder) -> left.folders.put(name, folder.afterCrash(world, next)));
    return left;
  }

  private void keepNames() {
    syncedNames = new TreeMap<>(files);
  }

  private void usePower() {
    if (device.writer != null) {
      device.delay.run();
    }
    if (device.syncsLeft-- <= 0) {
      if (device.writer != null) {
        // A future may swallow the error.
        device.writer.cutPower();
      }
      throw new PowerCut();
    }
  }

  private final class Handle implements File {
    private final SimFile file;

    Handle(SimFile file) {
      this.file = file;
    }

    @Override
    public long size() {
      return file.bytes().length;
    }

    @Override
    public void write(ByteBuffer bytes, long offset) {
      if (device.full) {
        file.write(bytes.slice(bytes.position(), bytes.remaining() / 2), (int) offset);
        throw new UncheckedIOException(new IOException("No space left on device"));
      }
      file.write(bytes, (int) offset);
    }

    @Override
    public byte[] read(long offset, int length) {
      Objects.checkFromIndexSize(offset, length, size());
      return Arrays.copyOfRange(file.bytes(), (int) offset, (int) offset + length);
    }

    @Override
    public ByteBuffer readUpTo(long offset, int length) {
      long from = Math.min(offset, size());
      return ByteBuffer.wrap(read(from, (int) Math.min(length, size() - from)));
    }

    @Override
    public void truncate(long size) {
      file.truncate(size);
    }

    @Override
    public void sync() {
      usePower();
      file.sync();
    }

    @Override
    public SyncAside syncAside() {
      return new SyncAside() {
        @Override
        public void start(Consumer<UncheckedIOException> ended) {
          device.aside.execute(
              () -> {
                sync();
                ended.accept(null);
              });
        }

        @Override
        public void cancel() {}
      };
    }

    @Override
    public void close() {}
  }
}
