package dev.cenotaph.authority.audit;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.NewKey;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;

/**
 * A new signing key, as the audit group's note that both stores the key and audits its creation.
 */
public record FreshKey(Note note) {
  /** The note takes effect only if the cluster has had exactly {@code known} keys. */
  public static FreshKey after(int known, String by) {
    return after(known, Action.of(known == 0 ? "key_created" : "key_rotated", by));
  }

  /** The same, audited as this event. */
  public static FreshKey after(int known, Action event) {
    Signer fresh = Signer.generate();
    Action action = event.with("key_id", KeyRing.idOf(fresh.publicKey()));
    SigningKey.Builder key =
        SigningKey.newBuilder()
            .setNumber(known + 1L)
            .setPublicKey(ByteString.copyFrom(fresh.publicKey()))
            .setPrivateKey(ByteString.copyFrom(fresh.privateKey()));
    return new FreshKey(
        Note.newBuilder()
            .setKey(
                NewKey.newBuilder()
                    .setKey(key)
                    .setAction(action.message())
                    .setReplacesAtMs(action.message().getAtMs()))
            .build());
  }

  /** The audit group's command that stores this key in a recovery. */
  public ByteString command() {
    return AuditCommands.encode(note);
  }
}
