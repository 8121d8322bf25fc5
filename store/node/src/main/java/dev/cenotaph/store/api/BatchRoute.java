package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.UnsafeByteOperations;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.repeats.IdempotencyKey;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Problem;
import dev.cenotaph.http.Routes;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Rejection;
import dev.cenotaph.protocol.v1.TurnedAway;
import dev.cenotaph.store.Outcomes;
import dev.cenotaph.store.Write;
import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Many writes in one HTTP call. Each is judged by itself, but a malformed body stores none. */
record BatchRoute(Requests requests) {
  private static final int MOST_WRITES = 10_000;

  /** Roughly the length of one failure in the answer. */
  private static final int FAILURE_BYTES = 256;

  record Body(@Nullable List<@Nullable Entry> writes) {}

  @SuppressWarnings("ArrayRecordComponent") // Jackson reads base64 into an array.
  record Entry(
      @Nullable String subject,
      @Nullable Long generation,
      @Nullable String key,
      byte @Nullable [] value,
      @Nullable Boolean delete,
      @Nullable String idempotencyKey) {
    Write toWrite(int index) {
      checkArgument(
          Boolean.TRUE.equals(delete) == (value == null),
          "A write has either a \"value\" or \"delete\": true");
      long sent = Objects.requireNonNullElse(generation, Generations.MISSING);
      checkArgument(sent >= 0, "A generation cannot be negative");
      String flaw = idempotencyKey == null ? null : IdempotencyKey.flaw(idempotencyKey);
      checkArgument(flaw == null, flaw);
      return new Write(
          index,
          Ids.subject(Objects.requireNonNullElse(subject, "")),
          sent,
          Ids.key(Objects.requireNonNullElse(key, "")),
          value == null ? null : new Value.InMemory(UnsafeByteOperations.unsafeWrap(value)),
          null,
          idempotencyKey);
    }
  }

  record Answer(int accepted, List<Map<String, @Nullable Object>> failures) {}

  void write(Context call) throws IOException {
    List<Write> writes = parse(Bodies.read(call, Body.class).writes());
    Router router = requests.router();
    Map<Integer, List<Write>> byShard = new HashMap<>();
    for (Write write : writes) {
      byShard.computeIfAbsent(router.shardOf(write.subject()), any -> new ArrayList<>()).add(write);
    }
    Tally tally = new Tally(requests, Routes.standing(call), writes.size());
    byShard.forEach((shard, own) -> router.writer(shard).write(own, tally));
    AsyncReply.answer(
        call,
        tally.all,
        rejections -> (long) FAILURE_BYTES * rejections.size(),
        rejections -> answer(call, writes, rejections));
  }

  private static List<Write> parse(@Nullable List<@Nullable Entry> entries) {
    checkArgument(
        entries != null && !entries.isEmpty() && entries.size() <= MOST_WRITES,
        "\"writes\" must list from 1 to %s writes",
        MOST_WRITES);
    List<Write> writes = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      try {
        checkArgument(entry != null, "A write is a JSON object");
        writes.add(entry.toWrite(writes.size()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "field \"writes." + writes.size() + "\": " + e.getMessage(), e);
      }
    }
    return writes;
  }

  private void answer(Context call, List<Write> writes, Map<Integer, Rejection> rejections) {
    if (!rejections.isEmpty()) {
      Routes.recheck(call);
      call.status(207);
    }
    List<Map<String, @Nullable Object>> failures = new ArrayList<>();
    rejections.forEach(
        (index, rejection) -> {
          Problem problem =
              WriteRoutes.problem(requests.router(), writes.get(index).subject(), rejection);
          failures.add(problem.with("index", index).members());
        });
    Bodies.write(call, new Answer(writes.size() - failures.size(), failures));
  }

  /** Collects the rejections by index, until every write has its outcome. */
  private static final class Tally implements Outcomes {
    final CompletableFuture<Map<Integer, Rejection>> all = new CompletableFuture<>();
    private final Map<Integer, Rejection> rejections = new ConcurrentSkipListMap<>();
    private final Requests requests;
    private final BooleanSupplier tokenStands;
    private final AtomicInteger open;

    Tally(Requests requests, BooleanSupplier tokenStands, int writes) {
      this.requests = requests;
      this.tokenStands = tokenStands;
      open = new AtomicInteger(writes);
    }

    @Override
    public boolean permitted() {
      return tokenStands.getAsBoolean();
    }

    @Override
    public void accepted(List<Write> writes) {
      ended(writes.size());
    }

    @Override
    public void refused(Write write, Refused refused) {
      reject(List.of(write), Rejection.newBuilder().setRefused(refused).build());
    }

    @Override
    public void turnedAway(List<Write> writes, TurnedAway why) {
      requests.countTurnedAway(why, writes.size());
      reject(writes, Rejection.newBuilder().setTurnedAway(why).build());
    }

    private void reject(List<Write> writes, Rejection rejection) {
      writes.forEach(write -> rejections.put((int) write.id(), rejection));
      ended(writes.size());
    }

    private void ended(int writes) {
      if (open.addAndGet(-writes) == 0) {
        all.complete(rejections);
      }
    }
  }
}
