package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The audit group's one command: a format byte, then length-prefixed batches of refusals. */
final class AuditCommands {
  private static final byte FORMAT = 1;

  private AuditCommands() {}

  static ByteString encode(List<RefusalBatch> batches) {
    ByteString.Output command = ByteString.newOutput();
    command.write(FORMAT);
    batches.forEach(batch -> Io.run(() -> batch.writeDelimitedTo(command)));
    return command.toByteString();
  }

  static List<RefusalBatch> decode(ByteString command) {
    checkState(
        command.byteAt(0) == FORMAT,
        "This release reads audit commands of format %s, not %s",
        FORMAT,
        command.byteAt(0));
    InputStream input = command.substring(1).newInput();
    return Stream.generate(() -> Io.call(() -> RefusalBatch.parseDelimitedFrom(input)))
        .takeWhile(Objects::nonNull)
        .toList();
  }
}
