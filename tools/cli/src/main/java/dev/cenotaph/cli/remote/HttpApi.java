package dev.cenotaph.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Failover;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Unavailability;
import dev.cenotaph.protocol.config.ClusterFile;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.Trust;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The calls of the HTTP API that the command line makes. Each fails with a {@link Failure}. */
public final class HttpApi {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DOWNLOAD_TIMEOUT = Duration.ofMinutes(30);

  /** Longer than a node waits for the authority before it gives up and says so. */
  private static final Duration AUTHORITY_TIMEOUT = Duration.ofSeconds(15);

  /** On a busy machine, an election can take several tries. */
  private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(30);

  private static final Duration BETWEEN_ROUNDS = Duration.ofMillis(200);

  /** For work that grows with a store's size. {@link KeepAliveSockets} notice a dead machine. */
  private static final Duration NO_TIMEOUT = Duration.ZERO;

  private final ClusterMap cluster;
  private final String token;
  private final @Nullable SSLSocketFactory tls;
  private final Failover failover;
  private final NodePlaces places;

  public HttpApi(ClusterFile file, String token) {
    cluster = file.map();
    tls =
        file.caPem() == null
            ? null
            : new KeepAliveSockets(Trust.only(file.caPem()).getSocketFactory());
    this.token = token;
    failover = new Failover(cluster.authority().size(), 0);
    places = new NodePlaces(cluster, () -> json(askAuthority("GET", "/v1/shards", STATUS_TIMEOUT)));
  }

  public JsonNode subject(String subject) throws IOException {
    return json(askAuthority("/v1/subjects/" + encode(subject)));
  }

  /** Repeats a reopening that a recovery has lost, and gives the subject's new generation. */
  public long repeatLostReopening(String subject, long expectedGeneration) throws IOException {
    Map<String, Object> body =
        Map.of("expected_generation", expectedGeneration, "repeats_lost", true);
    return post("/v1/subjects/" + encode(subject) + "/reopen", body).path("generation").asLong();
  }

  public JsonNode erasure(long id) throws IOException {
    return json(askAuthority("/v1/erasures/" + id));
  }

  public RowCounts preview(String subject) throws IOException {
    return RowCounts.of(json(askAuthority("/v1/subjects/" + encode(subject) + "/preview")));
  }

  /** The ids of a subject's erasures, oldest first. A held request is not one. */
  public List<Long> erasuresOf(String subject) throws IOException {
    return Lists.reverse(requestsOf(subject)).stream()
        .filter(item -> item.hasNonNull("generation"))
        .map(item -> item.path("id").asLong())
        .toList();
  }

  /** A subject's request that is held, or else its latest erasure, or null. */
  public @Nullable JsonNode latestOf(String subject) throws IOException {
    List<JsonNode> all = requestsOf(subject);
    return all.isEmpty() ? null : get("/v1/erasures/" + all.get(0).path("id").asText());
  }

  private List<JsonNode> requestsOf(String subject) throws IOException {
    List<JsonNode> all = new ArrayList<>();
    list("/v1/erasures?subject=" + encode(subject), all::add);
    all.removeIf(item -> item.path("state").asText().equals("cancelled"));
    return all;
  }

  public void audit(String subject, Consumer<JsonNode> events) throws IOException {
    list("/v1/audit?subject=" + encode(subject), events);
  }

  void list(String first, Consumer<JsonNode> items) throws IOException {
    list(first, Long.MAX_VALUE, items);
  }

  /** Passes on up to {@code most} items of a list, and returns whether there may be more. */
  public boolean list(String first, long most, Consumer<JsonNode> items) throws IOException {
    String path = first;
    long left = most;
    while (true) {
      JsonNode page = get(path);
      page.path("items").valueStream().limit(left).forEach(items);
      left -= page.path("items").size();
      if (left <= 0 || !page.hasNonNull("next")) {
        return left < 0 || page.hasNonNull("next");
      }
      String cursor = URLEncoder.encode(page.get("next").asText(), UTF_8);
      path = first + (first.contains("?") ? "&" : "?") + "cursor=" + cursor;
    }
  }

  public JsonNode get(String path) throws IOException {
    return json(askAuthority(path));
  }

  /** Sends a record or map as JSON, to the next authority node too if the outcome is unknown. */
  public JsonNode post(String path, Object body) throws IOException {
    return post(path, body, Duration.ZERO);
  }

  /** The same, for a call that may take this much longer than most. */
  public JsonNode post(String path, Object body, Duration longer) throws IOException {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
    return json(askAuthority("POST", path, AUTHORITY_TIMEOUT.plus(longer), bytes));
  }

