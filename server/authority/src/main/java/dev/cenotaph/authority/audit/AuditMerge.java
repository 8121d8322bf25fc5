package dev.cenotaph.authority.audit;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.audit.v1.Acknowledgement;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.audit.v1.StoredAction;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * Appends to one stopped copy of the audit log what only another has. Entries carry their own ids,
 * so each is stored once however often this is done.
 */
public record AuditMerge(AuditState into, AuditState from) {
  private static final int PAGE = 4096;
  private static final int CERTIFICATES = 64;

  public void refusals() {
    if (into.hasRefusalsOf(from)) {
      return;
    }
    for (long after = 0; after < from.lastPosition(); after += PAGE) {
      List<RefusalBatch.Builder> runs = new ArrayList<>();
      for (AuditEvent event : from.read("", after, PAGE)) {
        if (runs.isEmpty() || !continues(runs.get(runs.size() - 1), event)) {
          runs.add(
              RefusalBatch.newBuilder()
                  .setNode(event.node())
                  .setStore(event.store())
                  .setBootId(event.bootId()));
        }
        runs.get(runs.size() - 1).addRefusals(event.refusal());
      }
      into.apply(AuditCommands.encode(Lists.transform(runs, RefusalBatch.Builder::build)));
    }
  }

  public void actions(Predicate<StoredAction> wanted) {
    for (long after = 0; after < from.notes().lastAction(); after += PAGE) {
      Note.Builder note = Note.newBuilder();
      note.getActionsBuilder()
          .addAllActions(
              from.notes().actions("", after, PAGE).values().stream().filter(wanted).toList());
      into.apply(AuditCommands.encode(note.build()));
    }
  }

  public void certificates() {
    IssuedCertificates kept = from.notes().certificates();
    for (var page = kept.after(0, CERTIFICATES);
        !page.isEmpty();
        page = kept.after(page.lastKey(), CERTIFICATES)) {
      page.values()
          .forEach(
              one ->
                  into.apply(AuditCommands.encode(Note.newBuilder().setCertificate(one).build())));
    }
  }

  /** Their public halves alone, so a new key must follow. */
  public void keys() {
    for (SigningKey key : from.notes().keys()) {
      addKey(into, key);
      signedBy(Notes.idOf(key));
    }
  }

  /** The same from a key file, which may list keys that no disk or backup has. */
  public static void keys(AuditState into, KeyRing file) {
    for (byte[] key : Lists.reverse(file.encoded())) {
      addKey(into, SigningKey.newBuilder().setPublicKey(ByteString.copyFrom(key)).build());
      String keyId = KeyRing.idOf(key);
      Lists.partition(file.issuedBy(keyId), PAGE).forEach(page -> addSigned(into, keyId, page));
    }
  }

  /** The same from the public keys that a store node has kept. */
  public static void keys(AuditState into, List<ByteString> keys) {
    keys.forEach(key -> addKey(into, SigningKey.newBuilder().setPublicKey(key).build()));
  }

  private static void addKey(AuditState into, SigningKey key) {
    List<SigningKey> known = into.notes().keys();
    if (known.stream().noneMatch(own -> own.getPublicKey().equals(key.getPublicKey()))) {
      Note.Builder note = Note.newBuilder();
      Action action = Action.of("key_recovered", "recovery").with("key_id", Notes.idOf(key));
      note.getKeyBuilder()
          .setAction(action.message())
          .setReplacesAtMs(action.message().getAtMs())
          .setKey(key.toBuilder().clearPrivateKey().setNumber(known.size() + 1L));
      into.apply(AuditCommands.encode(note.build()));
    }
  }

  private static void addSigned(AuditState into, String keyId, List<String> digests) {
    Note.Builder note = Note.newBuilder();
    note.getSignedBuilder().setKeyId(keyId).addAllDigests(digests).setEvenIfReplaced(true);
    into.apply(AuditCommands.encode(note.build()));
  }

  private void signedBy(String keyId) {
    SignedRecords records = from.notes().signed();
    List<String> page = records.digests(keyId, "", PAGE);
    for (; !page.isEmpty(); page = records.digests(keyId, page.get(page.size() - 1), PAGE)) {
      addSigned(into, keyId, page);
    }
  }

  /** Only for copies whose fence logs agree, because these go by position. */
  public void acknowledgements() {
    SortedMap<Long, Acknowledgement> page = from.notes().acknowledgements(0, PAGE);
    for (; !page.isEmpty(); page = from.notes().acknowledgements(page.lastKey(), PAGE)) {
      Note.Builder note = Note.newBuilder();
      note.getAcknowledgementsBuilder().addAllMarks(page.values());
      into.apply(AuditCommands.encode(note.build()));
    }
  }

  private static boolean continues(RefusalBatch.Builder run, AuditEvent event) {
    return run.getBootId() == event.bootId()
        && run.getNode().equals(event.node())
        && run.getStore().equals(event.store());
  }
}
