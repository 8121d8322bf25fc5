package load;

import static load.Calls.*;
import static load.Writes.*;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.Job;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.WorkerListener;
import dev.cenotaph.client.WorkerOptions;
import dev.cenotaph.client.Workers;
import dev.cenotaph.client.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Callers that take jobs. */
final class Jobs {
  /** A job's handler under {@link Workers}: two writes to one row of another store. */
  static CompletionStage<?> handle(String queue, Job job) {
    long id = idOf(job.value().toByteArray(), job.subject());
    var m = op("take", "via", "workers", "st", queue, "vis", 5000);
    m.put("t0", job.requestedAtNanos() / 1000);
    save(
        m,
        "rows",
        List.of(
            List.of(id, job.subject(), job.key(), job.generation(), job.id(), job.deliveries())));
    if (id % 200 == 0 || job.subject().charAt(0) == 'o')
      return CompletableFuture.failedFuture(new RuntimeException("poison", null, false, false) {});
    save(op("ack", "via", "workers", "st", queue, "jobs", List.of(id)), "code", 0);
    String st = any(writable);
    if (kind.get(st).equals("queue") || job.subject().charAt(0) == 'b')
      return CompletableFuture.completedFuture(null);
    return CompletableFuture.supplyAsync(
            () -> 0,
            CompletableFuture.delayedExecutor(random().nextInt(300), TimeUnit.MILLISECONDS))
        .thenCompose(
            z -> {
              long first = ids.addAndGet(2) - 1;
              save(op("pair", "ids", List.of(first, first + 1)));
              return CompletableFuture.allOf(
                  job.put(app.store(st), "j", ByteString.copyFrom(value(first, job.subject(), 3))),
                  job.put(
                      app.store(st), "j", ByteString.copyFrom(value(first + 1, job.subject(), 3))));
            });
  }

  static Workers workers(String queue) {
    return Workers.start(
        app.store(queue),
        new WorkerOptions(
            4,
            Duration.ofSeconds(5),
            Executors.newCachedThreadPool(),
            new WorkerListener() {
              public Consumer<Outcome> sending(String st, Write w) {
                var m =
                    op(
                        "write",
                        "via",
                        "java",
                        "st",
                        st,
                        "s",
                        w.subject(),
                        "g",
                        w.generation(),
                        "k",
                        w.key(),
                        "id",
                        idOf(w.value().toByteArray(), w.subject()),
                        "del",
                        false);
                return o -> ended(m, o);
              }

              public void acknowledged(Job job) {
                save(
                    op(
                        "ack",
                        "via",
                        "workers",
                        "st",
                        queue,
                        "jobs",
                        List.of(idOf(job.value().toByteArray(), job.subject()))),
                    "code",
                    200);
              }
            }),
        job -> handle(queue, job));
  }

  static void worker(String st) throws Exception {
    int sh = anyShard(st);
    boolean java = chance(.5);
    int visible = chance(.5) ? 300 : 4000, max = 1 + random().nextInt(40);
    var m = op("take", "via", java ? "java" : "http", "st", st, "sh", sh, "vis", visible);
    List<List<Object>> rows = new ArrayList<>();
    try {
      if (java)
        app.store(st)
            .take(sh, max, Duration.ofMillis(visible), Duration.ofMillis(300))
            .get(40, TimeUnit.SECONDS)
            .forEach(x -> rows.add(row(x)));
      else {
        Reply x =
            store(
                st,
                sh,
                "POST",
                "/v1/jobs/take?shard=" + sh,
                JSON.writeValueAsBytes(
                    Map.of("max", max, "visibility_s", visible / 1000.0, "wait_s", .3)),
                m);
        if (x.code() != 200) {
          save(m, "code", x.code(), "err", x.why());
          return;
        }
        x.json().get("items").forEach(i -> rows.add(row(i, null)));
      }
      save(m, "rows", rows);
    } catch (Exception e) {
      save(m, "err", err(e));
      nap(50);
      return;
    }
    nap(chance(.02) ? 2500 : 20);
    // One job in 200 is poison, and is never acknowledged. Jobs of one-shot subjects are left for
    // the sweep.
    rows.removeIf(
        x -> (Long) x.get(0) % 200 == 0 || chance(.03) || ((String) x.get(1)).charAt(0) == 'o');
    if (rows.isEmpty()) return;
    if (chance(.7)) {
      var a = op("ack", "via", "java", "st", st, "jobs", rows.stream().map(x -> x.get(0)).toList());
      try {
        app2.store(st)
            .ack(sh, rows.stream().map(x -> (Long) x.get(4)).toList())
            .get(40, TimeUnit.SECONDS);
        save(a, "code", 200);
      } catch (Exception e) {
        save(a, "code", err(e).contains("NOT_FOUND") ? 404 : 0, "err", err(e));
      }
    } else
      for (var job : rows.subList(0, Math.min(10, rows.size()))) {
        var a = op("ack", "via", "http", "st", st, "jobs", List.of(job.get(0)));
        Reply x =
            store(
                st,
                sh,
                "POST",
                "/v1/jobs/" + Long.toUnsignedString((Long) job.get(4)) + "/ack?shard=" + sh,
                null,
                a);
        save(a, "code", x.code(), "err", x.code() == 200 ? null : x.why());
      }
  }

  private Jobs() {}
}
