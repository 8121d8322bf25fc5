package load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.v1.Row;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32;

/** What all callers share: the cluster as they know it, the HTTP client, and the record. */
final class Calls {
  static final ObjectMapper JSON = new ObjectMapper();
  static volatile JsonNode cluster;
  static String clusterPath;
  static Writer out;
  static volatile boolean run = true;
  static long end;
  static int pace;
  static CenotaphClient app, app2, ops;
  static HttpClient web;
  static final Map<String, Flood> floods = new HashMap<>();
  static final Map<String, String> url = new ConcurrentHashMap<>(),
      kind = new HashMap<>(),
      primaryOf = new HashMap<>();

  /** Each store's moduli, by shard, as last read from the shard table. */
  static final Map<String, int[]> moduli = new ConcurrentHashMap<>();

  static final Map<String, List<String>> copies = new ConcurrentHashMap<>();
  static final Map<String, String> leader = new ConcurrentHashMap<>();
  static volatile List<String> auth;
  static final List<String> writable = new ArrayList<>(), stores = new ArrayList<>();
  static final Map<String, Long> gens = new ConcurrentHashMap<>();
  static final Set<String> subjects = ConcurrentHashMap.newKeySet();
  static final AtomicLong ids = new AtomicLong(), fresh = new AtomicLong();
  static final Queue<String[]> waiting = new ConcurrentLinkedQueue<>();
  static final List<Thread> threads = new ArrayList<>();
  static final int LIVE = 60, CYCLE = 48;

  static long now() {
    return System.nanoTime() / 1000;
  }

  static boolean going() {
    return run && now() < end;
  }

  static Random random() {
    return ThreadLocalRandom.current();
  }

  static boolean chance(double x) {
    return random().nextDouble() < x;
  }

  static <T> T any(List<T> l) {
    return l.get(random().nextInt(l.size()));
  }

  static int skew(int n) {
    return (int) Math.pow(n + 1, random().nextDouble()) - 1;
  }

  static void nap(long ms) {
    try {
      Thread.sleep(ms);
    } catch (InterruptedException e) {
    }
  }

  static int shard(String st, String s) {
    CRC32 c = new CRC32();
    c.update(s.getBytes());
    int[] m = moduli.get(st);
    for (int i = 0; i < m.length; i++) if (m[i] > 0 && c.getValue() % m[i] == i) return i;
    return 0;
  }

  static int anyShard(String st) {
    int[] m = moduli.get(st);
    for (int i = random().nextInt(m.length); ; i--) if (m[i] > 0 || i == 0) return i;
  }

  /** Reads the cluster's file and the shard table again, as an HTTP app must. */
  static void refresh() {
    try {
      cluster = JSON.readTree(new File(clusterPath));
      List<String> members = new ArrayList<>();
      for (JsonNode n : cluster.get("nodes")) {
        url.put(n.get("name").asText(), n.get("http").asText());
        if (n.get("store").isNull()) members.add(n.get("name").asText());
      }
      auth = members;
    } catch (IOException e) {
    }
    String node = any(auth);
    var m = op("shards", "at", node);
    Reply x =
        http(url.get(node), "GET", "/v1/shards", "writer", null, moduli.isEmpty() ? 15000 : 700);
    save(m, "code", x.code(), "body", x.code() == 200 ? x.json() : null);
    if (x.code() != 200) return;
    Map<String, List<Integer>> found = new HashMap<>();
    for (JsonNode s : x.json().get("items")) {
      List<String> c = new ArrayList<>();
      s.get("copies")
          .forEach(
              y -> {
                if (y.hasNonNull("http")) url.put(y.get("node").asText(), y.get("http").asText());
                if (url.containsKey(y.get("node").asText())) c.add(y.get("node").asText());
              });
      copies.put(s.get("store").asText() + s.get("shard").asInt(), c);
      found
          .computeIfAbsent(s.get("store").asText(), k -> new ArrayList<>())
          .add(s.get("modulus").asInt());
    }
    found.forEach(
        (st, l) ->
            moduli.merge(
                st,
                l.stream().mapToInt(i -> i).toArray(),
                (a, b) -> Arrays.stream(b).sum() >= Arrays.stream(a).sum() ? b : a));
  }

  static Map<String, Object> op(String op, Object... kv) {
    Map<String, Object> m = new LinkedHashMap<>();
    m.put("op", op);
    for (int i = 0; i < kv.length; i += 2) m.put((String) kv[i], kv[i + 1]);
    m.put("t0", now());
    return m;
  }

