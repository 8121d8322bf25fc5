package dev.cenotaph.authority.archive;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.archive.v1.LoggedCommand;
import dev.cenotaph.authority.archive.v1.Shipment;
import dev.cenotaph.authority.archive.v1.Stretch;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.core.DurableFiles;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * One node's part of the archive. {@code N.commands} holds shipments, and {@code N.zip} is a backup
 * that was taken after that file was begun.
 */
public record ArchiveFolder(Path path) {
  private static final String FORMAT = "archived commands";
  private static final int VERSION = 1;
  private static final String COMMANDS = "commands";
  private static final String BACKUP = "zip";
  private static final int BACKUPS_KEPT = 2;

  /** The nodes' folders that hold a backup. */
  public static List<ArchiveFolder> allIn(Path archive) throws IOException {
    return MoreFiles.listFiles(archive).stream()
        .filter(node -> Files.isDirectory(node) && node.toFile().getName().startsWith("authority-"))
        .sorted()
        .map(ArchiveFolder::new)
        .filter(folder -> Io.call(folder::newestBackup) > 0)
        .toList();
  }

  /** Its number, or 0 if there is none. */
  public long newestBackup() throws IOException {
    return numbers(BACKUP).stream().reduce(0L, Math::max);
  }

  long newestFile() throws IOException {
    return numbers(COMMANDS).stream().reduce(newestBackup(), Math::max);
  }

  public Path backup(long number) {
    return path.resolve(number + "." + BACKUP);
  }

  private Path commands(long number) {
    return path.resolve(number + "." + COMMANDS);
  }

  BasicFileAttributes attributes(long number) throws IOException {
    return Files.readAttributes(commands(number), BasicFileAttributes.class);
  }

  RecordFile open(long number) {
    return new RecordFile(new FolderDisk(path).open(number + "." + COMMANDS), FORMAT, VERSION);
  }

  Optional<Shipment> lastShipment() throws IOException {
    AtomicReference<Shipment> last = new AtomicReference<>();
    for (long number : numbers(COMMANDS).descendingSet()) {
      if (last.get() == null) {
        read(number, last::set);
      }
    }
    return Optional.ofNullable(last.get());
  }

  /**
   * Copies the commands that follow a backup. Reading a file cuts off a torn end, so a recovery
   * reads a copy.
   */
  public ArchiveFolder copyCommands(long backup, Path to) throws IOException {
    DurableFiles.createFolder(to);
    ArchiveFolder copy = new ArchiveFolder(to);
    for (long number = backup, last = newestFile(); number <= last; number++) {
      Files.copy(commands(number), copy.commands(number));
    }
    return copy;
  }

  /**
   * Gives the reader one group's commands that follow a backup, and says where they end.
   *
   * @param loaded where the backup's snapshot of that group ends
   */
  public LogPosition replay(
      long backup,
      LogPosition loaded,
      Function<Shipment, Stretch> group,
      ObjLongConsumer<ByteString> reader)
      throws IOException {
    AtomicReference<LogPosition> end = new AtomicReference<>(loaded);
    following(
        backup,
        shipment -> {
          Stretch stretch = group.apply(shipment);
          long reached = Objects.requireNonNull(end.get()).index();
          checkState(
              !stretch.hasAfterIndex() || stretch.getAfterIndex() <= reached,
              "a file of commands is cut short after entry %s; move this folder out of the archive, or if it is the only one, its newest file",
              reached);
          for (LoggedCommand command : stretch.getCommandsList()) {
            if (command.getIndex() > loaded.index()) {
              reader.accept(command.getCommand(), command.getIndex());
            }
          }
          if (stretch.getEndIndex() > loaded.index()) {
            end.set(endOf(stretch));
          }
        });
    return Objects.requireNonNull(end.get());
  }

  /** When the last shipment that continues a backup was made, or 0. */
  public long endsAtMs(long backup) throws IOException {
    AtomicLong atMs = new AtomicLong();
    following(backup, shipment -> atMs.set(shipment.getAtMs()));
    return atMs.get();
  }

  private void following(long backup, Consumer<Shipment> reader) throws IOException {
    for (long number : numbers(COMMANDS).tailSet(backup)) {
      read(
          number,
          shipment -> {
            if (shipment.getUnbrokenFrom() <= backup) {
              reader.accept(shipment);
            }
          });
    }
  }

  static LogPosition endOf(Stretch stretch) {
    return new LogPosition(stretch.getEndTerm(), stretch.getEndIndex());
  }

  /** Deletes what comes before the oldest backup that is kept. */
  void prune() throws IOException {
    long oldest =
        numbers(BACKUP).descendingSet().stream().limit(BACKUPS_KEPT).reduce(Math::min).orElse(0L);
    for (long number : numbers(BACKUP).headSet(oldest)) {
      Files.delete(backup(number));
    }
    for (long number : numbers(COMMANDS).headSet(oldest)) {
      Files.delete(commands(number));
    }
  }

  private void read(long number, Consumer<Shipment> reader) throws IOException {
    try (RecordFile file = open(number)) {
      RecordFile.Entry entry;
      for (long at = file.start(); (entry = file.next(at, file.end())) != null; at = entry.end()) {
        if (entry.damaged()) {
          throw new IOException(commands(number) + " is damaged at byte " + at);
        }
        reader.accept(Shipment.parseFrom(entry.bytes()));
      }
    }
  }

  private NavigableSet<Long> numbers(String extension) throws IOException {
    return MoreFiles.listFiles(path).stream()
        .filter(file -> MoreFiles.getFileExtension(file).equals(extension))
        .map(file -> Longs.tryParse(MoreFiles.getNameWithoutExtension(file)))
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
