package dev.cenotaph.engines.repeats;

import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.protocol.v1.Sender;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The senders that wrote last, within a memory budget.
 *
 * <p>Of those that it has dropped it keeps only how late any of them started. A sender that is not
 * here, and started later than that, has stored nothing. This compares a sender's start with its
 * own earlier ones, so it holds whatever the senders' clocks say.
 */
final class Senders {
  /** Senders are grouped by id, so that one whose clock is far ahead casts doubt on few others. */
  private static final int GROUPS = 256;

  private final StoredWrites.Bounds bounds;
  private final Map<Long, SenderIds> idlestFirst = new LinkedHashMap<>(16, 0.75f, true);

  /** For each group, a time before which all its forgotten senders started. */
  private final long[] forgottenBeforeMs = new long[GROUPS];

  private long bytes;

  // A batch's writes share a sender, so only the first looks it up.
  private long latestId;
  private @Nullable SenderIds latest;

  Senders(StoredWrites.Bounds bounds) {
    this.bounds = bounds;
  }

  Verdict judge(Sender sender, long id) {
    SenderIds ids = find(sender);
    if (ids != null) {
      return ids.judge(sender, id);
    }
    return perhapsForgotten(sender) ? SenderIds.judgeUnknown(sender) : Verdict.NEW;
  }

  boolean knows(Sender sender) {
    return find(sender) != null;
  }

  boolean isSettled(Sender sender, long id) {
    SenderIds ids = find(sender);
    return ids != null && ids.isSettled(id);
  }

  long restartAtMs(Sender sender) {
    SenderIds ids = find(sender);
    return Math.max(
        forgottenBeforeMs[groupOf(sender.getId())], ids == null ? 0 : ids.startedAtMs() + 1);
  }

  void add(Sender sender, long id) {
    SenderIds ids = enrol(sender);
    bytes -= ids.bytes();
    ids.add(sender, id, bounds.idsPerSender());
    bytes += ids.bytes();
    makeRoom();
  }

  SenderIds enrol(Sender sender) {
    SenderIds ids = find(sender);
    if (ids == null) {
      ids = new SenderIds(sender, perhapsForgotten(sender));
      put(sender.getId(), ids);
      makeRoom();
    }
    return ids;
  }

  /** Nothing more is known of the sender's writes up to this one. */
  void forgetThrough(long sender, long id) {
    SenderIds ids = idlestFirst.get(sender);
    if (ids != null) {
      ids.forgetThrough(id);
    }
    // The look-up has made that sender the most recent, so the latest may be the next to go.
    latestId = sender;
    latest = ids;
  }

  private void makeRoom() {
    while (bytes > bounds.senderBytes() && idlestFirst.size() > 1) {
      forgetIdlest();
    }
  }

  void copyTo(Senders empty) {
    idlestFirst.forEach((id, ids) -> empty.put(id, new SenderIds(ids)));
    System.arraycopy(forgottenBeforeMs, 0, empty.forgottenBeforeMs, 0, GROUPS);
  }

  void save(SavedWrites.Builder saved) {
    idlestFirst.forEach((id, ids) -> saved.addSenders(ids.toMessage(id)));
    for (long ms : forgottenBeforeMs) {
      saved.addForgottenBeforeMs(ms);
    }
  }

  void load(SavedWrites saved) {
    saved.getSendersList().forEach(sender -> put(sender.getId(), new SenderIds(sender)));
    for (int group = 0; group < GROUPS; group++) {
      forgottenBeforeMs[group] = saved.getForgottenBeforeMs(group);
    }
  }

  private @Nullable SenderIds find(Sender sender) {
    if (sender.getId() != latestId) {
      latestId = sender.getId();
      latest = idlestFirst.get(latestId);
    }
    return latest;
  }

  private void put(long id, SenderIds ids) {
    idlestFirst.put(id, ids);
    bytes += ids.bytes();
    latestId = id;
    latest = ids;
  }

  private void forgetIdlest() {
    Iterator<Map.Entry<Long, SenderIds>> entries = idlestFirst.entrySet().iterator();
    Map.Entry<Long, SenderIds> idlest = entries.next();
    int group = groupOf(idlest.getKey());
    long startedAtMs = idlest.getValue().startedAtMs();
    forgottenBeforeMs[group] = Math.max(forgottenBeforeMs[group], startedAtMs + 1);
    bytes -= idlest.getValue().bytes();
    entries.remove();
  }

  private boolean perhapsForgotten(Sender sender) {
    return sender.getStartedAtMs() < forgottenBeforeMs[groupOf(sender.getId())];
  }

  static int groupOf(long senderId) {
    return Math.floorMod(senderId, GROUPS);
  }
}
