package dev.cenotaph.authority.recovery;

import com.google.common.collect.ImmutableMap;
import dev.cenotaph.authority.archive.ArchiveFolder;
import dev.cenotaph.authority.archive.v1.Shipment;
import dev.cenotaph.authority.archive.v1.Stretch;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.replication.Replication;
import dev.cenotaph.authority.replication.StoppedGroup;
import dev.cenotaph.authority.storage.Folders;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Opens a recovery's working copies, in a folder that the next recovery empties. */
final class Images implements Closeable {
  static final String BACKUP = "backup";
  static final String ARCHIVE_OF = "archive-of-";

  private final NodeConfig config;
  private final Path work;
  private final List<Image> opened = new ArrayList<>();

  Images(NodeConfig config) throws IOException {
    this.config = config;
    work = Folders.dataOf(config).resolve("recovering");
    Folders.empty(work);
  }

  List<Image> all() {
    return List.copyOf(opened);
  }

  void addOwnDisk() {
    add(
        config.name(),
        () -> {
          StoppedGroup.of(config, Replication.FENCE);
          StoppedGroup.of(config, Replication.AUDIT);
          return Replication.folder(config);
        });
  }

  void addSurvivor(String member, RecoveryPeers peers) {
    add(
        member,
        () -> {
          Path archive = work.resolve(member + ".zip");
          peers.fetch(member, Files.newOutputStream(archive));
          unpack(member, archive);
          Files.delete(archive);
          return raft(member);
        });
  }

  /** Returns when the backup was taken. */
  long addBackup(Path archive) {
    long takenAtMs = reading(BACKUP, () -> unpack(BACKUP, archive)).takenAtMs();
    add(BACKUP, () -> raft(BACKUP));
    return takenAtMs;
  }

  /** Adds each node's part of the archive, and gives the time of its last change. */
  Map<Image, Instant> addArchive(Path archive) {
    List<ArchiveFolder> folders =
        Files.isDirectory(archive)
            ? reading("the archive", () -> ArchiveFolder.allIn(archive))
            : List.of();
    if (folders.isEmpty()) {
      throw new RecoveryRefusedException(
          archive
              + " holds no backup; mount the archive, name another place with --archive, or give --no-archive");
    }
    return ImmutableMap.copyOf(
        folders.stream()
            .map(folder -> reading(folder.path().toString(), () -> addArchived(folder)))
            .toList());
  }

  private Map.Entry<Image, Instant> addArchived(ArchiveFolder folder) throws IOException {
    String name = ARCHIVE_OF + folder.path().getFileName();
    long backup = folder.newestBackup();
    long takenAtMs = unpack(name, folder.backup(backup)).takenAtMs();
    ArchiveFolder copy = folder.copyCommands(backup, work.resolve(name).resolve("commands"));
    BiFunction<String, Function<Shipment, Stretch>, Image.Replay> replay =
        (group, stretch) ->
            (machine, allCommitted) -> {
              LogPosition loaded = new StoppedGroup(raft(name), group).replay(machine, () -> {});
              LogPosition end =
                  copy.replay(
                      backup, loaded, stretch, (command, index) -> machine.apply(index, command));
              allCommitted.run();
              return end;
            };
    Image image = open(name);
    image.load(
        replay.apply(Replication.FENCE, Shipment::getFence),
        replay.apply(Replication.AUDIT, Shipment::getAudit));
    return Map.entry(image, Instant.ofEpochMilli(Math.max(takenAtMs, copy.endsAtMs(backup))));
  }

  /** Adds an empty image, for use when every other image is overruled or has signed other lines. */
  Image addEmpty() {
    add("nothing", () -> raft("nothing"));
    return opened.get(opened.size() - 1);
  }

  private BackupZip.Manifest unpack(String name, Path archive) throws IOException {
    BackupZip.Manifest manifest = BackupZip.unpack(archive, raft(name));
    if (!manifest.cluster().equals(config.cluster().id())) {
      throw new IOException("it is of another cluster, " + manifest.cluster());
    }
    return manifest;
  }

  private Path raft(String name) {
    return work.resolve(name).resolve("raft");
  }

  private Image open(String name) {
    Image image =
        new Image(
            name,
            work.resolve(name),
            config.cluster().id(),
            System::currentTimeMillis,
            command -> {});
    opened.add(image);
    return image;
  }

  private void add(String name, Io.Call<Path> raft) {
    Image image = open(name);
    reading(
        name,
        () -> {
          image.load(raft.call());
          return image;
        });
  }

  private static <T> T reading(String name, Io.Call<T> step) {
    try {
      return step.call();
    } catch (IOException | RuntimeException e) {
      throw new RecoveryRefusedException("the state of " + name + " cannot be read: " + e);
    }
  }

  @Override
  public void close() throws IOException {
    opened.forEach(Image::close);
    Folders.empty(work);
  }
}
