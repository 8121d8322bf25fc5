package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.IteratingCallback;
import org.jspecify.annotations.Nullable;

/**
 * A response that takes a short answer at once, so that a caller who never reads holds no thread.
 */
final class WriteBehind extends Response.Wrapper {
  /** Room for a small answer as JSON. */
  private static final int MAX_BYTES = 2 * Capacity.SMALL_BYTES;

  private record Piece(boolean last, @Nullable ByteBuffer bytes, int length, Callback written) {}

  private final ClientConnection connection;
  private final Claim buffers;
  private final Pump pump = new Pump();

  // Guarded by this.
  private final Deque<Piece> pieces = new ArrayDeque<>(2);
  private long queuedBytes;
  private boolean reported;
  private boolean begun;
  private boolean closes;
  private @Nullable Throwable failure;

  WriteBehind(Request request, Response response, ClientConnection connection, Claim buffers) {
    super(request, response);
    this.connection = connection;
    this.buffers = buffers;
  }

  @Override
  public void write(boolean last, @Nullable ByteBuffer bytes, Callback written) {
    int length = BufferUtil.length(bytes);
    boolean copied;
    Throwable failed;
    synchronized (this) {
      failed = failure;
      copied = queuedBytes + length <= MAX_BYTES;
      if (failed == null) {
        if (!begun) {
          frame(last);
        }
        begun = true;
        queuedBytes += length;
        pieces.add(
            copied
                ? new Piece(last, copy(bytes, length), length, Callback.NOOP)
                : new Piece(last, bytes, length, written));
      }
    }
    if (failed != null) {
      written.failed(failed);
      return;
    }
    pump.iterate();
    report();
    if (copied) {
      written.succeeded();
    }
  }

  /** Has the connection closed after this answer. */
  synchronized void closeAfterwards() {
    closes = true;
  }

  /**
   * If the caller has sent "Connection: close", Jetty would end an answer of unknown length by
   * closing, and one that was cut short would look whole.
   */
  private void frame(boolean whole) {
    if (closes) {
      getHeaders().put(HttpHeader.CONNECTION, HttpHeaderValue.CLOSE);
    }
    if (!whole
        && !getHeaders().contains(HttpHeader.CONTENT_LENGTH)
        && getRequest().getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
      getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
    }
  }

  /** Calls back once all that was written has left, or cannot. */
  void flush(Callback flushed) {
    Throwable failed;
    synchronized (this) {
      failed = failure;
      if (failed == null && !pieces.isEmpty()) {
        pieces.add(new Piece(false, null, -1, flushed));
        return;
      }
    }
    if (failed == null) {
      flushed.succeeded();
    } else {
      flushed.failed(failed);
    }
  }

  /** Answers in the handler's place, unless it has begun to. Its later writes fail. */
  CompletableFuture<Void> answerInstead(Problem problem) {
    synchronized (this) {
      if (begun || failure != null) {
        return CompletableFuture.completedFuture(null);
      }
      failure = new EofException("The call has been answered");
    }
    Callback.Completable written = new Callback.Completable();
    getWrapped().reset();
    Problems.write(getWrapped(), problem, written);
    return written;
  }

  private static ByteBuffer copy(@Nullable ByteBuffer bytes, int length) {
    return bytes == null ? BufferUtil.EMPTY_BUFFER : ByteBuffer.allocate(length).put(bytes).flip();
  }

  /**
   * Charges the unsent bytes to the pool. Most writes have been sent by now, and so never take the
   * pool's lock.
   */
  private synchronized void report() {
    if (reported || queuedBytes > 0) {
      reported = queuedBytes > 0;
      buffers.buffer(queuedBytes);
    }
  }

  private final class Pump extends IteratingCallback {
    @Override
    protected Action process() {
      Piece next;
      synchronized (WriteBehind.this) {
        next = pieces.peek();
      }
      if (next == null) {
        return Action.IDLE;
      }
      if (next.length < 0) {
        succeeded();
      } else {
        getWrapped().write(next.last, next.bytes, this);
      }
      return Action.SCHEDULED;
    }

    @Override
    protected void onSuccess() {
      Piece done;
      synchronized (WriteBehind.this) {
        done = pieces.remove();
        queuedBytes -= Math.max(0, done.length);
        if (reported) {
          report();
        }
      }
      connection.moved(Math.max(0, done.length));
      done.written.succeeded();
    }

    @Override
    protected void onCompleteFailure(Throwable cause) {
      List<Piece> lost;
      synchronized (WriteBehind.this) {
        failure = cause;
        lost = List.copyOf(pieces);
        pieces.clear();
        queuedBytes = 0;
        report();
      }
      lost.forEach(piece -> piece.written.failed(cause));
    }

    /** It only wakes a blocked writer or ends the call, and so needs no thread of its own. */
    @Override
    public InvocationType getInvocationType() {
      return InvocationType.NON_BLOCKING;
    }
  }
}
