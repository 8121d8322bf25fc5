package dev.cenotaph.authority.proof;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import java.util.List;

/** The cluster's signing keys, which the audit group replicates. Every call blocks. */
record Keys(AuditLog audit) {
  /** The key that signs now. */
  Signer signer() {
    List<SigningKey> keys = all();
    SigningKey key = keys.get(keys.size() - 1);
    return new Signer(key.getPublicKey().toByteArray(), key.getPrivateKey().toByteArray());
  }

  /** Every public key that the cluster has had, newest first. */
  KeyRing ring() {
    return new KeyRing(
        Lists.reverse(all()).stream().map(key -> key.getPublicKey().toByteArray()).toList());
  }

  /** Gives the new key's id. */
  String rotate(String by) {
    int known = all().size();
    ByteString proposed = propose(known, by);
    if (!stored().get(known).getPublicKey().equals(proposed)) {
      throw new ConflictException("Someone else rotated the key at the same moment");
    }
    return KeyRing.idOf(proposed.toByteArray());
  }

  /** Several nodes may propose a first key at once. All then read the one that won. */
  private List<SigningKey> all() {
    List<SigningKey> keys = stored();
    if (!keys.isEmpty()) {
      return keys;
    }
    propose(0, "authority");
    return stored();
  }

  private List<SigningKey> stored() {
    return Calls.await(audit.latest(state -> state.notes().keys()));
  }

  private ByteString propose(int known, String by) {
    FreshKey fresh = FreshKey.after(known, by);
    Calls.await(audit.submit(fresh.note()));
    return fresh.publicKey();
  }
}
