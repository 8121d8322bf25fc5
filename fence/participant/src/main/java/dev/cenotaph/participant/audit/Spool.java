package dev.cenotaph.participant.audit;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.cenotaph.core.Disk;
import dev.cenotaph.core.RecordFile;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audit events that are durable here but not yet in the audit log: refusals, and operators'
 * actions. One thread uses it. A restart ships them all again, and the audit log keeps each once.
 *
 * <p>Damage costs only the batches that it touches. An event that reports the gap is shipped in
 * their place, and the damaged bytes are kept in a file beside the spool.
 */
public final class Spool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

  /** A stretch ends with the batch that brings it to this many. */
  private static final int STRETCH_EVENTS = 4096;

  private static final int MAX_REASON_CHARS = 500;

  /** Refusals that lie before a mark. */
  record Stretch(List<RefusalBatch> batches, long mark) {}

  private final Disk disk;
  private final Identity identity;
  private final LongSupplier epochMillis;
  private final RecordFile file;
  private long next;
  private long afterNext;

  /**
   * A mark is this plus an offset in the file. It grows when the file is emptied, so that no mark
   * is used twice.
   */
  private long base;

  /** Where the durable records end. A failed append may leave bytes beyond. */
  private volatile long end;

  public Spool(Disk disk, Identity identity, LongSupplier epochMillis) {
    this.disk = disk;
    this.identity = identity;
    this.epochMillis = epochMillis;
    file = new RecordFile(disk.open("spool"), "audit spool", 1);
    next = file.start();
    end = file.end();
  }

  /** Any thread may ask. */
  long bytes() {
    return end - file.start();
  }

  /** Saves events that this node answers for. They are its own, unless they name another node. */
  public void add(RefusalBatch events) {
    boolean own = events.getNode().isEmpty() || events.getNode().equals(identity.node());
    keep(
        own ? fromThisNode(events.toBuilder()) : events.toBuilder().setAnsweredAgain(true).build());
  }

  /** Saves events under the name of the node that they give. */
  public void keep(RefusalBatch batch) {
    if (file.end() != end) {
      file.cutTo(end);
    }
    file.appendDurably(batch.toByteArray());
    end = file.end();
  }

  /** The oldest batch not yet shipped. When there is none, the file is emptied. */
  Optional<RefusalBatch> oldest() throws IOException {
    RecordFile.Entry entry = file.next(next, end);
    if (entry == null) {
      base += end - file.start();
      next = file.start();
      end = next;
      file.clear();
      return Optional.empty();
    }
    afterNext = entry.end();
    return Optional.of(
        entry.damaged() ? reportOf(entry.bytes()) : RefusalBatch.parseFrom(entry.bytes()));
  }

  /** Names the end of all that has been saved since the spool was opened, or before. */
  long mark() {
    return base + end;
  }

  boolean hasShipped(long mark) {
    return base + next >= mark;
  }

  /** The next unshipped refusals that this node answers for, in one batch for each boot id. */
  Stretch ownRefusalsAfter(long mark) throws IOException {
    Map<Long, RefusalBatch.Builder> byBoot = new LinkedHashMap<>();
    long at = Math.max(next, mark - base);
    for (int events = 0; at < end && events < STRETCH_EVENTS; ) {
      RecordFile.Entry entry = file.next(at, end);
      at = entry == null ? end : entry.end();
      if (entry != null && !entry.damaged()) {
        RefusalBatch batch = RefusalBatch.parseFrom(entry.bytes());
        events += batch.getRefusalsCount();
        if ((batch.getNode().equals(identity.node()) || batch.getAnsweredAgain())
            && batch.getRefusalsCount() > 0) {
          byBoot
              .computeIfAbsent(
                  batch.getBootId(), id -> batch.toBuilder().clearRefusals().clearActions())
              .addAllRefusals(batch.getRefusalsList());
        }
      }
    }
    return new Stretch(
        byBoot.values().stream().map(RefusalBatch.Builder::build).toList(), base + at);
  }

  /** Passes over the batch that {@link #oldest} gave last. */
  void shipped() {
    next = afterNext;
  }

  /**
   * Saves damaged bytes in a file, and gives an event that reports them. The event's id is a hash
   * of the bytes, so a restart does not report them twice.
   */
  public RefusalBatch reportOf(byte[] damaged) {
    return setAside(damaged, "damaged", Map.of());
  }

  /** The same, for events that the audit log will never take. */
  RefusalBatch reportOf(RefusalBatch rejected, String why) {
    return setAside(
        rejected.toByteArray(),
        "rejected",
        Map.of("rejected_because", Ascii.truncate(why, MAX_REASON_CHARS, "...")));
  }

  private RefusalBatch setAside(byte[] damaged, String how, Map<String, String> details) {
    String id =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putLong(next)
            .putBytes(damaged)
            .hash()
            .toString();
    String copyName = how + "-" + id;
    LOG.error("{} bytes of spooled audit events are {}; see {}", damaged.length, how, copyName);
    NodeAction.Builder report =
        NodeAction.newBuilder()
            .setId(id)
            .setKind(NodeAction.Kind.SPOOL_DAMAGED)
            .setBy(identity.node())
            .setAtMs(epochMillis.getAsLong())
            .putAllDetails(details)
            .putDetails("damaged_bytes", Integer.toString(damaged.length));
    try (Disk.File copy = disk.open(copyName)) {
      copy.truncate(0);
      copy.append(damaged);
      copy.sync();
      report.putDetails("kept_in", copyName);
    } catch (UncheckedIOException e) {
      // A full disk must not hold up the events behind the gap.
      LOG.warn("Cannot keep the damaged bytes: {}", e.toString());
    }
    return fromThisNode(RefusalBatch.newBuilder().addActions(report));
  }

  @Override
  public void close() {
    file.close();
  }

  private RefusalBatch fromThisNode(RefusalBatch.Builder events) {
    return events.setNode(identity.node()).setStore(identity.store().name()).build();
  }
}
