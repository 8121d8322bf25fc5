package dev.cenotaph.authority.archive;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.archive.v1.LoggedCommand;
import dev.cenotaph.authority.archive.v1.Shipment;
import dev.cenotaph.authority.archive.v1.Stretch;
import dev.cenotaph.authority.audit.AuditCommands;
import dev.cenotaph.authority.replication.CommittedLog;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.state.SealKey;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Appends a node's applied commands to its archive. It is for one thread, and is closed after any
 * failure.
 */
final class Shipper implements AutoCloseable {
  private static final long STRETCH_BYTES = 4 << 20;

  private final ArchiveFolder folder;
  private final CommittedLog fences;
  private final CommittedLog audit;
  private final Supplier<Shipment.Builder> state;
  private RecordFile file;
  private @Nullable Object fileKey;
  private long number;
  private Shipment last;

  /** {@code state} gives a shipment with the time and the node's mark. */
  Shipper(
      ArchiveFolder folder,
      CommittedLog fences,
      CommittedLog audit,
      Supplier<Shipment.Builder> state)
      throws IOException {
    this.folder = folder;
    this.fences = fences;
    this.audit = audit;
    this.state = state;
    Optional<Shipment> shipped = folder.lastShipment();
    number = folder.newestFile() + (shipped.isPresent() ? 0 : 1);
    last = shipped.orElseGet(() -> fromHere(LogHead.getDefaultInstance()));
    file = folder.open(number);
    fileKey = folder.attributes(number).fileKey();
    if (shipped.isEmpty()) {
      append(last);
    }
  }

  /** The number of the file that it appends to. */
  long number() {
    return number;
  }

  Shipment last() {
    return last;
  }

  /**
   * Whether its path still leads to the open file, as it does not once the archive has been moved.
   */
  boolean isInPlace() throws IOException {
    try {
      BasicFileAttributes found = folder.attributes(number);
      return Objects.equals(found.fileKey(), fileKey) && found.size() == file.end();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  void beginNextFile() throws IOException {
    file.close();
    file = folder.open(++number);
    fileKey = folder.attributes(number).fileKey();
  }

  /**
   * Ships the fence group's commands, and then the audit group's up to an index. In that order, the
   * archive holds every fence that one of its events speaks of.
   *
   * @param head of the fence log, as of a command that the fence group's log shows already
   */
  void ship(LogHead head, long auditThrough) throws IOException {
    long fencesThrough = fences.end().index();
    while (last.getFence().getEndIndex() < fencesThrough) {
      shipOnce(fencesThrough, LogPosition.NONE.index());
    }
    if (!head.equals(last.getHead())) {
      append(
          last.toBuilder()
              .setHead(head)
              .setFence(endingAt(ArchiveFolder.endOf(last.getFence())))
              .setAudit(endingAt(ArchiveFolder.endOf(last.getAudit())))
              .build());
    }
    while (last.getAudit().getEndIndex() < auditThrough) {
      shipOnce(LogPosition.NONE.index(), auditThrough);
    }
  }

  private void shipOnce(long fencesThrough, long auditThrough) throws IOException {
    Optional<Stretch> ofFences = next(fences, last.getFence(), fencesThrough, SealKey::maskedIn);
    Optional<Stretch> ofAudit =
        next(audit, last.getAudit(), auditThrough, AuditCommands::withoutPrivateKey);
    if (ofFences.isEmpty() || ofAudit.isEmpty()) {
      beginNextFile();
      append(fromHere(last.getHead()));
      return;
    }
    append(
        state
            .get()
            .setUnbrokenFrom(last.getUnbrokenFrom())
            .setHead(last.getHead())
            .setFence(ofFences.get())
            .setAudit(ofAudit.get())
            .build());
  }

  /**
   * A shipment that starts afresh at the logs' ends. It is of no use until its file has a backup.
   */
  private Shipment fromHere(LogHead head) {
    return state
        .get()
        .setUnbrokenFrom(number)
        .setHead(head)
        .setFence(endingAt(fences.end()))
        .setAudit(endingAt(audit.end()))
        .build();
  }

  private void append(Shipment shipment) {
    file.appendDurably(shipment.toByteArray());
    last = shipment;
  }

  private static Optional<Stretch> next(
      CommittedLog log, Stretch before, long through, UnaryOperator<ByteString> edit)
      throws IOException {
    List<LoggedCommand> commands = new ArrayList<>();
    return log.read(
            ArchiveFolder.endOf(before),
            through,
            STRETCH_BYTES,
            (command, index) ->
                commands.add(
                    LoggedCommand.newBuilder()
                        .setIndex(index)
                        .setCommand(edit.apply(command))
                        .build()))
        .map(
            end ->
                endingAt(end).setAfterIndex(before.getEndIndex()).addAllCommands(commands).build());
  }

  private static Stretch.Builder endingAt(LogPosition end) {
    return Stretch.newBuilder()
        .setEndTerm(end.term())
        .setEndIndex(end.index())
        .setAfterIndex(end.index());
  }

  @Override
  public void close() {
    file.close();
  }
}
