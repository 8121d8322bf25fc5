package dev.cenotaph.protocol.rpc;

import dev.cenotaph.protocol.Limits;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection that carries frames. Any thread may send, and all that is sent before the
 * network thread's next turn leaves in one system call. The abstract methods run on that thread.
 */
abstract class FrameLink extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int LONGEST_FRAME = Limits.MESSAGE_BYTES + Frame.MAX_OVERHEAD_BYTES;
  private static final int ROOM_BYTES = 256 << 10;

  final EventLoop loop;
  private final AtomicLong unsentBytes = new AtomicLong();
  private final Splitter splitter = new Splitter();
  private final Runnable drain = this::drain;
  private volatile @Nullable Channel open;

  // Guarded by this.
  private List<byte[]> outbox = new ArrayList<>();
  private boolean closed;

  FrameLink(EventLoop loop) {
    this.loop = loop;
  }

  /** Throwing closes the connection. */
  abstract void received(Frame frame) throws IOException;

  /** {@link #hasRoom} has just become true. */
  abstract void gainedRoom();

  /** Called once. */
  abstract void closed(@Nullable Throwable cause);

  /** The socket has taken this many more bytes. */
  void wrote(int bytes) {}

  void attach(Channel channel) {
    channel.pipeline().addLast(splitter, this);
  }

  /** What has arrived of the next frame. On the network thread. */
  int unfinishedBytes() {
    return splitter.heldBytes();
  }

  long unsentBytes() {
    return unsentBytes.get();
  }

  /** The longest frame to accept next. At 0, whatever arrives is dropped. */
  int longestFrame() {
    return LONGEST_FRAME;
  }

  /** Starts sending, with what has waited for the connection. */
  void open(Channel channel) {
    open = channel;
    drain();
    gainedRoom();
  }

  /** Senders that wait for this bound what is queued. */
  boolean hasRoom() {
    return open != null && unsentBytes.get() < ROOM_BYTES;
  }

  void send(byte[] frame) {
    synchronized (this) {
      if (closed) {
        return;
      }
      unsentBytes.addAndGet(frame.length);
      outbox.add(frame);
      if (outbox.size() > 1) {
        return;
      }
    }
    later(drain);
  }

  /** Runs a task on the network thread, unless its owner has stopped it. */
  void later(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopped) {
      // Stopping the thread has closed the connection.
    }
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** On the network thread. */
  void close(@Nullable Channel channel, @Nullable Throwable cause) {
    synchronized (this) {
      if (closed) {
        return;
      }
      closed = true;
      outbox.clear();
    }
    open = null;
    if (channel != null) {
      channel.close();
    }
    closed(cause);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) throws IOException {
    if (!isClosed()) {
      received(new Frame(bytes));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close(context.channel(), null);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(context.channel(), cause);
  }

  private void drain() {
    Channel channel = open;
    List<byte[]> frames;
    synchronized (this) {
      if (channel == null || outbox.isEmpty()) {
        return;
      }
      frames = outbox;
      outbox = new ArrayList<>();
    }
    ByteBuf buffer = channel.alloc().ioBuffer(Math.min(frames.get(0).length, ROOM_BYTES));
    for (byte[] frame : frames) {
      // A long frame goes in parts, so that a slow reader is seen to make progress.
      for (int at = 0; at < frame.length; at += ROOM_BYTES) {
        int length = Math.min(frame.length - at, ROOM_BYTES);
        if (buffer.readableBytes() >= ROOM_BYTES) {
          write(channel, buffer);
          buffer = channel.alloc().ioBuffer(length);
        }
        buffer.writeBytes(frame, at, length);
      }
    }
    write(channel, buffer);
    channel.flush();
  }

  private void write(Channel channel, ByteBuf buffer) {
    int bytes = buffer.readableBytes();
    channel
        .write(buffer)
        .addListener(
            written -> {
              long left = unsentBytes.addAndGet(-bytes);
              if (!written.isSuccess()) {
                later(() -> close(channel, written.cause()));
                return;
              }
              wrote(bytes);
              if (left < ROOM_BYTES && left + bytes >= ROOM_BYTES) {
                later(this::gainedRoom);
              }
            });
  }

  private final class Splitter extends LengthFieldBasedFrameDecoder {
    Splitter() {
      super(LONGEST_FRAME, 0, Frame.LENGTH_BYTES, 0, Frame.LENGTH_BYTES);
    }

    int heldBytes() {
      return actualReadableBytes();
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
      if (longestFrame() == 0) {
        in.skipBytes(in.readableBytes());
      } else if (in.readableBytes() >= Frame.LENGTH_BYTES
          && in.getUnsignedInt(in.readerIndex()) > longestFrame()) {
        throw new TooLongFrameException();
      }
      return super.decode(context, in);
    }
  }
}
