package dev.cenotaph.participant;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An engine for which the authority keeps a history: a small record of what the store's agents have
 * served. No restore of the store takes it back, and an agent that was away learns it too. It is
 * empty until one has been kept, and below feature level 5.
 *
 * <p>Both calls follow {@link #shutOutEarlierWriters}, and are repeated if they fail.
 */
public interface RememberedEngine extends RemoteEngine {
  interface Keeper {
    /**
     * Replaces the history, and completes at the commit, which may be never. One that is kept
     * during {@link #inherit} precedes the incarnation's confirmations. Any thread may call.
     */
    CompletableFuture<Void> keep(ByteString history);
  }

  /** Throws if this copy of the data must not be served. The agent in charge then stays so. */
  void requireHeir(ByteString history) throws IOException;

  /** Precedes every sweep and lease, and the call of {@link #mayHaveLostRows}. */
  void inherit(ByteString history, Keeper keeper) throws IOException;

  @Override
  default Optional<RememberedEngine> asRemembered() {
    return Optional.of(this);
  }
}
