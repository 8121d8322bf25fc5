package load;

import static load.Calls.*;
import static load.Reads.*;
import static load.Writes.*;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.Year;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Callers that erase, reopen and hold subjects, and race those calls with writes. */
final class Erasures {
  /** Returns the erasure's id, or null. A generation of 0 states none. */
  static String erase(String s, long g) {
    if (chance(.35)) {
      var m = op("erase", "s", s, "via", "java", "from", g == 0 ? 1 : g);
      try {
        var x =
            (g == 0 ? ops.authority().erase(s) : ops.authority().erase(s, g))
                .get(40, TimeUnit.SECONDS);
        save(
            m,
            "code",
            x.getErasureId() == 0 ? 409 : 202,
            "body",
            Map.of(
                "id",
                "" + x.getErasureId(),
                "generation",
                x.getGeneration(),
                "created",
                x.getCreated()));
        return x.getErasureId() == 0 ? null : "" + x.getErasureId();
      } catch (Exception e) {
        save(m, "code", err(e).contains("Held") ? 423 : 0, "err", err(e));
        return null;
      }
    }
    if (g == 0 && chance(.3)) {
      Reply x =
          ask(
              "batch",
              s,
              "POST",
              "/v1/erasures/batch",
              Map.of("subjects", List.of(s, s)),
              "from",
              1);
      return x.code() == 202 ? x.json().at("/items/0/id").asText() : null;
    }
    Map<String, Object> body =
        new HashMap<>(Map.of("subject", s, "ticket", "T" + fresh.incrementAndGet()));
    if (g != 0) body.put("expected_generation", g);
    Reply x =
        chance(.5)
            ? ask("erase", s, "POST", "/v1/erasures", body, "from", g == 0 ? 1 : g)
            : insist(
                "erase", s, "POST", "/v1/erasures", body, "from", g == 0 ? 1 : g, "key", key());
    return x.code() == 202 ? x.json().get("id").asText() : null;
  }

  static void probe(String s, long g) throws Exception {
    String st = any(stores);
    switch (random().nextInt(5)) {
      case 0 -> {
        st = any(writable);
        write(st, s, g, "k0", false, 5);
        if (chance(.3))
          ask(
              "audit",
              s,
              "GET",
              "/v1/audit?limit=1000&type=write_refused&subject="
                  + s
                  + "&store="
                  + st
                  + (s.charAt(0) == 'c' ? "&since=" + Instant.now().minusSeconds(2) : ""),
              null,
              "st",
              st);
      }
      case 1 -> get(st, s, "k0");
      case 2 -> {
        if (chance(.3)) export(s);
      }
      default -> {
        if (kind.get(st).equals("search")) search(st, s);
        else list(st, s);
      }
    }
  }

  static boolean settled(String s, String id) {
    if (!ask("status", s, "GET", "/v1/erasures/" + id, null)
        .json()
        .path("state")
        .asText()
        .equals("complete")) {
      if (chance(.05)) ask("cert", s, "GET", "/v1/erasures/" + id + "/certificate", null);
      return false;
    }
    for (int i = 0; i < 3; i++) {
      String st = any(stores);
      count(st, s, any(copies.get(st + shard(st, s))));
    }
    if (chance(.3)) ask("cert", s, "GET", "/v1/erasures/" + id + "/certificate", null);
    if (chance(.05))
      ask(
          "audit2",
          s,
          "GET",
          "/v1/audit?limit=1000&type=erasure_requested&subject=" + s,
          null,
          "erasure",
          id);
    if (chance(.05)) ask("recheck", s, "POST", "/v1/subjects/" + s + "/recheck?wait_s=1", null);
    return true;
  }

  static void cycle(int me, int of) throws Exception {
    nap(150);
    String s = "c" + (me + of * random().nextInt(CYCLE / of));
    long g = lookup(s);
    if (g == 0) return;
    if (g % 2 == 1) {
      if (chance(.3)) export(s);
      if (chance(.6)) return;
      if (erase(s, g) != null) probe(s, g);
      if (chance(.7)) return;
      g++;
    } else if (chance(.7)) {
      String id = erase(s, g - 1);
      if (id == null)
        id =
            ask("erasures", s, "GET", "/v1/erasures?limit=1&subject=" + s, null)
                .json()
                .at("/items/0/id")
                .asText(null);
      if (id == null || !settled(s, id) && chance(.8)) return;
    }
    if (chance(.5))
      ask(
          "reopen",
          s,
          "POST",
          "/v1/subjects/" + s + "/reopen",
          Map.of("expected_generation", g),
          "from",
          g,
          "key",
          chance(.6) ? key() : null);
    else {
      var m = op("reopen", "s", s, "via", "java", "from", g);
      try {
        var x = ops.authority().reopen(s, g).get(40, TimeUnit.SECONDS);
        save(
            m,
            "code",
            200,
            "body",
            Map.of("generation", x.getGeneration(), "erased", x.getErased()));
      } catch (Exception e) {
        save(m, "code", err(e).contains("FAILED_PRECONDITION") ? 409 : 0, "err", err(e));
      }
    }
    lookup(s);
  }

  static String born(String prefix) {
    String s = prefix + fresh.incrementAndGet();
    subjects.add(s);
    return s;
  }

