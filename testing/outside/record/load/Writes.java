package load;

import static load.Calls.*;
import static load.Erasures.*;
import static load.Reads.*;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Callers that write, repeat their writes and make mistakes. */
final class Writes {
  static CompletableFuture<Outcome> javaWrite(
      CenotaphClient c, String st, String s, long g, String k, boolean del, int pad, long burst)
      throws Exception {
    long id = ids.incrementAndGet();
    Write w =
        del ? Write.delete(s, g, k) : Write.put(s, g, k, ByteString.copyFrom(value(id, s, pad)));
    var m =
        op(
            "write", "via", "java", "st", st, "s", s, "g", g, "k", k, "id", id, "del", del, "burst",
            burst);
    var f =
        pad > 1 << 20
            ? CompletableFuture.completedFuture(c.store(st).upload(s, g, k, w.value().newInput()))
            : c.store(st).write(w);
    return f.thenApply(o -> ended(m, o));
  }

  static Outcome ended(Map<String, Object> m, Outcome o) {
    m.put("t1", now());
    if (o instanceof Outcome.Refused x) {
      var e = x.refusal();
      m.put(
          "ev",
          List.of(
              e.node(),
              Long.toHexString(e.bootId()),
              e.sequence(),
              e.reason().name(),
              e.expectedGeneration(),
              e.observedGeneration(),
              e.auditPending()));
    } else if (!(o instanceof Outcome.Accepted)) m.put("why", o.toString());
    save(m, "res", o.getClass().getSimpleName());
    return o;
  }

  /** Returns whether the write was accepted. */
  static boolean write(String st, String s, long g, String k, boolean del, int pad)
      throws Exception {
    if (chance(.5))
      return javaWrite(chance(.5) ? app : app2, st, s, g, k, del, pad, 0).get(60, TimeUnit.SECONDS)
          instanceof Outcome.Accepted;
    long id = ids.incrementAndGet();
    boolean keyed = chance(.7);
    byte[] body = del ? null : value(id, s, pad);
    for (int i = 0; ; i++) {
      var m =
          op(
              "write", "via", "http", "st", st, "s", s, "g", g, "k", k, "id", id, "del", del,
              "keyed", keyed);
      List<String> h = new ArrayList<>(List.of("Cenotaph-Generation", "" + g));
      if (keyed) h.addAll(List.of("Idempotency-Key", "i" + id));
      Reply x =
          store(
              st,
              shard(st, s),
              del ? "DELETE" : "PUT",
              "/v1/subjects/" + s + "/rows/" + k,
              body,
              m,
              h.toArray(String[]::new));
      if (x.code() != 200) {
        JsonNode b = x.json();
        m.put("reason", b.path("reason").asText());
        m.put("exp", b.get("expected_generation"));
        m.put("obs", b.get("observed_generation"));
        m.put("why", x.why());
      }
      save(m, "res", x.code());
      if (x.code() == 200 && keyed && chance(.08) && i == 0) {
        resends.add(new Object[] {st, s, g, k, id, del, body});
      }
      if (x.code() == 200
          || x.code() == 409
          || i >= 25
          || !going()
          || !keyed && (x.code() == 0 || x.code() == 504 || x.code() == 500))
        return x.code() == 200;
    }
  }

