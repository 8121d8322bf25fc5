package dev.cenotaph.http;

import dev.cenotaph.core.Fatal;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** The {@code main} of a node's process. */
public final class NodeProcess {
  private static final int CANNOT_START = 1;

  /** Starts a node's servers, and returns what stops them. */
  public interface Starter {
    AutoCloseable start(Node node) throws Exception;
  }

  private NodeProcess() {}

  /**
   * Reads the node.json that {@code args} names, locks the node's folders, starts it, and never
   * returns. SIGTERM closes the node, and an exception that no thread catches halts the process. An
   * {@link IllegalArgumentException} or an I/O failure at the start is reported in one line.
   */
  public static void run(String[] args, Starter starter) {
    // gRPC logs through java.util.logging.
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, e) -> Fatal.halt("Thread " + thread.getName() + " failed", e));
    try {
      if (args.length != 1) {
        throw new IllegalArgumentException("give one argument, the path of the node's node.json");
      }
      Fatal.standBy();
      NodeConfig config = NodeConfig.read(Path.of(args[0]));
      Node node = Node.of(config);
      try (NodeLock ignored = NodeLock.acquire(config);
          CertificateWatch unusedWatch = CertificateWatch.of(node, Path.of(args[0]));
          AuthorityFollowers unused =
              new AuthorityFollowers(node, Path.of(args[0]), NodeProcess::refuse)) {
        AutoCloseable running = starter.start(node);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(running), "shutdown"));
        new CountDownLatch(1).await();
      }
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      refuse(e.getMessage());
    } catch (Exception e) {
      Fatal.halt("Cannot start", e);
    }
  }

  private static void refuse(@Nullable String why) {
    System.err.println("Cannot start: " + why);
    Fatal.halt(CANNOT_START);
  }

  private static void stop(AutoCloseable running) {
    try {
      running.close();
    } catch (Exception e) {
      Fatal.halt("Cannot stop cleanly", e);
    }
  }
}
