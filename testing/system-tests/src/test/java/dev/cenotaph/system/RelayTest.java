package dev.cenotaph.system;

import static dev.cenotaph.system.TestCluster.soon;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.launcher.LocalCluster;
import dev.cenotaph.launcher.LocalNode;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.Trust;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** notes-0 sends its barriers through ledger-0, over TLS. */
class RelayTest {
  private ClusterFile cluster;
  private CenotaphClient app;
  private CenotaphClient operator;
  private int subjects;

  @Test
  void aRelayThatFreezesOrDiesCostsOnlyTime(@TempDir Path root) throws Exception {
    try (Hosts hosts = new Hosts(root)) {
      hosts.relayThrough("ledger-0");
      hosts.init(List.of("ledger", "notes"));
      for (int host = 0; host < 3; host++) {
        hosts.install(host);
      }
      for (int host = 0; host < 3; host++) {
        hosts.run(0, hosts.home(host), "up", "--wait");
      }
      cluster = hosts.cluster();
      try (CenotaphClient writing = new CenotaphClient(cluster, cluster.tokens().writer());
          CenotaphClient erasing = new CenotaphClient(cluster, cluster.tokens().operator())) {
        app = writing;
        operator = erasing;
        disturb(LocalCluster.of(hosts.layout(0)));
      }
    }
  }

  private void disturb(LocalCluster host) throws Exception {
    LocalNode relay = host.node("ledger-0");
    awaitRelayInUse();
    eraseBetweenWrites();

    relay.pause();
    eraseBetweenWrites();
    relay.resume();
    eraseBetweenWrites();
    awaitRelayInUse();

    relay.kill();
    eraseBetweenWrites();
    relay.start();
    eraseBetweenWrites();
    host.awaitReady("ledger-0");
    awaitRelayInUse();
    eraseBetweenWrites();
  }

  private void eraseBetweenWrites() throws InterruptedException {
    for (int i = 0; i < 10; i++) {
      String subject = "subject-" + subjects++;
      assertThat(put(subject)).isInstanceOf(Outcome.Accepted.class);
      operator.authority().erase(subject).join();
      assertThat(put(subject)).isInstanceOf(Outcome.Erased.class);
    }
  }

  /** A relay that is only being tried gets one barrier in 100 ms. */
  private void awaitRelayInUse() {
    soon()
        .until(
            () -> {
              double before = relayed();
              for (int i = 0; i < 50; i++) {
                assertThat(put("bystander")).isInstanceOf(Outcome.Accepted.class);
              }
              return relayed() - before >= 40;
            });
  }

  private Outcome put(String subject) throws InterruptedException {
    Write write = Write.put(subject, 1, "key", ByteString.copyFromUtf8("value"));
    return app.store("notes").write(write).join();
  }

  private double relayed() throws IOException, InterruptedException {
    HttpRequest scrape =
        HttpRequest.newBuilder(URI.create(cluster.map().node("ledger-0").http() + "/metrics"))
            .header("Authorization", "Bearer " + cluster.tokens().auditor())
            .build();
    return HttpClient.newBuilder()
        .sslContext(Trust.only(cluster.caPem()))
        .build()
        .send(scrape, BodyHandlers.ofLines())
        .body()
        .filter(line -> line.startsWith("cenotaph_barrier_relayed_total "))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
        .sum();
  }
}
