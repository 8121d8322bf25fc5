package dev.cenotaph.store.writable;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.repeats.Stamp;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Write;
import dev.cenotaph.store.log.Append;
import dev.cenotaph.store.log.FrameBuilder;
import dev.cenotaph.store.log.GroupCommit;
import dev.cenotaph.store.replication.NotPrimaryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives one batch's refused writes one audit event each, however often they are sent. The event is
 * committed to the shard's log before it is audited, so whichever primary gets a resend ships that
 * same event, which the audit log keeps once. A sender's write whose event cannot be logged is not
 * refused at all, but turned away as by an overloaded node.
 */
public final class LoggedRefusals {
  private static final TurnedAway STARTING =
      overloaded("The node is starting, and cannot yet record a refusal. Try again");
  private static final TurnedAway NO_ROOM =
      overloaded(
          "The shard holds too many refusals that their senders have not settled. Try again");

  private final GroupCommit log;
  private final Repeats repeats;
  private final BooleanSupplier opened;
  private final Set<Long> neverStored = ConcurrentHashMap.newKeySet();

  /** How many of the batch's writes are about to be refused. */
  private int refusing;

  /**
   * @param opened whether the log has proved itself and the engine has caught up with it. Until
   *     then the log must take no record.
   */
  public LoggedRefusals(GroupCommit log, Repeats repeats, BooleanSupplier opened) {
    this.log = log;
    this.repeats = repeats;
    this.opened = opened;
  }

  boolean anyBefore(@Nullable Sender sender, long id) {
    return sender != null && opened.getAsBoolean() && repeats.wasRefused(sender, id);
  }

  @Nullable Refused before(Write write, @Nullable Reason now) {
    return opened.getAsBoolean() ? repeats.refusedBefore(write, now) : null;
  }

  @Nullable TurnedAway insteadOfRefusing(Write write, Reason now) {
    if (!opened.getAsBoolean()) {
      return write.sender() == null ? null : STARTING;
    }
    TurnedAway instead = repeats.insteadOfRefusing(write, now);
    if (instead != null) {
      return instead;
    }
    if (!repeats.hasRoomToRefuse(write, refusing)) {
      return NO_ROOM;
    }
    refusing++;
    return null;
  }

  private static TurnedAway overloaded(String detail) {
    return TurnedAway.newBuilder().setCause(TurnedAway.Cause.OVERLOADED).setDetail(detail).build();
  }

  /**
   * Completes once the events are committed, or is null if they are not logged. On the gate's loop.
   */
  @Nullable CompletableFuture<Void> commit(List<Write> writes, List<Refused> events) {
    if (!opened.getAsBoolean() || writes.stream().anyMatch(write -> write.sender() == null)) {
      return null;
    }
    List<Stamp> stamps = new ArrayList<>(writes.size());
    for (int i = 0; i < writes.size(); i++) {
      if (repeats.neverStored(writes.get(i))) {
        neverStored.add(writes.get(i).id());
      }
      stamps.add(repeats.refuse(writes.get(i), events.get(i)));
    }
    var records = new Records(stamps, new CompletableFuture<>());
    log.append(records);
    return records.committed();
  }

  /** The answer, with what the commit has made certain. */
  Refused answer(Write write, Refused refused) {
    return neverStored.contains(write.id())
        ? refused.toBuilder().setNeverStored(true).build()
        : refused;
  }

  private record Records(List<Stamp> stamps, CompletableFuture<Void> committed) implements Append {
    @Override
    public int size() {
      return stamps.size();
    }

    @Override
    public long fencePosition() {
      return UNJUDGED;
    }

    @Override
    public void encode(int index, FrameBuilder frame) throws IOException {
      frame.add(new Change.Blank(frame.nextOffset(), stamps.get(index)));
    }

    @Override
    public void synced(CompletableFuture<Void> applied) {
      committed.complete(null);
    }

    @Override
    public void abandoned(boolean logged) {
      committed.completeExceptionally(new NotPrimaryException());
    }
  }
}
