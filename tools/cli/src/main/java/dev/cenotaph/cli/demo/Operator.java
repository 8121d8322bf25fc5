package dev.cenotaph.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.RowCounts;
import dev.cenotaph.cli.remote.ShardStatus;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the demo's privacy operator does and sees, through the public interfaces alone. */
final class Operator implements AutoCloseable {
  private final CenotaphClient client;
  private final HttpApi api;

  Operator(ClusterFile cluster) {
    client = new CenotaphClient(cluster, cluster.tokens().operator());
    api = new HttpApi(cluster, cluster.tokens().operator());
  }

  HttpApi api() {
    return api;
  }

  /** Returns once the erasure is acknowledged. */
  EraseResult erase(Customer customer) {
    return client.authority().erase(customer.id()).join();
  }

  Erasure progress(EraseResult erasure) {
    return client.authority().erasure(erasure.getErasureId()).join();
  }

  Erasure firstErasure(Customer customer) throws IOException {
    return client.authority().erasure(api.erasuresOf(customer.id()).get(0)).join();
  }

  CompletableFuture<Void> completion(EraseResult erasure) {
    return client.authority().awaitComplete(erasure.getErasureId());
  }

  RowCounts count(Customer customer) {
    return Io.call(() -> api.preview(customer.id()));
  }

  long exportedRows(Customer customer) throws IOException {
    ByteArrayOutputStream rows = new ByteArrayOutputStream();
    api.export(customer.id(), rows);
    return rows.toString(UTF_8).lines().count();
  }

  List<JsonNode> audit(Customer customer, String type) throws IOException {
    List<JsonNode> events = new ArrayList<>();
    api.audit(customer.id(), events::add);
    return events.stream().filter(event -> event.path("type").asText().equals(type)).toList();
  }

  /** The first shard of a store, which is the only one in the demo. */
  ShardStatus shard(String store) throws IOException {
    return ShardStatus.of(api, store).get(0);
  }

  /** A figure from a store node's status, such as {@code applied_offset}. */
  long figure(String node, String name) throws IOException {
    return api.storeStatus(node).required(name).asLong();
  }

  @Override
  public void close() {
    client.close();
  }
}