  static void save(Map<String, Object> m, Object... kv) {
    m.putIfAbsent("t1", now());
    for (int i = 0; i < kv.length; i += 2) m.put((String) kv[i], kv[i + 1]);
    try {
      String s = JSON.writeValueAsString(m);
      synchronized (Calls.class) {
        out.write(s);
        out.write('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String err(Throwable e) {
    while (e.getCause() != null
        && (e instanceof ExecutionException || e instanceof CompletionException)) e = e.getCause();
    String s = e.toString();
    return s.substring(0, Math.min(200, s.length()));
  }

  static byte[] value(long id, String s, int pad) {
    StringBuilder b = new StringBuilder("w" + id + " z" + s + " n" + pad + " ");
    int head = b.length();
    for (long x = id; b.length() < head + pad; x = x * 31 + 7)
      b.append(b.length() % 9 == 0 ? ' ' : (char) ('a' + Math.floorMod(x >> 3, 20)));
    return b.toString().getBytes(StandardCharsets.ISO_8859_1);
  }

  /**
   * The write's id; 0 for a value that a page left out; -1 for bytes that nobody wrote for this
   * subject.
   */
  static long idOf(byte[] v, String s) {
    if (v.length == 0) return 0;
    try {
      String[] w = new String(v, 0, Math.min(80, v.length), StandardCharsets.ISO_8859_1).split(" ");
      long id = Long.parseLong(w[0].substring(1));
      return Arrays.equals(v, value(id, s, Integer.parseInt(w[2].substring(1)))) ? id : -1;
    } catch (RuntimeException e) {
      return -1;
    }
  }

  static List<Object> row(Row x) {
    return List.of(
        idOf(x.getValue().toByteArray(), x.getSubject()),
        x.getSubject(),
        x.getKey(),
        x.getGeneration(),
        x.getOffset(),
        x.getDeliveries());
  }

  static List<Object> row(JsonNode x, String s) {
    s = x.has("subject") ? x.get("subject").asText() : s;
    return List.of(
        idOf(Base64.getDecoder().decode(x.path("value").asText("")), s),
        s,
        x.get("key").asText(),
        x.get("generation").asLong(),
        x.has("id") ? Long.parseUnsignedLong(x.get("id").asText()) : x.path("offset").asLong(),
        x.path("deliveries").asInt());
  }

  record Reply(int code, byte[] body, String error) {
    JsonNode json() {
      try {
        JsonNode n = JSON.readTree(body);
        return n == null ? JSON.missingNode() : n;
      } catch (Exception e) {
        return JSON.missingNode();
      }
    }

    String why() {
      return error != null ? error : json().path("detail").asText();
    }
  }

  /** Code -1: never connected. Code 0: no whole answer. */
  static Reply http(
      String base,
      String method,
      String path,
      String role,
      byte[] body,
      int timeoutMs,
      String... headers) {
    var b =
        HttpRequest.newBuilder(URI.create(base + path))
            .timeout(Duration.ofMillis(timeoutMs))
            .header("Authorization", "Bearer " + cluster.get("tokens").path(role).asText(role))
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) b.headers(headers);
    var f = web.sendAsync(b.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      var x = f.get(timeoutMs + 3000, TimeUnit.MILLISECONDS);
      return new Reply(x.statusCode(), x.body(), null);
    } catch (Exception e) {
      f.cancel(true);
      return new Reply(e.getCause() instanceof ConnectException ? -1 : 0, new byte[0], err(e));
    }
  }

  static int patience() {
    return chance(.5) ? 1500 : 14000;
  }

  static String target(String st, int sh) {
    return chance(.02)
        ? url.get(any(copies.get(st + sh)))
        : leader.computeIfAbsent(st + sh, k -> url.get(any(copies.get(k))));
  }

  static void learn(String st, int sh, Reply x) {
    if (x.code() == 421 && x.json().has("primary"))
      leader.put(st + sh, x.json().get("primary").asText());
    else if (x.code() <= 0 || x.code() == 421 || x.code() > 500) {
      leader.remove(st + sh);
      nap(40);
    }
  }

  static Reply store(
      String st,
      int sh,
      String method,
      String path,
      byte[] body,
      Map<String, Object> m,
      String... headers) {
    String base = target(st, sh);
    m.put("at", base.substring(base.lastIndexOf(':') + 1));
    Reply x = http(base, method, path, "writer", body, patience(), headers);
    m.put("t1", now());
    learn(st, sh, x);
    return x;
  }

  static Reply ask(String name, String s, String method, String path, Object body, Object... kv) {
    String node = any(auth);
    var m = op(name, kv);
    m.put("s", s);
    m.put("at", node);
    m.put("req", body);
    byte[] raw = null;
    try {
      if (body != null) raw = JSON.writeValueAsBytes(body);
    } catch (IOException e) {
    }
    List<String> h = new ArrayList<>(List.of("Content-Type", "application/json"));
    if (m.get("key") != null) h.addAll(List.of("Idempotency-Key", (String) m.get("key")));
    Reply x =
        http(
            url.get(node),
            method,
            path,
            "operator",
            raw,
            run ? patience() : 30000,
            h.toArray(String[]::new));
    if (m.get("key") != null && !m.containsKey("again") && chance(.3)) {
      Object[] more = Arrays.copyOf(kv, kv.length + 2);
      more[kv.length] = "again";
      more[kv.length + 1] = true;
      repeats.add(() -> ask(name, s, method, path, body, more));
    }
    save(m, "code", x.code(), "body", x.json().isMissingNode() ? null : x.json());
    if (x.code() <= 0) nap(30);
    return x;
  }

  static String key() {
    return UUID.randomUUID().toString();
  }

  /** Keyed changes that are sent once more, much later, to any node. */
  static final Queue<Runnable> repeats = new ConcurrentLinkedQueue<>();

  static void repeat() {
    nap(repeats.size() > 100 ? 20 : 400);
    Runnable x = repeats.poll();
    if (x != null) x.run();
  }

  static Reply insist(
      String name, String s, String method, String path, Object body, Object... kv) {
    for (int i = 0; ; i++) {
      Reply x = ask(name, s, method, path, body, kv);
      if (x.code() > 0 && x.code() < 500 && x.code() != 429 || i > 40 || !going() && i > 5)
        return x;
      nap(200);
    }
  }

  private Calls() {}
}