  /**
   * Many writes in one HTTP call, to one node. Keyed ones are sent again until each has a final
   * answer.
   */
  static void batch(String st) throws Exception {
    nap(random().nextInt(16 * pace));
    boolean keyed = chance(.6), own = chance(.3), race = own && chance(.3);
    String one = own ? born("b") : null;
    List<Map<String, Object>> left = new ArrayList<>();
    for (int n = 2 + skew(own ? 300 : 60); n > 0; n--) {
      String s = own ? one : popular();
      left.add(
          Map.of(
              "s",
              s,
              "g",
              gens.getOrDefault(s, 1L),
              "k",
              "k" + skew(5),
              "id",
              ids.incrementAndGet(),
              "del",
              chance(kind.get(st).equals("queue") ? .02 : .15)));
    }
    if (keyed && chance(.2)) left.add(left.get(0));
    if (race) new Thread(() -> erase(one, 1)).start();
    for (int i = 0; i < 25 && !left.isEmpty() && going(); i++) {
      List<Object> writes = new ArrayList<>();
      for (var w : left) {
        Map<String, Object> e =
            new HashMap<>(
                Map.of("subject", w.get("s"), "generation", w.get("g"), "key", w.get("k")));
        if ((Boolean) w.get("del")) e.put("delete", true);
        else e.put("value", value((Long) w.get("id"), (String) w.get("s"), 12));
        if (keyed) e.put("idempotency_key", "i" + w.get("id"));
        writes.add(e);
      }
      byte[] body = JSON.writeValueAsBytes(Map.of("writes", writes));
      long call = fresh.incrementAndGet();
      var m = op("writes", "st", st, "n", left.size());
      int sh = shard(st, (String) left.get(0).get("s"));
      Reply x = store(st, sh, "POST", "/v1/writes", body, m, "Content-Type", "application/json");
      Map<Integer, JsonNode> failed = new HashMap<>();
      JsonNode answer = x.json();
      answer.path("failures").forEach(f -> failed.put(f.get("index").asInt(), f));
      save(
          m,
          "code",
          x.code(),
          "accepted",
          answer.path("accepted").asInt(),
          "failed",
          failed.size());
      if (failed.containsKey(0))
        learn(
            st,
            sh,
            new Reply(
                failed.get(0).get("status").asInt(), JSON.writeValueAsBytes(failed.get(0)), null));
      List<Map<String, Object>> again = new ArrayList<>();
      for (int j = 0; j < left.size(); j++) {
        JsonNode f = failed.getOrDefault(j, JSON.missingNode());
        int res = x.code() == 200 || x.code() == 207 ? f.path("status").asInt(200) : x.code();
        var w =
            op(
                "write",
                "via",
                "http",
                "st",
                st,
                "keyed",
                keyed,
                "call",
                call,
                "index",
                j,
                "at",
                m.get("at"));
        w.putAll(left.get(j));
        w.put("t0", m.get("t0"));
        w.put("t1", m.get("t1"));
        if (res == 200 || res == 421) save(w, "res", res);
        else
          save(
              w,
              "res",
              res,
              "reason",
              f.path("reason").asText(),
              "exp",
              f.get("expected_generation"),
              "obs",
              f.get("observed_generation"),
              "why",
              res == 409 ? null : f.path("detail").asText(x.why()));
        if (res == 200 && keyed && chance(.02))
          resends.add(
              new Object[] {
                st,
                w.get("s"),
                w.get("g"),
                w.get("k"),
                w.get("id"),
                w.get("del"),
                (Boolean) w.get("del") ? null : value((Long) w.get("id"), (String) w.get("s"), 12)
              });
        if (res != 200 && res != 409 && (keyed || res != 0 && res != 504 && res != 500))
          again.add(left.get(j));
      }
      left = again;
    }
    if (own) {
      list(st, one);
      if (chance(.5)) {
        String id = erase(one, 1);
        if (id != null) waiting.add(new String[] {one, id});
      }
    }
  }

  /**
   * Calls that a user can get wrong. Each must be turned away, and its value must never be read.
   */
  static void mistakes() throws Exception {
    nap(300);
    String st = any(writable), s = "l" + skew(LIVE), path = "/v1/subjects/" + s + "/rows/k0";
    long id = ids.incrementAndGet();
    int sh = shard(st, s), which = random().nextInt(9);
    byte[] v = value(id, s, 5);
    var m = op("mistake", "st", st, "s", s, "id", id);
    Reply x;
    switch (which) {
      case 0 -> {
        x = store(st, sh, "PUT", path, v, m);
        m.put("what", "no generation");
      }
      case 1 -> {
        x =
            store(
                st,
                sh,
                "POST",
                "/v1/writes",
                JSON.writeValueAsBytes(
                    Map.of(
                        "writes",
                        List.of(
                            Map.of("subject", s, "generation", 1, "key", "k0", "value", v),
                            Map.of("subject", s, "generation", 1, "key", "k1")))),
                m);
        m.put("what", "malformed batch");
      }
      case 2 -> {
        x = http(target(st, sh), "PUT", path, "auditor", v, 1500, "Cenotaph-Generation", "1");
        m.put("what", "wrong role");
      }
      case 3 -> {
        x = http(target(st, sh), "PUT", path, "no-such-token", v, 1500, "Cenotaph-Generation", "1");
        m.put("what", "no token");
      }
      case 4 -> {
        Object[] w = resends.peek();
        if (w == null) return;
        m.put("st", w[0]);
        m.put("s", w[1]);
        m.put("g", w[2]);
        m.put("what", "key reused");
        x =
            store(
                (String) w[0],
                shard((String) w[0], (String) w[1]),
                "PUT",
                "/v1/subjects/" + w[1] + "/rows/" + w[3],
                value(id, (String) w[1], 5),
                m,
                "Cenotaph-Generation",
                "" + w[2],
                "Idempotency-Key",
                "i" + w[4]);
      }
      case 5 -> {
        if (primaryOf.isEmpty()) return;
        st = any(List.copyOf(primaryOf.keySet()));
        m.put("st", st);
        m.put("what", "write to a replica");
        x = store(st, shard(st, s), "PUT", path, v, m, "Cenotaph-Generation", "1");
      }
      case 6 -> {
        if (!kind.get(st).equals("queue")) return;
        x =
            store(
                st,
                sh,
                "POST",
                "/v1/jobs/" + (1 + random().nextLong(1L << 62)) + "/ack?shard=" + sh,
                null,
                m);
        m.put("what", "unknown job");
      }
      case 7 -> {
        x =
            http(
                url.get(any(auth)),
                "POST",
                "/v1/erasures/batch",
                "operator",
                JSON.writeValueAsBytes(Map.of("subjects", List.of(s, "has space"))),
                1500);
        m.put("what", "bad id in a batch");
      }
      default -> {
        x =
            http(
                url.get(any(auth)),
                "POST",
                "/v1/erasures",
                "operator",
                JSON.writeValueAsBytes(Map.of("subject", s, "expected_generation", 3)),
                1500);
        m.put("what", "wrong generation");
      }
    }
    save(m, "answer", x.code(), "reason", x.json().path("reason").asText(), "why", x.why());
  }

