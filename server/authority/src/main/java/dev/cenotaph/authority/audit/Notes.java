package dev.cenotaph.authority.audit;

import dev.cenotaph.authority.audit.v1.Acknowledgement;
import dev.cenotaph.authority.audit.v1.Acknowledgement.Source;
import dev.cenotaph.authority.audit.v1.Checkpoint;
import dev.cenotaph.authority.audit.v1.NewCheckpoint;
import dev.cenotaph.authority.audit.v1.NewKey;
import dev.cenotaph.authority.audit.v1.Note;
import dev.cenotaph.authority.audit.v1.SigningKey;
import dev.cenotaph.authority.audit.v1.StoredAction;
import dev.cenotaph.authority.audit.v1.Zone;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.proof.KeyRing;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * The audit group's state other than refusals. One thread applies; any may read.
 *
 * <pre>
 * 'A' position              an action
 * 'S' subject, 0, position  the action again
 * 'I' id                    present once the action is stored
 * 'K' number                a signing key
 * 'C' number                a checkpoint
 * 'Z' log, zone             what a stretch of a log holds
 * 'M' fence position        when it was acknowledged
 * </pre>
 *
 * <p>{@link SignedRecords} has 'D', and {@link IssuedCertificates} has 'J', 'Q' and 'R'.
 */
public final class Notes {
  private static final int ANSWERS_SEARCHED = 100;

  static final char KEYS = 'K';

  private final Table table;
  private final SignedRecords signed;
  private final IssuedCertificates certificates;
  private final NumberedMessages<StoredAction> actions;
  private final NumberedMessages<SigningKey> keys;
  private final NumberedMessages<Checkpoint> checkpoints;
  private final NumberedMessages<Acknowledgement> marks;

  Notes(Table table) {
    this.table = table;
    signed = new SignedRecords(table);
    certificates = new IssuedCertificates(table);
    actions = new NumberedMessages<>(table, "A", StoredAction.parser());
    keys = new NumberedMessages<>(table, String.valueOf(KEYS), SigningKey.parser());
    checkpoints = new NumberedMessages<>(table, "C", Checkpoint.parser());
    marks = new NumberedMessages<>(table, "M", Acknowledgement.parser());
  }

  /** Actions by position: one subject's, or all if it is empty. */
  public SortedMap<Long, StoredAction> actions(String subject, long afterPosition, int limit) {
    return (subject.isEmpty() ? actions : actionsOn(subject)).after(afterPosition, limit);
  }

  public long lastAction() {
    return actions.count();
  }

  /** Oldest first. Only the last still has its private half. */
  public List<SigningKey> keys() {
    return List.copyOf(keys.after(0, Integer.MAX_VALUE).values());
  }

  long keyCount() {
    return keys.count();
  }

  public IssuedCertificates certificates() {
    return certificates;
  }

  public SignedRecords signed() {
    return signed;
  }

  /** Whether this is the id of the key that signs now. */
  public boolean signs(String keyId) {
    return keys.last().filter(key -> idOf(key).equals(keyId)).isPresent();
  }

  public static String idOf(SigningKey key) {
    return KeyRing.idOf(key.getPublicKey().toByteArray());
  }

  /** The default instance, whose number is 0, until there is one. */
  public Checkpoint lastCheckpoint() {
    return checkpoints.last().orElse(Checkpoint.getDefaultInstance());
  }

  public List<Checkpoint> checkpoints(long afterNumber, int limit) {
    return List.copyOf(checkpoints.after(afterNumber, limit).values());
  }

  public List<Zone> zones(int log, long firstNumber, int limit) {
    return List.copyOf(zonesOf(log).after(firstNumber - 1, limit).values());
  }

  /** A time by which a majority had applied this entry of the fence log. */
  public Optional<Long> acknowledgedAtMs(long position) {
    return covering(position).map(Acknowledgement::getAtMs);
  }

  public boolean has(Action action) {
    return table.get(idKey(action.message())) != null;
  }

  /**
   * Whether a caller is known to have been answered for this entry or one soon after it. A
   * checkpoint gives a time too, but shows no such thing.
   */
  public boolean wasAnswered(long position) {
    return marks.after(position - 1, ANSWERS_SEARCHED).values().stream()
        .anyMatch(mark -> mark.getSource() == Source.SOURCE_ANSWER);
  }

  SortedMap<Long, Acknowledgement> acknowledgements(long afterPosition, int limit) {
    return marks.after(afterPosition, limit);
  }

