package dev.cenotaph.store.replica;

import dev.cenotaph.core.Io;
import dev.cenotaph.engines.LogMarker;
import dev.cenotaph.store.data.Backup;
import dev.cenotaph.store.data.CopyContext;
import dev.cenotaph.store.data.ReplacedRows;
import dev.cenotaph.store.replication.PrimaryLink;
import dev.cenotaph.store.replication.ReplicationException;
import dev.cenotaph.store.replication.ReplicationException.Kind;
import dev.cenotaph.store.v1.LogPiece;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restored replica from following until its primary has judged the {@link ReplacedRows}. If
 * that has gone on without them, the replica is seeded from their backup, and so ends as if it had
 * never been restored. On the follower's loop.
 */
final class RestoredLink implements PrimaryLink {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredLink.class);

  private final CopyContext context;
  private final PrimaryLink link;
  private @Nullable LogMarker replaced;

  RestoredLink(CopyContext context, PrimaryLink link) {
    this.context = context;
    this.link = link;
    replaced = ReplacedRows.in(context.data()).map(ReplacedRows::end).orElse(null);
  }

  @Override
  public Subscription follow(LogMarker from, Receiver receiver) {
    return replaced == null
        ? link.follow(from, receiver)
        : link.follow(replaced, new Verdict(receiver, List.of(replaced, from)));
  }

  @Override
  public void seed(LogMarker from, SeedListener listener) {
    if (replaced == null) {
      link.seed(from, listener);
      return;
    }
    try {
      Io.checked(() -> bringBack(from, listener));
    } catch (IOException e) {
      listener.onFailure(e);
    }
  }

  private void bringBack(LogMarker from, SeedListener listener) throws IOException {
    Backup aside = context.backups().pinFirst(backup -> backup.marker().equals(replaced));
    String damage = "Their backup has expired";
    if (aside != null) {
      try {
        context.data().copyIn(aside);
      } finally {
        context.backups().unpin(aside);
      }
      damage = context.data().damageInIncoming(context.identity().store().kind());
    }
    if (damage == null) {
      listener.onFetched();
    } else {
      LOG.error("The rows that a restore replaced cannot be brought back. {}", damage);
      settle();
      link.seed(from, listener);
    }
  }

  private void settle() {
    ReplacedRows.forget(context.data());
    replaced = null;
  }

  @Override
  public void offer() throws IOException {
    link.offer();
  }

  /** Takes the first answer, and ends the stream with it. */
  private final class Verdict implements Receiver {
    private final Receiver follower;

    /** A second restore sets aside what the first one restored. */
    private final List<LogMarker> setAside;

    private boolean given;

    Verdict(Receiver follower, List<LogMarker> setAside) {
      this.setAside = setAside;
      this.follower = follower;
    }

    @Override
    public void onPiece(LogPiece piece) {
      if (!given) {
        given = true;
        follower.onEnd(contained());
      }
    }

    @Override
    public void onEnd(ReplicationException why) {
      if (given) {
        return;
      }
      given = true;
      follower.onEnd(
          switch (why.kind()) {
            case NEEDS_SEED -> contained();
            case DIVERGED ->
                new ReplicationException(
                    Kind.NEEDS_SEED, "The primary lacks rows that a restore has set aside");
            default -> why;
          });
    }

    private ReplicationException contained() {
      settle();
      context.backups().release(setAside);
      return new ReplicationException(Kind.AWAY, "The primary has all that a restore set aside");
    }
  }
}
