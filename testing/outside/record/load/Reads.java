package load;

import static load.Calls.*;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.client.StoreClient;
import dev.cenotaph.protocol.v1.RowPage;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Callers that read. */
final class Reads {
  /** Follows each shard of an append log by offset, through splits, as docs/splitting.md says. */
  static final Map<String, Map<Integer, long[]>> tails = new ConcurrentHashMap<>();

  static boolean tail(String st) {
    nap(run ? 60 : 5);
    Map<Integer, long[]> at =
        tails.computeIfAbsent(
            st,
            k -> {
              Map<Integer, long[]> x = new TreeMap<>();
              int[] m = moduli.get(st);
              for (int i = 0; i < m.length; i++) x.put(i, new long[] {m[i], 0});
              return x;
            });
    boolean done = true;
    for (int sh : List.copyOf(at.keySet())) {
      long[] place = at.get(sh);
      if (moduli.get(st)[sh] > place[0]) {
        at.put(sh + (int) place[0], new long[] {2 * place[0], place[1]});
        place[0] *= 2;
        done = false;
      }
      var m = op("tail", "st", st, "sh", sh, "mod", place[0], "cursor", place[1]);
      Reply x =
          store(
              st,
              sh,
              "GET",
              "/v1/rows?limit=1000&shard=" + sh + "&modulus=" + place[0] + "&cursor=" + place[1],
              null,
              m);
      if (x.code() != 200) {
        save(m, "code", x.code(), "err", x.why());
        done = false;
        continue;
      }
      JsonNode page = x.json();
      List<Object> rows = new ArrayList<>();
      page.get("items")
          .forEach(
              i -> {
                if (!Flood.owns(i.get("subject").asText())) rows.add(row(i, null));
                place[1] = i.get("offset").asLong();
              });
      if (page.hasNonNull("next")) place[1] = Long.parseLong(page.get("next").asText());
      done &= page.get("items").isEmpty() && !page.hasNonNull("next");
      if (!rows.isEmpty()) save(m, "rows", rows);
    }
    return done;
  }

  /**
   * Scans a whole store slowly with the Java client. It keeps its cursor through failures, and
   * changes clients between pages.
   */
  static void slowScan() {
    String st = any(stores), cursor = "";
    var m = op("scan", "via", "java", "st", st, "sh", 0, "mod", 1, "slow", true);
    List<Object> rows = new ArrayList<>();
    int limit = chance(.5) ? 300 : 1000;
    for (int n = 0; n < 2000 && going(); n++) {
      nap(150);
      try {
        RowPage page =
            (chance(.5) ? app : app2).store(st).scan(cursor, limit).get(40, TimeUnit.SECONDS);
        page.getRowsList()
            .forEach(
                x -> {
                  if (!Flood.owns(x.getSubject())) rows.add(row(x));
                });
        if ((cursor = page.getNext()).isEmpty()) {
          save(m, "rows", rows, "pages", n + 1);
          return;
        }
      } catch (Exception e) {
        save(op("page", "st", st, "cursor", cursor), "err", err(e));
        if (err(e).contains("INVALID")) return;
      }
    }
  }

  static void get(String st, String s, String k) {
    boolean java = chance(.5);
    var m = op("get", "via", java ? "java" : "http", "st", st, "s", s, "k", k);
    try {
      if (java) {
        var x = app.store(st).get(s, k).get(40, TimeUnit.SECONDS);
        save(m, "rows", x.isPresent() ? List.of(row(x.get())) : List.of());
      } else {
        Reply x = store(st, shard(st, s), "GET", "/v1/subjects/" + s + "/rows/" + k, null, m);
        if (x.code() == 200)
          save(
              m,
              "rows",
              List.of(List.of(x.body().length == 0 ? -1 : idOf(x.body(), s), s, k, 0, 0, 0)));
        else if (x.code() == 404) save(m, "rows", List.of());
        else save(m, "code", x.code(), "err", x.why());
      }
    } catch (Exception e) {
      save(m, "err", err(e));
      nap(50);
    }
  }

