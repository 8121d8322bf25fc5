package dev.cenotaph.authority.proof;

import com.google.common.collect.Lists;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    List<byte[]> keys = new ArrayList<>();
    Map<String, Instant> replacedAt = new HashMap<>();
    long replacedMs = 0;
    for (SigningKey key : Lists.reverse(all())) {
      byte[] publicKey = key.getPublicKey().toByteArray();
      keys.add(publicKey);
      // A key with no time was replaced before its successor was.
      replacedMs = key.getReplacedAtMs() == 0 ? replacedMs : key.getReplacedAtMs();
      if (replacedMs != 0) {
        replacedAt.put(KeyRing.idOf(publicKey), Instant.ofEpochMilli(replacedMs));
      }
    }
    return new KeyRing(keys, replacedAt);
  }

  /** Gives the new key's id. Calls that overlap may share one rotation. */
  String rotate(Controls controls, Requester caller) {
    int known = Math.toIntExact(Calls.await(controls.rotateAfter(all().size(), caller)));
    propose(known, caller.name());
    return KeyRing.idOf(stored().get(known).getPublicKey().toByteArray());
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

  private void propose(int known, String by) {
    Calls.await(audit.submit(FreshKey.after(known, by).note()));
  }
}
