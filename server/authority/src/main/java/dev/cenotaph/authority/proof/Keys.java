package dev.cenotaph.authority.proof;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimap;
import com.google.common.collect.Streams;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Action;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.audit.FreshKey;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.audit.SignedRecords;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.service.Requester;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.Signer;
import dev.cenotaph.protocol.Json;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster's signing keys, which the audit group replicates. Every call blocks. */
record Keys(AuditLog audit, Controls controls) {
  private static final String AUTHOR = "authority";

  /** The key that signs now. */
  Signer signer() {
    List<SigningKey> keys = all();
    SigningKey key = keys.get(keys.size() - 1);
    return new Signer(key.getPublicKey().toByteArray(), key.getPrivateKey().toByteArray());
  }

  /**
   * Signs a certificate or an export's header, and puts it on record. One that a rotation overtakes
   * is signed again.
   */
  JsonNode issue(DocumentType type, Object body) {
    return issue(type, body, document -> {});
  }

  /** The witnesses cover the record, and whatever {@code keep} adds to it, before this returns. */
  JsonNode issue(DocumentType type, Object body, Consumer<JsonNode> keep) {
    while (true) {
      JsonNode document = signer().sign(type, body);
      putOnRecord(document, false);
      if (Calls.await(audit.latest(state -> state.notes().signs(keyOf(document))))) {
        keep.accept(document);
        Calls.await(controls.markNow());
        return document;
      }
    }
  }

  /** Puts a checkpoint on record, so that it can be handed out by itself. */
  String handOut(Checkpoint checkpoint) {
    putOnRecord(Json.parse(checkpoint.getSigned().toByteArray(), JsonNode.class), true);
    Calls.await(controls.markNow());
    return checkpoint.getSigned().toStringUtf8();
  }

  private void putOnRecord(JsonNode document, boolean evenIfReplaced) {
    Note.Builder note = Note.newBuilder();
    note.getSignedBuilder()
        .setKeyId(keyOf(document))
        .addDigests(KeyRing.digest(document))
        .setEvenIfReplaced(evenIfReplaced);
    Calls.await(audit.submit(note.build()));
  }

  private static String keyOf(JsonNode document) {
    return document.get("key_id").asText();
  }

  /**
   * Every public key that the cluster has had, newest first.
   *
   * @param only the one digest to list if it is on record, or null for as many as fit
   */
  KeyRing ring(@Nullable String only) {
    List<SigningKey> keys = Lists.reverse(all());
    return audit.local().look(state -> ring(keys, state.notes().signed(), only));
  }

  private static KeyRing ring(List<SigningKey> keys, SignedRecords records, @Nullable String only) {
    Map<String, Instant> replacedAt = new HashMap<>();
    Multimap<String, String> issued = ArrayListMultimap.create();
    long replacedMs = 0;
    for (SigningKey key : keys.subList(1, keys.size())) {
      String id = Notes.idOf(key);
      // A key with no time was replaced before its successor was.
      replacedMs = key.getReplacedAtMs() == 0 ? replacedMs : key.getReplacedAtMs();
      if (replacedMs != 0) {
        replacedAt.put(id, Instant.ofEpochMilli(replacedMs));
      }
      if (only == null) {
        issued.putAll(id, records.digests(id, "", SignedRecords.MOST_LISTED - issued.size()));
      } else if (records.has(id, only)) {
        issued.put(id, only);
      }
    }
    return new KeyRing(
        Lists.transform(keys, key -> key.getPublicKey().toByteArray()), replacedAt, issued);
  }

  /** Gives the new key's id. Calls that overlap may share one rotation. */
  String rotate(Requester caller) {
    int known = Math.toIntExact(Calls.await(controls.rotateAfter(all().size(), caller)));
    propose(known, caller.name());
    announce(known, caller.name());
    return Notes.idOf(stored().get(known));
  }

  /** The store nodes get a new key with the mark of the next command. */
  private void announce(int known, String by) {
    Calls.await(controls.rotateAfter(known, Requester.named(by)));
  }

  /**
   * Makes a key first if there is none, or if a removed member has the newest. Several nodes may do
   * so at once, and all then read the one that won.
   */
  List<SigningKey> all() {
    List<SigningKey> keys = stored();
    if (keys.isEmpty()) {
      propose(0, AUTHOR);
      return all();
    }
    Action rotation = controls.peek(Keys::rotationForLastRemoval).flatMap(any -> any).orElse(null);
    if (rotation == null || Calls.await(audit.latest(state -> state.notes().has(rotation)))) {
      return rotation == null ? keys : stored();
    }
    Calls.await(audit.submit(FreshKey.after(keys.size(), rotation).note()));
    announce(keys.size(), AUTHOR);
    return all();
  }

  /** A member counts as removed once it is out of the group that would send it the new key. */
  private static Optional<Action> rotationForLastRemoval(View view) {
    return Streams.findLast(view.controls().saved().getMembers().getRemovedList().stream())
        .map(
            node ->
                Action.of("key_rotated", AUTHOR)
                    .with("removed_member", node.getName())
                    .once("after " + node.getName()));
  }

  private List<SigningKey> stored() {
    return Calls.await(audit.latest(state -> state.notes().keys()));
  }

  private void propose(int known, String by) {
    Calls.await(audit.submit(FreshKey.after(known, by).note()));
  }
}
