package dev.cenotaph.engines.repeats;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import dev.cenotaph.engines.format.SavedRefusal;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The audit events of the refused writes that their senders have yet to settle. */
final class RefusedWrites {
  /** The table has one entry for each this many bytes of the senders' budget. */
  private static final int BUDGET_BYTES_EACH = 256;

  /** A sender that has had no refusal for this long is taken to have gone. */
  private static final Duration IDLE = Duration.ofSeconds(30);

  private final long room;
  private final Ticker clock;
  private final long idleNanos;
  private final Map<Long, Long> lastAddedNanos = new HashMap<>();
  private final Map<Long, NavigableMap<Long, Refused>> idlestFirst = new LinkedHashMap<>();
  private int size;

  // A batch's writes share a sender, so only the first looks up between which ids its refusals lie.
  private boolean knowsSpan;
  private long spanSender;
  private long lowestId;
  private long highestId;

  RefusedWrites(StoredWrites.Bounds bounds) {
    room = bounds.senderBytes() / BUDGET_BYTES_EACH;
    clock = bounds.keys().clock();
    idleNanos = Comparators.min(IDLE, bounds.keys().kept()).toNanos();
  }

  /** Whether so many more can be added, at the cost of no sender that may still send again. */
  boolean hasRoomFor(int more) {
    if (size + more <= room) {
      return true;
    }
    Long idlest = Iterables.getFirst(idlestFirst.keySet(), null);
    long now = clock.read();
    return idlest != null && now - lastAddedNanos.getOrDefault(idlest, now) >= idleNanos;
  }

  @Nullable Refused get(Sender sender, long id) {
    findSpan(sender.getId());
    NavigableMap<Long, Refused> byId = id > highestId ? null : idlestFirst.get(sender.getId());
    return byId == null ? null : byId.get(id);
  }

  private void findSpan(long sender) {
    if (!knowsSpan || sender != spanSender) {
      NavigableMap<Long, Refused> byId = size == 0 ? null : idlestFirst.get(sender);
      knowsSpan = true;
      spanSender = sender;
      lowestId = byId == null ? Long.MAX_VALUE : byId.firstKey();
      highestId = byId == null ? Long.MIN_VALUE : byId.lastKey();
    }
  }

  /** Returns the one that had to go for lack of room, if any. */
  @Nullable SavedRefusal add(long sender, long id, Refused event) {
    NavigableMap<Long, Refused> byId = idlestFirst.remove(sender);
    byId = byId == null ? new TreeMap<>() : byId;
    idlestFirst.put(sender, byId);
    lastAddedNanos.put(sender, clock.read());
    knowsSpan = false;
    size += byId.put(id, event) == null ? 1 : 0;
    if (size <= room) {
      return null;
    }
    var idlest = idlestFirst.entrySet().iterator().next();
    var lowest = idlest.getValue().firstEntry();
    dropThrough(idlest.getKey(), lowest.getKey());
    return saved(idlest.getKey(), lowest.getKey(), lowest.getValue());
  }

  void dropThrough(long sender, long id) {
    findSpan(sender);
    if (id < lowestId) {
      return;
    }
    knowsSpan = false;
    NavigableMap<Long, Refused> byId = idlestFirst.get(sender);
    while (byId != null && !byId.isEmpty() && byId.firstKey() <= id) {
      byId.pollFirstEntry();
      size--;
    }
    if (byId != null && byId.isEmpty()) {
      idlestFirst.remove(sender);
      lastAddedNanos.remove(sender);
    }
  }

  void copyTo(RefusedWrites empty) {
    idlestFirst.forEach((sender, byId) -> empty.idlestFirst.put(sender, new TreeMap<>(byId)));
    empty.lastAddedNanos.putAll(lastAddedNanos);
    empty.size = size;
  }

  void save(SavedWrites.Builder into) {
    idlestFirst.forEach(
        (sender, byId) -> byId.forEach((id, event) -> into.addRefusals(saved(sender, id, event))));
  }

  private static SavedRefusal saved(long sender, long id, Refused event) {
    return SavedRefusal.newBuilder().setSender(sender).setId(id).setEvent(event).build();
  }
}
