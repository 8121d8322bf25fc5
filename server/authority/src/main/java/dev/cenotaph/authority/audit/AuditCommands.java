package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The audit group's commands: a format byte, a kind byte, and then a note or length-prefixed
 * batches of refusals.
 */
public final class AuditCommands {
  private static final byte FORMAT = 2;
  private static final byte REFUSALS = 'r';
  private static final byte NOTE = 'n';

  private AuditCommands() {}

  static ByteString encode(List<RefusalBatch> batches) {
    ByteString.Output command = ByteString.newOutput();
    command.write(FORMAT);
    command.write(REFUSALS);
    batches.forEach(batch -> Io.run(() -> batch.writeDelimitedTo(command)));
    return command.toByteString();
  }

  static ByteString encode(Note note) {
    return ByteString.copyFrom(new byte[] {FORMAT, NOTE}).concat(note.toByteString());
  }

  /** The command as it may leave the node. A recovery makes a new key, and needs no old one. */
  public static ByteString withoutPrivateKey(ByteString command) {
    if (command.byteAt(1) != NOTE) {
      return command;
    }
    Note.Builder note = Io.call(() -> Note.parseFrom(command.substring(2))).toBuilder();
    if (!note.hasKey()) {
      return command;
    }
    note.getKeyBuilder().getKeyBuilder().clearPrivateKey();
    return command.substring(0, 2).concat(note.build().toByteString());
  }

  static void decode(
      ByteString command, Consumer<List<RefusalBatch>> refusals, Consumer<Note> notes) {
    checkState(
        command.byteAt(0) >= 1 && command.byteAt(0) <= FORMAT,
        "This release reads audit commands of formats 1 to %s, not %s",
        FORMAT,
        command.byteAt(0));
    InputStream input = command.substring(2).newInput();
    switch (command.byteAt(1)) {
      case REFUSALS -> refusals.accept(batches(input));
      case NOTE -> notes.accept(Io.call(() -> Note.parseFrom(input)));
      default -> throw new IllegalStateException("A command was written by a later release");
    }
  }

  private static List<RefusalBatch> batches(InputStream input) {
    return Stream.generate(() -> Io.call(() -> RefusalBatch.parseDelimitedFrom(input)))
        .takeWhile(Objects::nonNull)
        .toList();
  }
}
