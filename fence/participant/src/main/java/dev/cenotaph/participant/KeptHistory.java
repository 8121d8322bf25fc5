package dev.cenotaph.participant;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.saga.Receipts;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends a {@link RememberedEngine}'s newest history to the authority. Gate loop only. */
final class KeptHistory implements RememberedEngine.Keeper {
  private final Loop loop;
  private @Nullable Receipts receipts;
  private ByteString newest = ByteString.EMPTY;

  /** Null unless the newest has yet to be sent. */
  private @Nullable CompletableFuture<Void> unsent;

  private boolean sending;

  KeptHistory(Loop loop) {
    this.loop = loop;
  }

  @Override
  public CompletableFuture<Void> keep(ByteString history) {
    return CompletableFuture.completedFuture(history).thenComposeAsync(this::replace, loop);
  }

  void begin(Receipts channel) {
    receipts = channel;
    send();
  }

  /** For an authority that has been recovered, or that could not keep it before. */
  void repeat() {
    if (!newest.isEmpty()) {
      var unused = replace(newest);
    }
  }

  private CompletableFuture<Void> replace(ByteString history) {
    newest = history;
    CompletableFuture<Void> committed = unsent == null ? new CompletableFuture<>() : unsent;
    unsent = committed;
    send();
    return committed;
  }

  private void send() {
    CompletableFuture<Void> committed = unsent;
    if (receipts != null && committed != null && !sending) {
      unsent = null;
      sending = true;
      receipts.keep(
          newest,
          () -> {
            sending = false;
            committed.complete(null);
            send();
          });
    }
  }
}
