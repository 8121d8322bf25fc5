package dev.cenotaph.service;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cenotaph.gate.HubGate;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's {@code app.json}, which has its hubs' addresses and a writer's token. */
public final class AppFile {
  private static final int FORMAT = 1;

  private AppFile() {}

  /**
   * The gate for the service that has joined under this name.
   *
   * @param token a writer's, or null for the file's own
   * @param timeout how long a read or write waits for a hub
   */
  public static HubGate gate(Path file, String store, @Nullable String token, Duration timeout)
      throws IOException {
    JsonNode cluster = new ObjectMapper().readTree(Files.readAllBytes(file));
    if (cluster.path("format").asInt() != FORMAT) {
      throw new IllegalArgumentException(file + " is not a cluster file of format " + FORMAT);
    }
    List<URI> hubs = new ArrayList<>();
    for (JsonNode node : cluster.path("nodes")) {
      if (node.path("store").asText().equals("(hub)")) {
        hubs.add(URI.create(node.path("http").asText()));
      }
    }
    if (hubs.isEmpty()) {
      throw new IllegalArgumentException("The cluster has no hubs");
    }
    String writer = token == null ? cluster.path("tokens").path("writer").asText() : token;
    return new HubGate(store, hubs, writer, cluster.path("ca_pem").textValue(), timeout);
  }

  /** With the file's token, and a timeout of 30 s. */
  public static HubGate gate(Path file, String store) throws IOException {
    return gate(file, store, null, Duration.ofSeconds(30));
  }
}
