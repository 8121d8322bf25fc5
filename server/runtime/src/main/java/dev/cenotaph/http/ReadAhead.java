package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Invocable;
import org.jspecify.annotations.Nullable;

/**
 * A request whose body is read ahead without holding a thread if it is short. If it is long, its
 * progress is watched for stalls.
 */
final class ReadAhead extends Request.Wrapper {
  private final ClientConnection connection;
  private final Claim buffers;
  private final ByteArrayOutputStream gathered = new ByteArrayOutputStream(0);
  private volatile Content.@Nullable Chunk first;
  private volatile Content.@Nullable Chunk failure;

  ReadAhead(Request request, ClientConnection connection, Claim buffers) {
    super(request);
    this.connection = connection;
    this.buffers = buffers;
  }

  /**
   * Calls back with SMALL if reading the body can no longer block, and with LARGE if it is long.
   */
  void gather(Consumer<Size> then) {
    boolean whole = false;
    while (!whole && Math.max(getLength(), gathered.size()) <= Capacity.SMALL_BYTES) {
      Content.Chunk chunk = read();
      if (chunk == null) {
        buffers.hold(gathered.size());
        demand(() -> gather(then));
        return;
      }
      if (Content.Chunk.isFailure(chunk)) {
        failure = Content.Chunk.from(chunk.getFailure(), true);
        then.accept(Size.SMALL);
        return;
      }
      gathered.writeBytes(BufferUtil.toArray(chunk.getByteBuffer()));
      whole = chunk.isLast();
      chunk.release();
    }
    if (gathered.size() > 0) {
      first = Content.Chunk.from(ByteBuffer.wrap(gathered.toByteArray()), whole);
    }
    then.accept(whole ? Size.SMALL : Size.LARGE);
  }

  @Override
  public Content.@Nullable Chunk read() {
    Content.Chunk chunk = failure == null ? first : failure;
    if (chunk != null) {
      first = null;
      return chunk;
    }
    chunk = super.read();
    if (chunk != null && chunk.hasRemaining()) {
      connection.moved(chunk.remaining());
    }
    return chunk;
  }

  @Override
  public void demand(Runnable arrived) {
    if (first != null || failure != null) {
      arrived.run();
      return;
    }
    buffers.waitForCaller(true);
    super.demand(
        Invocable.from(
            Invocable.getInvocationType(arrived),
            () -> {
              buffers.waitForCaller(false);
              arrived.run();
            }));
  }
}
