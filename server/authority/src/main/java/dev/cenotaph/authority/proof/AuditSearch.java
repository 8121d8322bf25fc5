package dev.cenotaph.authority.proof;

import com.google.common.primitives.Longs;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches the audit trail. Each log keeps its own order, and times only interleave them. The
 * cursor holds a position in each, so a wrong clock can misplace an entry but cannot drop or repeat
 * one.
 */
record AuditSearch(Trail trail) implements Handler {
  @Override
  public void handle(Context context) {
    Calls.allowParameters(context, "subject", "store", "type", "since", "until", "cursor", "limit");
    Filter filter = Filter.of(context);
    int limit = Calls.limit(context);
    long[] cursor = Calls.cursor(context, Log.values().length);
    trail.catchUp();
    List<Matches> logs =
        Arrays.stream(Log.values())
            .map(log -> new Matches(trail, log, filter, cursor[log.index], limit))
            .toList();
    // Refusals first, so that the erasure behind each is in the fence log when that is read.
    logs.get(Log.REFUSALS.index).peek();

    List<Map<String, @Nullable Object>> items = new ArrayList<>();
    boolean ended = false;
    while (!ended && items.size() < limit && logs.stream().noneMatch(Matches::gaveUp)) {
      Matches earliest = earliest(logs);
      if (earliest == null) {
        ended = true;
      } else {
        items.add(earliest.take().json());
      }
    }
    long[] next = logs.stream().mapToLong(Matches::cursor).toArray();
    Bodies.write(context, new Listing<>(items, ended ? null : Longs.join("-", next)));
  }

  private static @Nullable Matches earliest(List<Matches> logs) {
    Matches earliest = null;
    long earliestMs = 0;
    for (Matches log : logs) {
      Entry next = log.peek();
      if (next != null && (earliest == null || next.atMs() < earliestMs)) {
        earliest = log;
        earliestMs = next.atMs();
      }
    }
    return earliest;
  }
}