  void apply(Note note) {
    switch (note.getKindCase()) {
      case ACTION -> add(note.getAction());
      case ACTIONS -> note.getActions().getActionsList().forEach(this::add);
      case KEY -> add(note.getKey());
      case CHECKPOINT -> add(note.getCheckpoint());
      case ACKNOWLEDGEMENTS -> note.getAcknowledgements().getMarksList().forEach(this::add);
      case CERTIFICATE -> certificates.add(note.getCertificate());
      case SIGNED -> {
        if (note.getSigned().getEvenIfReplaced() || signs(note.getSigned().getKeyId())) {
          signed.add(note.getSigned());
        }
      }
      case KIND_NOT_SET -> throw new IllegalStateException("A note was written by a later release");
    }
  }

  private void add(StoredAction action) {
    byte[] id = idKey(action);
    if (table.get(id) == null) {
      table.put(id, new byte[] {1});
      long position = actions.append(action);
      if (!action.getSubject().isEmpty()) {
        actionsOn(action.getSubject()).put(position, action);
      }
    }
  }

  private void add(NewKey change) {
    if (change.getKey().getNumber() == keys.count() + 1) {
      add(change.getAction());
      Optional<SigningKey> replaced = keys.last();
      keys.append(change.getKey());
      replaced.ifPresent(
          old ->
              keys.put(
                  old.getNumber(),
                  old.toBuilder()
                      .clearPrivateKey()
                      .setReplacedAtMs(
                          // One that a recovery took from another trail may have been replaced
                          // there.
                          old.getReplacedAtMs() == 0
                              ? change.getReplacesAtMs()
                              : old.getReplacedAtMs())
                      .build()));
    }
  }

  /** For a copy that will sign nothing until it has a new key. */
  void forgetPrivateKey() {
    keys.last()
        .ifPresent(key -> keys.put(key.getNumber(), key.toBuilder().clearPrivateKey().build()));
  }

  private void add(NewCheckpoint change) {
    if (change.getCheckpoint().getNumber() == checkpoints.count() + 1) {
      for (Zone part : change.getZonesList()) {
        NumberedMessages<Zone> zones = zonesOf(part.getLog());
        zones.put(
            part.getNumber(), zones.get(part.getNumber()).map(z -> merge(z, part)).orElse(part));
      }
      add(
          Acknowledgement.newBuilder()
              .setPosition(change.getFencePosition())
              .setAtMs(change.getCheckpoint().getAtMs())
              .setSource(change.getSource())
              .build());
      checkpoints.append(change.getCheckpoint());
    }
  }

  private void add(Acknowledgement mark) {
    if (covering(mark.getPosition()).map(old -> replaces(mark, old)).orElse(true)) {
      marks.put(mark.getPosition(), mark);
    }
  }

  private Optional<Acknowledgement> covering(long position) {
    return marks.after(position - 1, 1).values().stream().findFirst();
  }

  /** A repeated request is acknowledged again, which must not move the first time either way. */
  private static boolean replaces(Acknowledgement mark, Acknowledgement old) {
    boolean repeat =
        mark.getSource() == Source.SOURCE_ANSWER
            && old.getSource() != Source.SOURCE_LATER
            && old.getPosition() == mark.getPosition();
    return mark.getAtMs() < old.getAtMs() && mark.getSource() != Source.SOURCE_LATER && !repeat;
  }

  private static byte[] idKey(StoredAction action) {
    return ("I" + action.getId()).getBytes(StandardCharsets.UTF_8);
  }

  private static Zone merge(Zone old, Zone part) {
    return old.toBuilder()
        .setEarliestMs(Math.min(old.getEarliestMs(), part.getEarliestMs()))
        .setLatestMs(Math.max(old.getLatestMs(), part.getLatestMs()))
        .clearTypes()
        .addAllTypes(union(old.getTypesList(), part.getTypesList()))
        .clearStores()
        .addAllStores(union(old.getStoresList(), part.getStoresList()))
        .build();
  }

  private static List<String> union(List<String> some, List<String> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  private NumberedMessages<StoredAction> actionsOn(String subject) {
    return new NumberedMessages<>(table, "S" + subject + "\0", StoredAction.parser());
  }

  private NumberedMessages<Zone> zonesOf(int log) {
    return new NumberedMessages<>(table, "Z" + (char) log, Zone.parser());
  }
}
