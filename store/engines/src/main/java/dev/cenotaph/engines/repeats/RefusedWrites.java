package dev.cenotaph.engines.repeats;

import dev.cenotaph.engines.format.SavedRefusal;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.protocol.v1.Sender;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The audit events of the refused writes that their senders have yet to settle. */
final class RefusedWrites {
  /** The table has one entry for each this many bytes of the senders' budget. */
  private static final int BUDGET_BYTES_EACH = 256;

  private final long room;
  private final Map<Long, NavigableMap<Long, Refused>> idlestFirst = new LinkedHashMap<>();
  private int size;

  RefusedWrites(StoredWrites.Bounds bounds) {
    room = bounds.senderBytes() / BUDGET_BYTES_EACH;
  }

  @Nullable Refused get(Sender sender, long id) {
    NavigableMap<Long, Refused> byId = size == 0 ? null : idlestFirst.get(sender.getId());
    return byId == null ? null : byId.get(id);
  }

  /** Returns the one that had to go for lack of room, if any. */
  @Nullable SavedRefusal add(long sender, long id, Refused event) {
    NavigableMap<Long, Refused> byId = idlestFirst.remove(sender);
    byId = byId == null ? new TreeMap<>() : byId;
    idlestFirst.put(sender, byId);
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
    NavigableMap<Long, Refused> byId = size == 0 ? null : idlestFirst.get(sender);
    while (byId != null && !byId.isEmpty() && byId.firstKey() <= id) {
      byId.pollFirstEntry();
      size--;
    }
    if (byId != null && byId.isEmpty()) {
      idlestFirst.remove(sender);
    }
  }

  void copyTo(RefusedWrites empty) {
    idlestFirst.forEach((sender, byId) -> empty.idlestFirst.put(sender, new TreeMap<>(byId)));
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
