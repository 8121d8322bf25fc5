package dev.cenotaph.bench.faults;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.cenotaph.protocol.config.NodeSpec;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousChannelGroup;
import java.nio.channels.AsynchronousServerSocketChannel;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.CompletionHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries the traffic between nodes so that it can be cut, with no root and no switch in the
 * product. Nodes are advertised as {@code localhost}, and each one's JVM has a hosts file that maps
 * this name to a loopback address of its own, where the relay listens on every node's ports. So the
 * relay knows both ends of a connection. Clients resolve the name as usual, and connect directly.
 * The shard map hands out the same name, so it makes no difference who learns an address there.
 *
 * <p>A cut link is silent rather than closed, and bytes held up in it arrive once it heals.
 */
public final class Relay implements Closeable {
  public static final String ADVERTISED_HOST = "localhost";

  private static final InetAddress REAL = InetAddresses.forString("127.0.0.1");
  private static final int FIRST_ADDRESS = 0x7F_01_00_01;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int THREADS = 4;

  private final Path folder;
  private final AsynchronousChannelGroup group;
  private final List<Set<String>> cuts = new CopyOnWriteArrayList<>();
  private final List<Runnable> heldUp = new ArrayList<>();

  private final Set<Link> used = ConcurrentHashMap.newKeySet();

  private record Link(String from, String to) {}

  /** Writes the hosts files to {@code folder}, and starts listening. */
  public Relay(List<NodeSpec> nodes, Path folder) throws IOException {
    this.folder = Files.createDirectories(folder).toAbsolutePath();
    group = AsynchronousChannelGroup.withFixedThreadPool(THREADS, Executors.defaultThreadFactory());
    try {
      for (int i = 0; i < nodes.size(); i++) {
        serve(nodes.get(i).name(), InetAddresses.fromInteger(FIRST_ADDRESS + i), nodes);
      }
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  public List<String> jvmOptions(String node) {
    return List.of("-Djdk.net.hosts.file=" + folder.resolve(node));
  }

  /** Whether either node has ever called the other through the relay. */
  public boolean carried(String one, String other) {
    return used.contains(new Link(one, other)) || used.contains(new Link(other, one));
  }

  /** Cuts these nodes off from all the others, but not from each other. */
  public void cut(Set<String> nodes) {
    cuts.add(nodes);
  }

  public void heal(Set<String> nodes) {
    List<Runnable> resumed;
    synchronized (heldUp) {
      cuts.remove(nodes);
      resumed = List.copyOf(heldUp);
      heldUp.clear();
    }
    resumed.forEach(Runnable::run);
  }

  @Override
  public void close() throws IOException {
    group.shutdownNow();
  }

  private void serve(String from, InetAddress own, List<NodeSpec> nodes) throws IOException {
    Files.write(
        folder.resolve(from),
        List.of(
            own.getHostAddress() + " " + ADVERTISED_HOST,
            REAL.getHostAddress() + " " + InetAddress.getLocalHost().getHostName()));
    for (NodeSpec to : nodes) {
      List<String> addresses = new ArrayList<>(to.raft());
      addresses.add(to.rpc());
      if (to.frames() != null) {
        addresses.add(to.frames());
      }
      for (String address : addresses) {
        int port = HostAndPort.fromString(address).getPort();
        AsynchronousServerSocketChannel listener = AsynchronousServerSocketChannel.open(group);
        accept(listener.bind(new InetSocketAddress(own, port)), new Link(from, to.name()), port);
      }
    }
  }

  private void accept(AsynchronousServerSocketChannel listener, Link link, int port) {
    listener.accept(
        null,
        handler(
            (AsynchronousSocketChannel caller) -> {
              used.add(link);
              accept(listener, link, port);
              whenOpen(link, () -> connect(caller, link, port));
            },
            () -> {}));
  }

  private void connect(AsynchronousSocketChannel caller, Link link, int port) {
    try {
      AsynchronousSocketChannel callee = AsynchronousSocketChannel.open(group);
      callee.setOption(StandardSocketOptions.TCP_NODELAY, true);
      caller.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Pump there = new Pump(link, caller, callee);
      callee.connect(
          new InetSocketAddress(REAL, port),
          null,
          Relay.<Void>handler(
              connected -> {
                there.read();
                new Pump(link, callee, caller).read();
              },
              there::end));
    } catch (IOException e) {
      closeSocket(caller);
    }
  }

  private void whenOpen(Link link, Runnable step) {
    if (isCut(link)) {
      synchronized (heldUp) {
        if (isCut(link)) {
          heldUp.add(() -> whenOpen(link, step));
          return;
        }
      }
    }
    step.run();
  }

  private boolean isCut(Link link) {
    for (Set<String> cut : cuts) {
      if (cut.contains(link.from()) != cut.contains(link.to())) {
        return true;
      }
    }
    return false;
  }

  /** One direction of one connection. */
  private final class Pump {
    private final Link link;
    private final AsynchronousSocketChannel from;
    private final AsynchronousSocketChannel to;
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

    Pump(Link link, AsynchronousSocketChannel from, AsynchronousSocketChannel to) {
      this.link = link;
      this.from = from;
      this.to = to;
    }

    void read() {
      from.read(buffer.clear(), null, handler(this::received, () -> received(-1)));
    }

    private void received(int bytes) {
      buffer.flip();
      whenOpen(link, bytes < 0 ? this::end : this::write);
    }

    private void write() {
      if (buffer.hasRemaining()) {
        to.write(buffer, null, handler(written -> write(), this::end));
      } else {
        read();
      }
    }

    void end() {
      closeSocket(from);
      closeSocket(to);
    }
  }

  private static void closeSocket(AsynchronousSocketChannel socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // The peer will see a broken connection, which is all that closing was for.
    }
  }

  private static <T> CompletionHandler<T, @Nullable Void> handler(
      Consumer<T> done, Runnable failed) {
    return new CompletionHandler<>() {
      @Override
      public void completed(T result, @Nullable Void unused) {
        done.accept(result);
      }

      @Override
      public void failed(Throwable cause, @Nullable Void unused) {
        failed.run();
      }
    };
  }
}
