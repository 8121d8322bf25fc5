package dev.cenotaph.store.writable;

import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Io;
import dev.cenotaph.engines.Value;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.store.Upload;
import dev.cenotaph.store.data.ForwardedValues;
import dev.cenotaph.store.data.StagedUpload;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.v1.ValuePiece;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a large value on to the followers while it is being uploaded, so that its frame need only
 * name it. Otherwise every write behind that frame would wait while the value crossed the network
 * and was synced. A follower that misses any of it is sent the value with its frame. Thread-safe.
 */
final class Forwarder {
  /** Reads and stages pieces, for all of a node's copies. */
  static final Executor FILES =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("forward-%d").setDaemon(true).build());

  /** Once one follower has a value, the others get this long, which saves sending it twice. */
  private static final Duration GRACE = Duration.ofMillis(50);

  /** The way to the followers. */
  interface Link {
    /** Completes once the node has staged the piece, or fails within seconds. */
    CompletableFuture<?> forward(String node, ValuePiece piece);
  }

  private record Sent(String node, Value.InFile value) {}

  private final int shard;
  private final Link link;
  private final Map<Sent, String> names =
      CacheBuilder.newBuilder()
          .expireAfterWrite(ForwardedValues.KEPT)
          .<Sent, String>build()
          .asMap();

  Forwarder(int shard, Link link) {
    this.shard = shard;
    this.link = link;
  }

  /** The same upload, whose {@code finish} also waits for the followers. */
  Upload forwarding(StagedUpload upload, List<String> followers) {
    return new Forwarding(upload, followers);
  }

  /** The name under which a follower has staged a value. It is given once, in case it is wrong. */
  @Nullable String takeName(String node, Value.InFile value) {
    return names.remove(new Sent(node, value));
  }

  private final class Forwarding implements Upload {
    private final String name = UUID.randomUUID().toString();
    private final StagedUpload upload;
    private final List<Line> lines;

    // Guarded by this object, as is the lines' state.
    private long size;
    private boolean whole;
    private boolean stopped;

    Forwarding(StagedUpload upload, List<String> followers) {
      this.upload = upload;
      lines = followers.stream().map(Line::new).toList();
    }

    @Override
    public boolean append(ByteString piece) throws IOException {
      boolean fits = upload.append(piece);
      if (fits) {
        grew(piece.size(), false);
      }
      return fits;
    }

    @Override
    public Value finish() throws IOException {
      Value value = upload.finish();
      if (value instanceof Value.InFile sealed) {
        grew(0, true);
        awaitFollowers();
        stop();
        lines.stream()
            .filter(line -> line.staged.getNow(false))
            .forEach(line -> names.put(new Sent(line.node, sealed), name));
      }
      return value;
    }

    private void awaitFollowers() {
      var ended =
          CompletableFuture.allOf(
              lines.stream().map(line -> line.staged).toArray(CompletableFuture<?>[]::new));
      for (Line line : lines) {
        line.staged.thenAccept(
            staged -> {
              if (staged) {
                var unused = ended.completeOnTimeout(null, GRACE.toMillis(), TimeUnit.MILLISECONDS);
              }
            });
      }
      ended.join();
    }

    @Override
    public void close() {
      stop();
      upload.close();
    }

    private synchronized void stop() {
      stopped = true;
    }

    private synchronized void grew(int bytes, boolean last) {
      size += bytes;
      whole = last;
      lines.forEach(Line::sendMore);
    }

    /** Sends one follower a piece at a time, from the staged file. */
    private final class Line {
      private final String node;
      private final CompletableFuture<Boolean> staged = new CompletableFuture<>();
      private long sent;
      private boolean busy;

      Line(String node) {
        this.node = node;
      }

      void sendMore() {
        int length = (int) Math.min(ValueFiles.PIECE_BYTES, size - sent);
        boolean due = size > Limits.VALUE_BYTES && (whole || length == ValueFiles.PIECE_BYTES);
        if (busy || stopped || !due) {
          return;
        }
        busy = true;
        ValuePiece.Builder piece =
            ValuePiece.newBuilder()
                .setShard(shard)
                .setName(name)
                .setSubject(upload.subject())
                .setGeneration(upload.generation())
                .setPosition(sent)
                .setLast(whole && sent + length == size);
        CompletableFuture.supplyAsync(
                () -> Io.call(() -> upload.read(piece.getPosition(), length)), FILES)
            .thenCompose(bytes -> link.forward(node, piece.setBytes(bytes).build()))
            .whenComplete(
                (taken, failure) -> {
                  if (failure != null || piece.getLast()) {
                    staged.complete(failure == null);
                  } else {
                    taken(length);
                  }
                });
      }

      private void taken(int length) {
        synchronized (Forwarding.this) {
          sent += length;
          busy = false;
          sendMore();
        }
      }
    }
  }
}
