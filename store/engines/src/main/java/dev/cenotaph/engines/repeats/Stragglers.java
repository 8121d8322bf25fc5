package dev.cenotaph.engines.repeats;

import dev.cenotaph.engines.format.SavedStraggler;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.protocol.v1.Sender;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The senders that may still have a first sending on its way: those of whom a resend was stored, or
 * a write that passed over an id. They are few, so they can be kept long after the rest of what was
 * known of them. This is what lets a shard believe a forgotten sender that cannot restart.
 *
 * <p>Of those that it drops in turn it keeps, for each group, the latest start and the highest id.
 */
final class Stragglers {
  /** The table has one entry for each this many bytes of the senders' budget. */
  private static final int BUDGET_BYTES_EACH = 512;

  private final long room;
  private final Map<Long, SavedStraggler> oldestFirst = new LinkedHashMap<>();
  private final Map<Long, SavedStraggler> droppedByGroup = new HashMap<>();

  Stragglers(StoredWrites.Bounds bounds) {
    room = bounds.senderBytes() / BUDGET_BYTES_EACH;
  }

  /** Whether this first sending may have come after its own resend, or after a later write. */
  boolean mayBeLate(Sender sender, long id) {
    return covers(oldestFirst.get(sender.getId()), sender, id)
        || covers(droppedByGroup.get((long) Senders.groupOf(sender.getId())), sender, id);
  }

  private static boolean covers(@Nullable SavedStraggler known, Sender sender, long id) {
    return known != null
        && sender.getStartedAtMs() <= known.getStartedAtMs()
        && id <= known.getLateThrough();
  }

  void add(Sender sender, long id) {
    SavedStraggler added =
        SavedStraggler.newBuilder()
            .setId(sender.getId())
            .setStartedAtMs(sender.getStartedAtMs())
            .setLateThrough(id)
            .build();
    SavedStraggler before = oldestFirst.remove(sender.getId());
    oldestFirst.put(sender.getId(), before == null ? added : wider(before, added));
    if (oldestFirst.size() > room) {
      SavedStraggler oldest = oldestFirst.values().iterator().next();
      oldestFirst.remove(oldest.getId());
      long group = Senders.groupOf(oldest.getId());
      droppedByGroup.merge(group, oldest.toBuilder().setId(group).build(), Stragglers::wider);
    }
  }

  private static SavedStraggler wider(SavedStraggler one, SavedStraggler other) {
    return one.toBuilder()
        .setStartedAtMs(Math.max(one.getStartedAtMs(), other.getStartedAtMs()))
        .setLateThrough(Math.max(one.getLateThrough(), other.getLateThrough()))
        .build();
  }

  void copyTo(Stragglers empty) {
    empty.oldestFirst.putAll(oldestFirst);
    empty.droppedByGroup.putAll(droppedByGroup);
  }

  void save(SavedWrites.Builder saved) {
    saved.addAllStragglers(oldestFirst.values()).addAllDroppedStragglers(droppedByGroup.values());
  }

  void load(SavedWrites saved) {
    saved.getStragglersList().forEach(sender -> oldestFirst.put(sender.getId(), sender));
    saved.getDroppedStragglersList().forEach(group -> droppedByGroup.put(group.getId(), group));
  }
}