  /** Copies a subject's rows as JSON Lines. If this throws, what was copied is incomplete. */
  public void export(String subject, OutputStream to) throws IOException {
    export(subject, List.of(), "jsonl", to);
  }

  /** The same, without the rows of some stores, as jsonl or html. */
  public void export(String subject, List<String> without, String format, OutputStream to)
      throws IOException {
    String query =
        without.stream().map(store -> "&without=" + encode(store)).collect(Collectors.joining());
    download("/v1/subjects/" + encode(subject) + "/export?format=" + format + query, to);
  }

  void download(String path, OutputStream to) {
    // A node may be silent while it reads slow stores, so a quick call finds those that hang.
    Io.run(() -> get("/v1/me"));
    InputStream rows = askAuthority("GET", path, DOWNLOAD_TIMEOUT);
    try (rows) {
      rows.transferTo(to);
    } catch (IOException e) {
      throw new Failure(
          Failure.Kind.UNAVAILABLE, "The export broke off and is incomplete: " + e.getMessage());
    }
  }

  /** Asks one store, or all if it is null, to purge now. */
  public JsonNode purge(@Nullable String store) throws IOException {
    String only = store == null ? "" : "?store=" + URLEncoder.encode(store, UTF_8);
    return json(askAuthority("POST", "/v1/purge" + only));
  }

  public JsonNode recheck(String subject, int waitS) throws IOException {
    String path = "/v1/subjects/" + encode(subject) + "/recheck?wait_s=" + waitS;
    return json(askAuthority("POST", path, AUTHORITY_TIMEOUT.plusSeconds(Math.max(0, waitS))));
  }

  /** The registry, with each store's backlog and patrol. */
  public JsonNode stores() throws IOException {
    return json(askAuthority("/v1/stores")).path("items");
  }

  /** Returns if the node serves, and otherwise says why not. */
  public void checkReady(String node) throws IOException {
    getFrom(node, "/readyz");
  }

  /** What one authority node says of itself. */
  public JsonNode memberStatus(String node) throws IOException {
    return getFrom(node, "/v1/cluster");
  }

  /** Asks one node, and waits only briefly. */
  public JsonNode getFrom(String node, String path) throws IOException {
    return json(places.call(node, at -> send(at, "GET", path, STATUS_TIMEOUT)));
  }

  /** The authority node that leads the fence log. Each knows only whether it does itself. */
  public String leader() throws IOException {
    return askMembers(
        node -> {
          if (leads(node)) {
            return node.name();
          }
          JsonNode problem =
              Json.MAPPER.createObjectNode().put("reason", Unavailability.NO_MAJORITY.reason());
          throw Failure.ofHttp(
              HttpURLConnection.HTTP_UNAVAILABLE, "no authority node leads", problem);
        });
  }

  private boolean leads(NodeSpec node) {
    try {
      return json(send(node, "GET", "/v1/cluster", STATUS_TIMEOUT)).hasNonNull("leader");
    } catch (IOException e) {
      throw unreachable(node, e);
    }
  }

  public JsonNode storeStatus(String node) throws IOException {
    return json(askStore(node, at -> send(at, "GET", "/v1/status", STATUS_TIMEOUT)));
  }

  /** The raw rows of a subject in one node's copy. */
  public long count(String node, String subject) throws IOException {
    String path = "/v1/subjects/" + encode(subject) + "/count";
    return json(askStore(node, at -> send(at, "GET", path, AUTHORITY_TIMEOUT)))
        .required("rows")
        .asLong();
  }

  public JsonNode backup(String node) throws IOException {
    return json(places.call(node, at -> send(at, "POST", "/v1/backup", NO_TIMEOUT)));
  }

  public JsonNode archive(String node) throws IOException {
    return getFrom(node, "/v1/archive");
  }

  public JsonNode scrub(String node) throws IOException {
    return json(askStore(node, at -> send(at, "POST", "/v1/scrub", NO_TIMEOUT)));
  }

  public JsonNode acceptLoss(String node, @Nullable Integer shard, Object options)
      throws IOException {
    byte[] body = Json.MAPPER.writeValueAsBytes(options);
    String path = "/v1/accept-loss" + (shard == null ? "" : "?shard=" + shard);
    return json(askStore(node, at -> send(at, "POST", path, NO_TIMEOUT, body, null)));
  }

  /** The base URL at which the node was last called. */
  public String addressOf(String node) {
    return places.first(node).http();
  }

