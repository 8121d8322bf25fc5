package dev.cenotaph.authority.api;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.cenotaph.authority.audit.AuditEvent;
import dev.cenotaph.authority.audit.AuditLog;
import dev.cenotaph.authority.service.Authority;
import dev.cenotaph.authority.state.Act;
import dev.cenotaph.http.Bodies;
import dev.cenotaph.http.Listing;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the audit trail, which has three sources: the registry, the fence log and the refusals.
 * Each keeps its own order, and times only interleave them. The cursor holds a position in each, so
 * a wrong clock can misplace an entry but cannot drop or repeat one.
 */
final class AuditListing implements Handler {
  private final Authority authority;
  private final AuditLog audit;

  AuditListing(Authority authority, AuditLog audit) {
    this.authority = authority;
    this.audit = audit;
  }

  @Override
  public void handle(Context context) {
    Calls.allowParameters(context, "subject", "cursor", "limit");
    String subject = Calls.subjectFilter(context);
    int limit = Calls.limit(context);
    long[] cursor = Calls.cursor(context, 3);
    // Refusals first, so that the erasure behind each is in the fence log when that is read.
    List<AuditEvent> refusals = Calls.await(audit.list(subject, cursor[2], limit));
    List<Act> acts = Calls.acts(authority, subject, cursor[1], limit);
    List<Deque<AuditItem>> sources =
        List.of(
            new ArrayDeque<>(subject.isEmpty() ? registry(cursor[0]) : List.of()),
            new ArrayDeque<>(Lists.transform(acts, AuditItem::of)),
            new ArrayDeque<>(Lists.transform(refusals, AuditItem::of)));

    List<Map<String, @Nullable Object>> items = new ArrayList<>();
    int source;
    while (items.size() < limit && (source = earliest(sources)) >= 0) {
      AuditItem item = sources.get(source).remove();
      cursor[source] = item.position();
      items.add(item.json());
    }
    String next = items.size() < limit ? null : Longs.join("-", cursor);
    Bodies.write(context, new Listing<>(items, next));
  }

  private List<AuditItem> registry(long afterPosition) {
    return AuditItem.ofRegistry(Calls.await(authority.stores())).stream()
        .skip(afterPosition)
        .toList();
  }

  /** The source whose next entry is the oldest, or -1 if all are empty. */
  private static int earliest(List<Deque<AuditItem>> sources) {
    return IntStream.range(0, sources.size())
        .filter(i -> !sources.get(i).isEmpty())
        .boxed()
        .min(Comparator.comparingLong(i -> sources.get(i).element().atMs()))
        .orElse(-1);
  }
}
