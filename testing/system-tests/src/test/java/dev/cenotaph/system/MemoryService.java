package dev.cenotaph.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.Striped;
import dev.cenotaph.protocol.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A service's database, in memory, written from the manual. Each row is its write's generation. */
final class MemoryService {
  record Reply(int status, String body) {
    static Reply of(Object json) {
      return new Reply(200, Json.MAPPER.valueToTree(json).toString());
    }
  }

  record Backup(
      String mark, String progress, Map<String, Long> guards, Map<String, List<Long>> rows) {}

  /** Stands between the hubs and the database. It is given a call's path and the honest answer. */
  interface Tampering {
    Reply answer(String path, Supplier<Reply> honest);
  }

  final AtomicLong calls = new AtomicLong();
  final AtomicInteger largestBatch = new AtomicInteger();
  volatile Tampering tampering = (path, honest) -> honest.get();

  volatile boolean offersLocalFence;

  /** The name of its database's server, or null to show none, as a library of 0.6.0 does. */
  volatile String server;

  /** A subject whose open transaction makes each call that names it fail. */
  volatile String busy;

  /** As in MySQL, while a write of a local fence is open. */
  volatile boolean epochIsLocked;

  private final ReadWriteLock running = new ReentrantReadWriteLock(true);
  private final Striped<Lock> guardLocks = Striped.lazyWeakLock(4096);
  private final Map<String, Long> guards = new ConcurrentHashMap<>();
  private final Map<String, List<Long>> rows = new ConcurrentHashMap<>();
  private String mark = "";
  private String progress = "";

  /**
   * The transaction of a write that the gate has accepted. Returns false if the guard is higher.
   */
  boolean write(String subject, long generation, Runnable beforeCommit) {
    return transaction(
        () ->
            locked(
                subject,
                () -> {
                  if (guard(subject) > generation) {
                    return false;
                  }
                  if (guard(subject) < generation) {
                    rows.remove(subject);
                    guards.put(subject, generation);
                  }
                  beforeCommit.run();
                  plant(subject, generation);
                  return true;
                }));
  }

  /** Adds a row behind the back of the gate and the guard. */
  void plant(String subject, long generation) {
    rows.merge(
        subject,
        List.of(generation),
        (old, added) -> Stream.concat(old.stream(), added.stream()).toList());
  }

  List<Long> rows(String subject) {
    return rows.getOrDefault(subject, List.of());
  }

  long guard(String subject) {
    return guards.getOrDefault(subject, 1L);
  }

  /** What the service shows of a subject that the gate has found live at this generation. */
  List<Long> read(String subject, long generation) {
    return transaction(
        () ->
            locked(
                subject,
                () -> generation == 1 || guard(subject) == generation ? rows(subject) : List.of()));
  }

  Backup backup() {
    return holding(
        running.writeLock(),
        () -> new Backup(mark, progress, Map.copyOf(guards), Map.copyOf(rows)));
  }

  void restore(Backup backup) {
    holding(
        running.writeLock(),
        () -> {
          mark = backup.mark;
          progress = backup.progress;
          guards.clear();
          guards.putAll(backup.guards);
          rows.clear();
          rows.putAll(backup.rows);
          return true;
        });
  }

  Reply answer(String path, JsonNode body) {
    calls.incrementAndGet();
    return tampering.answer(
        path,
        () ->
            transaction(
                () ->
                    switch (path) {
                      case "/state" -> state();
                      case "/erase" -> erase(body);
                      case "/count" -> count(body);
                      case "/export" ->
                          export(body.get("subject").asText(), body.get("cursor").asText());
                      default -> new Reply(404, "");
                    }));
  }

  private synchronized Reply state() {
    Map<String, Object> state =
        new TreeMap<>(Map.of("protocol", 1, "level", "fenced", "mark", mark, "progress", progress));
    if (offersLocalFence) {
      Map<String, Object> local = new TreeMap<>(local());
      if (server != null) {
        local.put("server", server);
      }
      state.put("local", local);
    }
    return Reply.of(state);
  }

  /** The numbers of its local fence. */
  Map<String, Long> local() {
    return Map.of("epoch", guard(" epoch"), "guarded", guard(" guarded"));
  }

  private synchronized Reply erase(JsonNode call) {
    JsonNode local = call.path("local");
    if (!call.get("expect").asText().equals(mark)
        || (server != null && !local.path("server").asText(server).equals(server))
        || (local.has("from") && local.get("from").asLong() != guard(" guarded"))) {
      return new Reply(409, "");
    }
    if ((epochIsLocked && local.path("epoch").asLong() > guard(" epoch"))
        || call.get("targets").findValuesAsText("subject").contains(busy)) {
      return new Reply(500, "");
    }
    mark = call.get("mark").asText();
    progress = call.get("progress").asText();
    if (local.isObject()) {
      guards.merge(" epoch", local.get("epoch").asLong(), Math::max);
      guards.put(" guarded", local.get("guarded").asLong());
    }
    largestBatch.accumulateAndGet(call.get("targets").size(), Math::max);
    List<Object> results = new ArrayList<>();
    for (JsonNode target : call.get("targets")) {
      String subject = target.get("subject").asText();
      results.add(
          locked(
              subject,
              () -> erase(subject, target.get("generation").asLong(), call.get("limit").asInt())));
    }
    return Reply.of(Map.of("results", results));
  }

  private Object erase(String subject, long generation, int limit) {
    if (guard(subject) > generation) {
      return Map.of("status", "done", "removed", 0, "guard", guard(subject));
    }
    guards.put(subject, generation);
    List<Long> all = rows(subject);
    int removed = Math.min(limit, all.size());
    rows.put(subject, List.copyOf(all.subList(removed, all.size())));
    return Map.of("status", removed < limit ? "done" : "more", "removed", removed);
  }

  private Reply count(JsonNode call) {
    largestBatch.accumulateAndGet(call.get("subjects").size(), Math::max);
    List<Object> results = new ArrayList<>();
    for (JsonNode name : call.get("subjects")) {
      String subject = name.asText();
      results.add(
          locked(
              subject, () -> Map.of("rows", rows(subject).size(), "generation", guard(subject))));
    }
    return Reply.of(Map.of("results", results));
  }

  /** One row a page. */
  private Reply export(String subject, String cursor) {
    int at = cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
    int size = rows(subject).size();
    ObjectNode page =
        Json.MAPPER
            .createObjectNode()
            .put("generation", guard(subject))
            .put("next", at + 1 < size ? Integer.toString(at + 1) : null);
    var items = page.putArray("items");
    if (at < size) {
      items.addObject().put("key", "row-" + at).put("value", subject.getBytes(UTF_8));
    }
    return Reply.of(page);
  }

  private <T> T transaction(Supplier<T> work) {
    return holding(running.readLock(), work);
  }

  private <T> T locked(String subject, Supplier<T> work) {
    return holding(guardLocks.get(subject), work);
  }

  private static <T> T holding(Lock lock, Supplier<T> work) {
    lock.lock();
    try {
      return work.get();
    } finally {
      lock.unlock();
    }
  }
}
