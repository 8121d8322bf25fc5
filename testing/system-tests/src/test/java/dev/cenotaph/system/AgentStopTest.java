package dev.cenotaph.system;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.cenotaph.agent.Agent;
import dev.cenotaph.agent.ExternalStore;
import dev.cenotaph.http.Node;
import dev.cenotaph.launcher.Layout;
import dev.cenotaph.launcher.Plan;
import dev.cenotaph.launcher.Topology;
import dev.cenotaph.protocol.config.NodeConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentStopTest {
  @Test
  void anAgentStopsThoughItsDriverSwallowsTheInterrupt(@TempDir Path dir) throws Exception {
    String stores = "{\"stores\": [{\"name\": \"cache\", \"kind\": \"external\"}]}";
    Topology topology = Topology.read(Files.writeString(dir.resolve("topology.json"), stores));
    Layout layout =
        Layout.create(dir.resolve("cluster"), new Plan(topology, PortLane.findFree(topology)));
    CountDownLatch connecting = new CountDownLatch(1);
    ExternalStore.Opener driver =
        () -> {
          connecting.countDown();
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException swallowed) {
            // As a connection pool may.
          }
          throw new IOException("No connection");
        };
    Closeable agent =
        Agent.start(Node.of(NodeConfig.read(layout.folder("cache-0").config())), driver);
    connecting.await();

    assertTimeoutPreemptively(Duration.ofSeconds(20), agent::close);
  }
}