  /**
   * Creates a writer's token for one store, uses it, revokes it and uses it again. Revoked ones are
   * tried again later.
   */
  static final List<String[]> revoked = new CopyOnWriteArrayList<>();

  static void tokens() {
    nap(300);
    if (!revoked.isEmpty() && chance(.85)) {
      String[] t = any(revoked);
      use(t[0], t[1], t[2], t[2]);
      return;
    }
    String name = "t" + fresh.incrementAndGet(), st = any(writable);
    Reply x =
        ask(
            "token",
            null,
            "POST",
            "/v1/tokens",
            Map.of("name", name, "role", "writer", "stores", List.of(st)),
            "name",
            name);
    if (x.code() != 201) return;
    String text = x.json().get("token").asText();
    use(name, text, st, st);
    use(name, text, any(writable), st);
    if (insist(
                "revoke",
                null,
                "POST",
                "/v1/tokens/" + name + "/revoke",
                null,
                "name",
                name,
                "key",
                key())
            .code()
        == 200) {
      use(name, text, st, st);
      revoked.add(new String[] {name, text, st});
    }
  }

  static void use(String name, String text, String st, String own) {
    var m = op("use", "name", name, "st", st, "own", st.equals(own));
    Reply x =
        http(
            target(st, shard(st, "l0")),
            "GET",
            "/v1/subjects/l0/rows?limit=1",
            text,
            null,
            patience());
    save(m, "answer", x.code(), "why", x.why());
  }

  static final Queue<Object[]> resends = new ConcurrentLinkedQueue<>();

  /** Repeats a confirmed keyed write much later, which must change nothing. */
  static void resend() {
    nap(resends.size() > 600 ? 2 : 100);
    Object[] w = resends.poll();
    if (w == null) return;
    String st = (String) w[0], s = (String) w[1];
    var m =
        op(
            "write", "via", "http", "st", st, "s", s, "g", w[2], "k", w[3], "id", w[4], "del", w[5],
            "keyed", true, "again", true);
    Reply x =
        store(
            st,
            shard(st, s),
            (Boolean) w[5] ? "DELETE" : "PUT",
            "/v1/subjects/" + s + "/rows/" + w[3],
            (byte[]) w[6],
            m,
            "Cenotaph-Generation",
            "" + w[2],
            "Idempotency-Key",
            "i" + w[4]);
    JsonNode b = x.json();
    save(
        m,
        "res",
        x.code(),
        "reason",
        b.path("reason").asText(),
        "exp",
        b.get("expected_generation"),
        "obs",
        b.get("observed_generation"));
  }

  static String popular() {
    return chance(.5) ? "l" + skew(LIVE) : "c" + skew(CYCLE);
  }

  static void mixed(String st) throws Exception {
    nap(random().nextInt(2 * pace + 1));
    String s = popular(), k = "k" + skew(5), kd = kind.get(st);
    double x = random().nextDouble();
    boolean replica = primaryOf.containsKey(st);
    if (x < .55 && !replica) {
      long g = gens.getOrDefault(s, 1L);
      if (chance(.02) && g > 1) g -= 1 + random().nextInt(2);
      if (chance(.01)) g = 1_000_001 + 2 * fresh.incrementAndGet();
      boolean big = kd.equals("blob") && chance(.01);
      write(
          st,
          s,
          g,
          big ? "big" : k,
          !big && chance(kd.equals("queue") ? .02 : .2),
          big ? 1_100_000 : chance(.01) ? 20000 : random().nextInt(chance(.3) ? 900 : 100));
    } else if (x < .8) get(st, s, kd.equals("blob") && chance(.01) ? "big" : k);
    else if (x < .92) list(st, s);
    else if (x < .95) count(st, s, chance(.3) ? null : any(copies.get(st + shard(st, s))));
    else if (kd.equals("search")) search(st, s);
  }

  private Writes() {}
}