  /** A few rows in one or two stores, or none, and at once an erasure. */
  static void oneShot() throws Exception {
    nap(random().nextInt(30 * pace));
    String s = born("o");
    for (int n = random().nextInt(3); n > 0; n--) {
      String st = any(writable);
      for (int i = random().nextInt(3); i >= 0; i--)
        write(st, s, 1, "k" + i, false, any(List.of(10, 60, 700)));
    }
    if (kind.containsKey("blob") && chance(.2)) {
      // A large value reaches the followers ahead of the gate, so its erasure may meet it there.
      if (chance(.5)) {
        var soon = CompletableFuture.delayedExecutor(random().nextInt(80), TimeUnit.MILLISECONDS);
        soon.execute(() -> erase(s, 1));
      }
      write("blob", s, 1, "big", false, 1_100_000 + random().nextInt(1_000_000));
    }
    if (chance(.1)) ask("preview", s, "GET", "/v1/subjects/" + s + "/preview", null);
    if (chance(.1)) export(s);
    String id = null;
    for (int i = 0; i < 20 && id == null && going(); i++) id = erase(s, chance(.5) ? 1 : 0);
    if (id != null) {
      probe(s, 1);
      waiting.add(new String[] {s, id});
    }
  }

  static void follow() {
    String[] w = waiting.poll();
    nap(25);
    if (w != null && (!settled(w[0], w[1]) || chance(.2))) waiting.add(w);
  }

  /** One thread's pipelined writes, over few keys or many, sometimes raced by an erasure. */
  static void burst() throws Exception {
    nap(random().nextInt(30 * pace));
    String s = born("b"), st = any(writable);
    int n = 20 + random().nextInt(chance(.05) ? 1500 : 150), keys = chance(.5) ? 3 : n;
    long b = fresh.incrementAndGet();
    boolean race = chance(.2), dels = chance(.3);
    List<CompletableFuture<?>> all = new ArrayList<>();
    for (int i = 0; i < n; i++) {
      if (race && i == n / 2) {
        Thread t = new Thread(() -> erase(s, 1));
        t.start();
      }
      all.add(
          javaWrite(app, st, s, 1, "k" + i % keys, dels && chance(.1), b % 4 == 0 ? 600 : 20, b));
      if (chance(.1)) nap(3);
    }
    for (var f : all) f.get(60, TimeUnit.SECONDS);
    if (chance(.6)) list(st, s);
    if (chance(.5)) {
      String id = erase(s, 1);
      if (id != null) waiting.add(new String[] {s, id});
    }
  }

  static void both(Runnable a, Runnable b) throws Exception {
    Thread t = new Thread(a);
    t.start();
    nap(random().nextInt(3));
    b.run();
    t.join();
  }

  static void holds() throws Exception {
    nap(random().nextInt(1400));
    String s = born("h");
    write(any(writable), s, 1, "k0", false, 10);
    String expiry =
        chance(.2)
            ? Instant.ofEpochMilli(System.currentTimeMillis() + 3000 + random().nextInt(15000))
                .toString()
            : null;
    Runnable place =
        () ->
            insist(
                "hold",
                s,
                "POST",
                "/v1/holds",
                expiry == null
                    ? Map.of("subject", s, "reason", "case")
                    : Map.of("subject", s, "reason", "case", "expires_at", expiry),
                "key",
                key());
    String[] request = {null};
    Runnable erase =
        () -> {
          if (erase(s, 0) != null) return;
          JsonNode held =
              insist("erasures", s, "GET", "/v1/erasures?state=held&subject=" + s, null)
                  .json()
                  .at("/items/0/id");
          request[0] = held.asText(null);
        };
    if (chance(.5)) both(place, erase);
    else {
      place.run();
      if (chance(.2)) place.run();
      erase.run();
    }
    write(any(writable), s, 1, "k1", false, 10);
    lookup(s);
    if (request[0] != null && chance(.2))
      insist(
          "due",
          s,
          "POST",
          "/v1/erasures/" + request[0] + "/due-date",
          Map.of("due_at", (Year.now().getValue() + 1) + "-12-01T00:00:00Z", "reason", "extended"),
          "key",
          key());
    if (request[0] == null || chance(expiry == null ? .1 : .7)) return;
    JsonNode listed =
        insist("holds", s, "GET", "/v1/holds?state=active&subject=" + s, null).json().path("items");
    Runnable lift =
        () ->
            listed.forEach(
                h ->
                    insist(
                        "lift",
                        s,
                        "POST",
                        "/v1/holds/" + h.get("id").asText() + "/lift",
                        null,
                        "hold",
                        h.get("id").asText(),
                        "key",
                        key()));
    Runnable cancel =
        () ->
            insist(
                "cancel", s, "POST", "/v1/erasures/" + request[0] + "/cancel", null, "key", key());
    switch (random().nextInt(3)) {
      case 0 -> both(lift, cancel);
      case 1 -> lift.run();
      default -> {
        cancel.run();
        lift.run();
      }
    }
    probe(s, 1);
    lookup(s);
    ask("request", s, "GET", "/v1/erasures/" + request[0], null);
  }

  static void overview() {
    nap(200);
    switch (random().nextInt(5)) {
      case 0 -> ask("counts", null, "GET", "/v1/erasures/counts", null);
      case 1 -> ask("health", null, "GET", "/v1/health", null);
      case 2 -> {
        String s = "l" + skew(LIVE);
        export(s);
      }
      case 3 ->
          ask(
              "erasures",
              null,
              "GET",
              "/v1/erasures?limit=20" + any(List.of("", "&state=partial", "&state=complete")),
              null);
      default -> {
        String st = any(stores);
        if (kind.get(st).equals("queue")) pages("dead", st, null, anyShard(st), 1000);
      }
    }
  }

  private Erasures() {}
}
