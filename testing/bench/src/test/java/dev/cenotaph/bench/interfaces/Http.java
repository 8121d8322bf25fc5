package dev.cenotaph.bench.interfaces;

import static com.google.common.base.Verify.verify;

import dev.cenotaph.protocol.config.ClusterFile;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;

/** HTTP/1.1 calls, on kept connections, to the first node of a store or of the authority. */
final class Http {
  static final String AUTHORITY = "authority";

  private final ClusterFile cluster;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).executor(Runnable::run).build();

  Http(ClusterFile cluster) {
    this.cluster = cluster;
  }

  byte[] get(String store, String path) throws IOException, InterruptedException {
    return send(request(store, path));
  }

  byte[] put(String store, String path, byte[] value) throws IOException, InterruptedException {
    return send(
        request(store, path)
            .header("Cenotaph-Generation", "1")
            .PUT(BodyPublishers.ofByteArray(value)));
  }

  private HttpRequest.Builder request(String store, String path) {
    ClusterFile.Tokens tokens = cluster.tokens();
    String token = store.equals(AUTHORITY) ? tokens.operator() : tokens.writer();
    return HttpRequest.newBuilder(URI.create(cluster.map().node(store + "-0").http() + path))
        .header("Authorization", "Bearer " + token);
  }

  private byte[] send(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = client.send(request.build(), BodyHandlers.ofByteArray());
    verify(response.statusCode() == 200, "%s", response);
    return response.body();
  }
}
