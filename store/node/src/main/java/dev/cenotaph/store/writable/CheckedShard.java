package dev.cenotaph.store.writable;

import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.ShardChannel;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.CopyProcess;
import dev.cenotaph.protocol.v1.ShardChange;
import dev.cenotaph.protocol.v1.ShardState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The authority's word on a shard, less any state that the copy knows to be wrong. An authority
 * that was recovered with no record of a raise takes the first copy for the only one, though the
 * others may have confirmed writes without it. Thread-safe.
 */
final class CheckedShard implements ShardChannel {
  private static final String WRITTEN_OFF =
      "Its disk is written off. It is wiped once no shard needs its rows";

  private final ShardChannel authority;
  private final Identity identity;
  private final LongSupplier logEpoch;
  private volatile ShardState newest = ShardState.getDefaultInstance();
  private volatile @Nullable String whyBarred;

  /** {@code logEpoch} gives the number of the newest epoch in the copy's log. */
  CheckedShard(ShardChannel authority, Identity identity, LongSupplier logEpoch) {
    this.authority = authority;
    this.identity = identity;
    this.logEpoch = logEpoch;
  }

  /**
   * Why the copy must answer no client, or null. One that is written off still feeds the others.
   */
  @Nullable String whyBarred() {
    return whyBarred;
  }

  /** Whether the shard waits for a copy to return, or for an operator. */
  boolean hasStopped() {
    return !newest.getStoppedBecause().isEmpty();
  }

  private synchronized boolean accept(ShardState state) {
    // A copy can enter an epoch before this has heard of it, but only once there has been a claim.
    boolean forgotten =
        (state.getEpoch() == 0 && logEpoch.getAsLong() > 0 && state.getInSyncCount() == 1)
            || (state.getCopiesCount() == 1 && identity.store().copies() > 1);
    if (state.getVersion() > newest.getVersion()) {
      newest = state;
      String why = forgotten ? whyForgotten() : isWrittenOff(state) ? WRITTEN_OFF : null;
      if (why != null && !why.equals(whyBarred)) {
        LoggerFactory.getLogger(CheckedShard.class)
            .error("This copy of shard {} does not serve. {}", identity.shard(), why);
      }
      whyBarred = why;
    }
    return !forgotten;
  }

  private String whyForgotten() {
    return "The authority takes it for its shard's only copy, but it is one of three. If the"
        + " authority was recovered, recover it again while the other copies run. If the store was"
        + " never raised, run \"cenotaph store copies %s 3\"".formatted(identity.store().name());
  }

  private boolean isWrittenOff(ShardState state) {
    return state.getCopiesList().stream()
        .anyMatch(place -> place.getNode().equals(identity.node()) && place.getWrittenOff());
  }

  @Override
  public void listen(Consumer<ShardState> listener) {
    authority.listen(
        state -> {
          if (accept(state)) {
            listener.accept(state);
          }
        });
  }

  /** A wrong state gives way to an empty one, which tells the caller that nothing has changed. */
  @Override
  public CompletableFuture<ShardState> change(ShardChange change) {
    return authority
        .change(change)
        .thenApply(state -> accept(state) ? state : ShardState.getDefaultInstance());
  }

  @Override
  public long bootId() {
    return authority.bootId();
  }

  @Override
  public void remember(CopyProcess self) {
    authority.remember(self);
  }

  @Override
  public Duration authoritySilence() {
    return authority.authoritySilence();
  }

  @Override
  public CompletableFuture<Tombstones> knownTombstones() {
    return authority.knownTombstones();
  }
}
