package dev.cenotaph.authority.proof;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.audit.SignedRecords;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import java.time.Instant;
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

  /**
   * Signs a certificate or an export's header, which is dated no later than now, and puts it on
   * record. One that a rotation overtakes is signed again.
   */
  JsonNode issue(DocumentType type, Object body) {
    while (true) {
      JsonNode document = signer().sign(type, body);
      String keyId = document.get("key_id").asText();
      Note.Builder note = Note.newBuilder();
      note.getSignedBuilder()
          .setKeyId(keyId)
          .addDigests(KeyRing.digest(document))
          .setLatestMs(System.currentTimeMillis());
      Calls.await(audit.submit(note.build()));
      if (Calls.await(audit.latest(state -> state.notes().signs(keyId)))) {
        return document;
      }
    }
  }

  /** Every public key that the cluster has had, newest first. */
  KeyRing ring() {
    List<SigningKey> keys = Lists.reverse(all());
    return audit.local().look(state -> ring(keys, state.notes().signed()));
  }

  private static KeyRing ring(List<SigningKey> keys, SignedRecords records) {
    Map<String, Instant> replacedAt = new HashMap<>();
    Map<String, List<String>> signedOnly = new HashMap<>();
    long replacedMs = 0;
    long room = SignedRecords.MOST_LISTED;
    for (SigningKey key : keys) {
      // A key with no time was replaced before its successor was.
      replacedMs = key.getReplacedAtMs() == 0 ? replacedMs : key.getReplacedAtMs();
      if (replacedMs != 0) {
        String id = Notes.idOf(key);
        SignedRecords.Tally signed = records.tally(id);
        // The clock that dated a document may be ahead of the one that dated the replacement.
        replacedAt.put(id, Instant.ofEpochMilli(Math.max(replacedMs, signed.latestMs())));
        if (key.getRecorded() && signed.count() <= room) {
          signedOnly.put(id, records.digests(id));
          room -= signed.count();
        }
      }
    }
    return new KeyRing(
        Lists.transform(keys, key -> key.getPublicKey().toByteArray()), replacedAt, signedOnly);
  }

  /** Gives the new key's id. Calls that overlap may share one rotation. */
  String rotate(Controls controls, Requester caller) {
    int known = Math.toIntExact(Calls.await(controls.rotateAfter(all().size(), caller)));
    propose(known, caller.name());
    return Notes.idOf(stored().get(known));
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
    Calls.await(audit.submit(FreshKey.after(known, by).rotation()));
  }
}
