package dev.cenotaph.service;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.hub.check.ServiceCheck;
import dev.cenotaph.hub.service.ServiceAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConformanceTest {
  @ParameterizedTest
  @EnumSource
  @Execution(ExecutionMode.CONCURRENT)
  void theLibraryPassesEveryCheckOfCheckService(Server server) throws Exception {
    int gatePort = TestPorts.reserve();
    HttpServer web =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 64);
    ExecutorService threads = Executors.newCachedThreadPool();
    List<ServiceCheck.Result> results = new ArrayList<>();
    try (Shop shop = new Shop(server, gatePort)) {
      web.createContext(
          Endpoint.PREFIX,
          call -> {
            // The JDK's server would otherwise wait 40 ms for an ACK in each later answer.
            call.getResponseHeaders().set("Connection", "close");
            shop.endpoint.handle(call);
          });
      web.setExecutor(threads);
      web.start();
      ServiceCheck.run(
          new ServiceAddress("http://127.0.0.1:" + web.getAddress().getPort(), Shop.TOKEN),
          gatePort,
          results::add);
    } finally {
      web.stop(0);
      threads.shutdownNow();
    }

    assertThat(results).filteredOn(result -> result.failure() != null).isEmpty();
    assertThat(results).map(ServiceCheck.Result::check).contains("races", "local fence: races");
  }
}