  /** Follows a listing to its end: name is list, scan or dead. */
  static boolean pages(String name, String st, String s, int sh, int limit) {
    Flood flood = name.equals("scan") ? floods.get(primaryOf.getOrDefault(st, st)) : null;
    Flood.Tally tally = flood == null ? null : flood.new Tally();
    boolean java = flood != null || chance(.5);
    var m =
        op(
            name,
            "via",
            java ? "java" : "http",
            "st",
            st,
            "s",
            s,
            "sh",
            sh,
            "mod",
            moduli.get(st)[sh],
            "limit",
            limit,
            "final",
            !run);
    int mod = (Integer) m.get("mod");
    if (java && name.equals("dead")) {
      m.put("sh", 0);
      m.put("mod", 1);
    }
    List<Object> rows = new ArrayList<>();
    String cursor = "";
    try {
      int n = 0;
      do {
        if (++n > 100_000) {
          save(m, "err", "ENDLESS");
          return false;
        }
        if (java) {
          StoreClient c = app.store(st);
          RowPage page =
              (name.equals("list")
                      ? c.list(s, cursor, limit)
                      : name.equals("scan")
                          ? c.scan(sh, mod, cursor, limit)
                          : c.deadLetters(cursor, limit))
                  .get(40, TimeUnit.SECONDS);
          page.getRowsList()
              .forEach(
                  x -> {
                    if (Flood.owns(x.getSubject())) tally.add(x);
                    else rows.add(row(x));
                  });
          cursor = page.getNext();
        } else {
          String path =
              name.equals("list")
                  ? "/v1/subjects/" + s + "/rows?"
                  : (name.equals("scan") ? "/v1/rows" : "/v1/jobs/dead")
                      + "?shard="
                      + sh
                      + "&modulus="
                      + mod
                      + "&";
          Reply x =
              store(
                  st,
                  sh,
                  "GET",
                  path
                      + "limit="
                      + limit
                      + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, "UTF-8")),
                  null,
                  m);
          if (x.code() != 200) {
            save(m, "code", x.code(), "err", x.why());
            return false;
          }
          JsonNode page = x.json();
          page.get("items").forEach(i -> rows.add(row(i, s)));
          cursor = page.get("next").isNull() ? "" : page.get("next").asText();
        }
      } while (!cursor.isEmpty());
      if (tally != null) m.put("flood", tally.compare(subject -> shard(st, subject) == sh));
      save(m, "rows", rows, "pages", n);
      return true;
    } catch (Exception e) {
      save(m, "err", err(e));
      nap(50);
      return false;
    }
  }

  static void list(String st, String s) {
    pages(
        "list",
        st,
        s,
        shard(st, s),
        chance(.2) && s.charAt(0) != 'b' ? 3 : chance(.5) ? 100 : 1000);
  }

  static void search(String st, String s) {
    boolean java = chance(.5);
    var m = op("search", "via", java ? "java" : "http", "st", st, "s", s);
    List<Object> rows = new ArrayList<>();
    try {
      if (java)
        app.store(st)
            .search("z" + s, 1000)
            .get(40, TimeUnit.SECONDS)
            .forEach(x -> rows.add(row(x)));
      else {
        int[] table = moduli.get(st);
        int sh = shard(st, s);
        if (!Arrays.equals(table, moduli.get(st))) return;
        Reply x =
            store(
                st,
                sh,
                "GET",
                "/v1/search?limit=1000&q=z" + s + "&shard=" + sh + "&modulus=" + table[sh],
                null,
                m);
        if (x.code() != 200) {
          save(m, "code", x.code(), "err", x.why());
          return;
        }
        x.json().get("items").forEach(i -> rows.add(row(i, s)));
      }
      save(m, "rows", rows);
    } catch (Exception e) {
      save(m, "err", err(e));
      nap(50);
    }
  }

  static void count(String st, String s, String node) {
    var m = op("count", "st", st, "s", s, "at", node);
    try {
      if (node == null) save(m, "n", app.store(st).count(s).get(3, TimeUnit.SECONDS));
      else if (chance(.5)) save(m, "n", app.store(st).count(s, node).get(3, TimeUnit.SECONDS));
      else {
        Reply x = http(url.get(node), "GET", "/v1/subjects/" + s + "/count", "auditor", null, 1500);
        if (x.code() == 200) save(m, "n", x.json().get("rows").asLong());
        else save(m, "code", x.code(), "err", x.why());
      }
    } catch (Exception e) {
      save(m, "err", err(e));
    }
  }

  static void export(String s) {
    var m = op("export", "s", s);
    Reply x =
        http(
            url.get(any(auth)),
            "GET",
            "/v1/subjects/" + s + "/export",
            "operator",
            null,
            patience());
    m.put("t1", now());
    if (x.code() != 200) {
      save(m, "code", x.code(), "err", x.why());
      return;
    }
    Map<String, List<Object>> by = new TreeMap<>();
    try {
      for (String line : new String(x.body()).split("\n"))
        if (!line.isBlank()) {
          JsonNode n = JSON.readTree(line);
          by.computeIfAbsent(n.get("store").asText(), k -> new ArrayList<>()).add(row(n, s));
        }
    } catch (Exception e) {
      save(m, "err", "GARBLED " + err(e));
      return;
    }
    save(m, "by", by);
  }

  static long lookup(String s) {
    long g = 0;
    if (chance(.5))
      g = ask("subject", s, "GET", "/v1/subjects/" + s, null).json().path("generation").asLong();
    else {
      var m = op("subject", "s", s, "via", "java");
      try {
        var x = app.authority().subject(s).get(30, TimeUnit.SECONDS);
        g = x.getGeneration();
        save(m, "code", 200, "body", Map.of("generation", g, "erased", x.getErased()));
      } catch (Exception e) {
        save(m, "code", 0, "err", err(e));
      }
    }
    if (g % 2 == 1) gens.merge(s, g, Math::max);
    return g;
  }

  private Reads() {}
}
