package dev.cenotaph.agent;

import dev.cenotaph.participant.Custody;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.Verifier;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store that runs outside Cenotaph, for the length of one incarnation. Every call may block.
 *
 * <p>It can be restarted or restored at any moment, unannounced. So it never reconnects, and each
 * of its transactions passes a {@link RewindGuard}. The {@link Agent} then opens it again, and the
 * new incarnation is quarantined if the data is old.
 *
 * <p>If another process keeps the rows, the engine is a {@link
 * dev.cenotaph.participant.RemoteEngine}. To allow a second agent, implement {@link SharedStore}.
 */
public interface ExternalStore extends Closeable {
  /** Connects. After an {@link IOException} it is called again, every second. */
  interface Opener {
    ExternalStore open() throws IOException;
  }

  /**
   * A {@link dev.cenotaph.participant.MirroredEngine} if clients write to the store directly. Its
   * {@link Engine#progress} must not fail, so read that while opening.
   */
  Engine engine();

  Verifier verifier();

  /** Null if the store offers no patrol and no purge. */
  @Nullable Custody custody();

  /**
   * Throws if the store has been lost, restarted or rolled back since it was opened, which ends the
   * incarnation. Called at least ten times a second.
   */
  void check() throws IOException;

  /**
   * One page of a subject's rows, for an export, each with its size. The agent drops rows that are
   * fenced. Several threads may call.
   *
   * @param cursor empty for the first page. A malformed one is an {@link IllegalArgumentException}.
   */
  RowPage list(String subject, String cursor, int limit) throws IOException;

  /**
   * A short name for this copy of the data: the same for both agents, and never the same after a
   * restart, restore or failover. With one, an export goes on through a takeover, and erasures do
   * not wait out the earlier agent's lease. It is asked for after earlier writers are shut out, and
   * must not block or change from then on.
   */
  default Optional<String> lineage() {
    return Optional.empty();
  }

  /** The row that {@link #list} gave this key, with its whole value. */
  Optional<Row> get(String subject, String key) throws IOException;

  /**
   * Some of the refusals that the store has recorded itself, or none. Each batch needs only its
   * boot id and events. Boot id and sequence must identify an event for good, across restores too.
   */
  List<RefusalBatch> refusals() throws IOException;

  /**
   * Drops refusals that are now durable elsewhere. Only then tell their writers that they are on
   * record, because a restore of the store would have lost them.
   */
  void forget(RefusalBatch shipped) throws IOException;

  /** Declares that two agents can serve it. Implementing {@link SharedStore} does so. */
  default Optional<SharedStore> asShared() {
    return Optional.empty();
  }

  /** Declares that its apps can ask for barriers. Implementing {@link BarrierRequests} does so. */
  default Optional<BarrierRequests> asBarrierRequests() {
    return this instanceof BarrierRequests requests ? Optional.of(requests) : Optional.empty();
  }
}
