package dev.cenotaph.authority.audit;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.storage.Table;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.PositionSet;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The audit log on a {@link Table}. An event is stored once, however its batches are repeated,
 * split or reordered. One thread applies; any may read.
 *
 * <pre>
 * 'h'                       format, and the last position
 * 'd' boot id, node         the sequence numbers stored, as ranges
 * 'e' last position         a run of consecutive events from one start of one node
 * 'n' store, 0, name        nothing: a refusal that its writer handed in under this name is stored
 * 's' subject, 0, position  the event again, less its subject
 * </pre>
 *
 * <p>A subject's rows hold whole events, so that listing them is one seek in a log of any size.
 * {@link Notes} has the keys that begin with a capital letter.
 */
public final class AuditState implements AuditReader {
  private static final int FORMAT = 2;
  private static final int RUN_EVENTS = 256;
  private static final byte[] HEAD = {'h'};
  private static final byte[] SEEN = {'d'};
  private static final byte[] RUNS = {'e'};

  private final Table table;
  private final Notes notes;

  /** Readers stop here, so that they see nothing of a command until all of it is applied. */
  private volatile long lastPosition;

  public AuditState(Table table) {
    this.table = table;
    notes = new Notes(table);
    byte[] stored = table.get(HEAD);
    if (stored != null) {
      ByteBuffer head = ByteBuffer.wrap(stored);
      int format = head.getInt();
      checkState(
          format >= 1 && format <= FORMAT,
          "This release reads audit logs of formats 1 to %s, not %s",
          FORMAT,
          format);
      lastPosition = head.getLong();
    }
  }

  public long lastPosition() {
    return lastPosition;
  }

  public Notes notes() {
    return notes;
  }

  @Override
  public <T> T look(Function<AuditState, T> reader) {
    return reader.apply(this);
  }

  /** Applies a command that {@link AuditLog} submitted. */
  public void apply(ByteString command) {
    AuditCommands.decode(command, this::store, notes::apply);
    table.put(
        HEAD,
        ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
            .putInt(FORMAT)
            .putLong(lastPosition)
            .array());
  }

  private void store(List<RefusalBatch> batches) {
    long last = lastPosition;
    for (RefusalBatch batch : batches) {
      RefusalBatch source = batch.toBuilder().clearRefusals().build();
      List<Refusal> fresh = claimUnseen(batch);
      fresh.removeIf(refusal -> !claimName(batch.getStore(), refusal.getRefusedAs()));
      for (List<Refusal> run : Lists.partition(fresh, RUN_EVENTS)) {
        append(source, run, last);
        last += run.size();
      }
    }
    lastPosition = last;
  }

  /** Up to {@code limit} events that follow a position: one subject's, or all if it is empty. */
  public List<AuditEvent> read(String subject, long afterPosition, int limit) {
    long last = lastPosition;
    List<AuditEvent> events = new ArrayList<>();
    if (afterPosition >= last) {
      return events;
    }
    byte[] prefix = subject.isEmpty() ? RUNS : subjectPrefix(subject);
    table.scan(
        key(prefix, afterPosition + 1),
        (key, value) -> {
          if (Arrays.mismatch(key, prefix) != prefix.length) {
            return false;
          }
          RefusalBatch run = Io.call(() -> RefusalBatch.parseFrom(value));
          long position = ByteBuffer.wrap(key).getLong(prefix.length) - run.getRefusalsCount();
          for (Refusal refusal : run.getRefusalsList()) {
            if (++position > afterPosition && position <= last && events.size() < limit) {
              Refusal whole =
                  subject.isEmpty() ? refusal : refusal.toBuilder().setSubject(subject).build();
              events.add(AuditEvent.of(position, run, whole));
            }
          }
          return position < last && events.size() < limit;
        });
    return events;
  }

  /** Whether every refusal in another log is in this one too. It reads none of them. */
  boolean hasRefusalsOf(AuditState other) {
    AtomicBoolean all = new AtomicBoolean(true);
    other.table.scan(
        SEEN,
        (key, theirs) ->
            key[0] == SEEN[0]
                && all.compareAndSet(
                    true, sequences(table.get(key)).containsAll(sequences(theirs))));
    return all.get();
  }

  private static Positions sequences(byte @Nullable [] stored) {
    return stored == null
        ? Positions.NONE
        : Positions.from(Io.call(() -> PositionSet.parseFrom(stored)));
  }

  /** The batch's events that are not stored yet, which from now on count as stored. */
  private List<Refusal> claimUnseen(RefusalBatch batch) {
    byte[] key = Bytes.concat(key(SEEN, batch.getBootId()), batch.getNodeBytes().toByteArray());
    Positions seen = sequences(table.get(key));
    Set<Long> sequences = new HashSet<>();
    List<Refusal> unseen = new ArrayList<>();
    for (Refusal refusal : batch.getRefusalsList()) {
      if (!seen.contains(refusal.getSequence()) && sequences.add(refusal.getSequence())) {
        unseen.add(refusal);
      }
    }
    if (!unseen.isEmpty()) {
      table.put(key, seen.plus(Positions.of(Longs.toArray(sequences))).toMessage().toByteArray());
    }
    return unseen;
  }

  /** False if the store's writers have handed in a refusal under this name before. */
  private boolean claimName(String store, String name) {
    if (name.isEmpty()) {
      return true;
    }
    byte[] key = ("n" + store + "\0" + name).getBytes(StandardCharsets.UTF_8);
    if (table.get(key) != null) {
      return false;
    }
    table.put(key, new byte[0]);
    return true;
  }

  private void append(RefusalBatch source, List<Refusal> run, long afterPosition) {
    long position = afterPosition;
    for (Refusal refusal : run) {
      table.put(
          key(subjectPrefix(refusal.getSubject()), ++position),
          source.toBuilder().addRefusals(refusal.toBuilder().clearSubject()).build().toByteArray());
    }
    table.put(key(RUNS, position), source.toBuilder().addAllRefusals(run).build().toByteArray());
  }

  private static byte[] subjectPrefix(String subject) {
    return ("s" + subject + "\0").getBytes(StandardCharsets.US_ASCII);
  }

  private static byte[] key(byte[] prefix, long number) {
    return Bytes.concat(prefix, Longs.toByteArray(number));
  }
}