  /** The node, or an {@link IllegalArgumentException} if it is no store's. */
  public NodeSpec storeNode(String name) {
    NodeSpec node = places.first(name);
    if (node.store() == null) {
      throw new IllegalArgumentException(name + " is an authority node; name a store's node");
    }
    return node;
  }

  private InputStream askStore(String node, Function<NodeSpec, InputStream> call) {
    return places.call(storeNode(node).name(), call);
  }

  JsonNode postToAuthority(String path) throws IOException {
    return json(askAuthority("POST", path));
  }

  InputStream askAuthority(String path) {
    return askAuthority("GET", path);
  }

  private InputStream askAuthority(String method, String path) {
    return askAuthority(method, path, AUTHORITY_TIMEOUT);
  }

  private InputStream askAuthority(String method, String path, Duration timeout) {
    return askAuthority(method, path, timeout, new byte[0]);
  }

  /** Every node gets the same idempotency key, so a change takes effect once. */
  private InputStream askAuthority(String method, String path, Duration timeout, byte[] body) {
    String key = method.equals("GET") ? null : UUID.randomUUID().toString();
    return askMembers(node -> send(node, method, path, timeout, body, key));
  }

  /** Gives the first answer of any authority node, and waits out an election. */
  private <T> T askMembers(Function<NodeSpec, T> call) {
    Stopwatch waited = Stopwatch.createStarted();
    while (true) {
      Refusals refusals = new Refusals();
      Optional<T> answer = askEach(call, refusals);
      if (answer.isPresent()) {
        return answer.get();
      }
      if (!refusals.mayPass() || waited.elapsed().compareTo(ELECTION_PATIENCE) > 0) {
        throw refusals.failure();
      }
      Uninterruptibles.sleepUninterruptibly(BETWEEN_ROUNDS);
    }
  }

  /** Asks the authority nodes in turn for an answer, passing over those that are unavailable. */
  private <T> Optional<T> askEach(Function<NodeSpec, T> call, Refusals refusals) {
    return failover.askInTurn(
        member -> {
          try {
            return Optional.of(call.apply(cluster.authority().get(member)));
          } catch (Failure e) {
            if (e.kind() != Failure.Kind.UNAVAILABLE) {
              throw e;
            }
            refusals.add(e);
            return Optional.empty();
          }
        });
  }

  private InputStream send(NodeSpec node, String method, String path, Duration timeout) {
    return send(node, method, path, timeout, new byte[0], null);
  }

  // HttpURLConnection, because java.net.http.HttpClient takes longer to set up than a command runs.
  private InputStream send(
      NodeSpec node,
      String method,
      String path,
      Duration timeout,
      byte[] body,
      @Nullable String key) {
    try {
      HttpURLConnection call =
          (HttpURLConnection) URI.create(node.http() + path).toURL().openConnection(Proxy.NO_PROXY);
      if (tls != null && call instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tls);
      }
      call.setRequestMethod(method);
      call.setRequestProperty("Authorization", "Bearer " + token);
      if (key != null) {
        call.setRequestProperty("Idempotency-Key", key);
      }
      call.setConnectTimeout(Math.toIntExact(CONNECT_TIMEOUT.toMillis()));
      call.setReadTimeout(Math.toIntExact(timeout.toMillis()));
      if (body.length > 0) {
        call.setDoOutput(true);
        call.setRequestProperty("Content-Type", "application/json");
        try (OutputStream out = call.getOutputStream()) {
          out.write(body);
        }
      }
      if (call.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST) {
        return call.getInputStream();
      }
      JsonNode problem = json(call.getErrorStream());
      String detail = problem.path("detail").asText();
      throw Failure.ofHttp(
          call.getResponseCode(),
          detail.isEmpty() ? node.name() + " answered " + call.getResponseCode() : detail,
          problem);
    } catch (IOException e) {
      throw unreachable(node, e);
    }
  }

  private static Failure unreachable(NodeSpec node, IOException cause) {
    Failure failure =
        new Failure(
            Failure.Kind.UNAVAILABLE, node.name() + " is unreachable: " + cause.getMessage());
    failure.initCause(cause);
    return failure;
  }

  private static JsonNode json(InputStream body) throws IOException {
    try (body) {
      return body == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(body);
    }
  }

  /** A valid id has no space, so form encoding suits a path too, once dots cannot mean "up". */
  public static String encode(String subject) {
    return URLEncoder.encode(Ids.subject(subject), UTF_8).replace(".", "%2E");
  }
}
