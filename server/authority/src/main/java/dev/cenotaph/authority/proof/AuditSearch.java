package dev.cenotaph.authority.proof;

import com.google.common.primitives.Longs;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import dev.cenotaph.protocol.Limits;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Searches the audit trail. Each log keeps its own order, and timestamps decide only how the logs
 * are interleaved. The cursor holds a position in each, so a wrong clock can misplace an entry but
 * cannot drop or repeat one.
 */
record AuditSearch(AuditTrail trail) implements Handler {
  @Override
  public void handle(Context context) {
    Calls.allowParameters(
        context, "subject", "store", "type", "refused_by", "since", "until", "cursor", "limit");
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
    // Actions last, so that they include the end of each hold that began one of these erasures.
    logs.get(Log.FENCES.index).peek();
    Calls.await(trail.authority().controls().onceAudited(true));
    trail.catchUp();

    List<Map<String, @Nullable Object>> items = new ArrayList<>();
    boolean ended = false;
    while (!ended && items.size() < limit && logs.stream().noneMatch(Matches::gaveUp)) {
      Matches earliest = causeFirst(earliest(logs), logs.get(Log.ACTIONS.index));
      if (earliest == null) {
        ended = true;
      } else {
        items.add(earliest.take().json());
      }
    }
    long[] next = logs.stream().mapToLong(Matches::cursor).toArray();
    Bodies.write(context, new Listing<>(items, ended ? null : Longs.join("-", next)));
  }

  /**
   * An erasure that waited for a hold begins in the command that ends the hold, so their times
   * cannot order them.
   */
  private @Nullable Matches causeFirst(@Nullable Matches earliest, Matches actions) {
    Entry next = earliest == null ? null : earliest.peek();
    Entry action = actions.peek();
    boolean caused =
        next != null
            && action != null
            && next.type().equals("erasure_requested")
            && trail.notes(notes -> startedBy(notes, action.position(), next));
    return caused ? actions : earliest;
  }

  /** Whether an action at or after a position says that it started the erasure. */
  private static boolean startedBy(Notes notes, long from, Entry erasure) {
    String id = String.valueOf(erasure.json().get("erasure_id"));
    return notes.actions(erasure.subject(), from - 1, Limits.PAGE_ROWS).values().stream()
        .anyMatch(action -> id.equals(action.getDetailsMap().get("started_erasure_id")));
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
