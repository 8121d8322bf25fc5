package dev.cenotaph.authority.audit;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.List;

/** Commands of the audit group, for tests of other packages. */
public final class Batches {
  private Batches() {}

  public static ByteString note(Note note) {
    return AuditCommands.encode(note);
  }

  public static ByteString refusal(String subject, long sequence) {
    return AuditCommands.encode(
        List.of(
            RefusalBatch.newBuilder()
                .setNode("ledger-0")
                .setBootId(sequence % 3)
                .addRefusals(Refusal.newBuilder().setSubject(subject).setSequence(sequence))
                .build()));
  }
}
