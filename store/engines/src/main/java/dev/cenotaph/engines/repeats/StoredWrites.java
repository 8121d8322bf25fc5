package dev.cenotaph.engines.repeats;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.WireFormat;
import dev.cenotaph.core.Contents;
import dev.cenotaph.engines.format.SavedKey;
import dev.cenotaph.engines.format.SavedWrites;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.protocol.v1.Sender;
import java.io.IOException;

/**
 * The stamps of a shard's recent writes. Adding one again does no harm, so a saved table may be
 * ahead of the point from which the log is replayed. Not thread-safe.
 */
public final class StoredWrites {
  /**
   * How much is remembered.
   *
   * @param senderBytes the memory for all senders together
   * @param idsPerSender how far behind its newest write a sender may resend
   */
  public record Bounds(long senderBytes, int idsPerSender, KeyBounds keys) {
    /** About 50,000 senders in 8 MiB. */
    public static final Bounds DEFAULT = new Bounds(8 << 20, 1 << 23, KeyBounds.DEFAULT);
  }

  private static final int WRITE_BYTES = 1 << 16;

  private final Bounds bounds;
  private final Senders senders;
  private final RecentKeys keys;

  public StoredWrites(Bounds bounds) {
    this.bounds = bounds;
    senders = new Senders(bounds);
    keys = new RecentKeys(bounds.keys());
  }

  public StoredWrites(Bounds bounds, SavedWrites saved) {
    this(bounds);
    senders.load(saved);
    saved.getKeysList().forEach(keys::load);
  }

  /** Reads what {@link #encoded} wrote, a key at a time. The keys come after the other fields. */
  public static StoredWrites parse(Bounds bounds, byte[] encoded) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(encoded);
    int keysStart = 0;
    int tag = in.readTag();
    while (tag != 0 && WireFormat.getTagFieldNumber(tag) != SavedWrites.KEYS_FIELD_NUMBER) {
      in.skipField(tag);
      keysStart = in.getTotalBytesRead();
      tag = in.readTag();
    }
    StoredWrites table =
        new StoredWrites(bounds, SavedWrites.parser().parseFrom(encoded, 0, keysStart));
    for (; tag != 0; tag = in.readTag()) {
      table.keys.load(in.readMessage(SavedKey.parser(), ExtensionRegistryLite.getEmptyRegistry()));
    }
    return table;
  }

  public Verdict judge(Stamp stamp) {
    if (stamp.key() != null && keys.containsName(stamp.key())) {
      return keys.contains(stamp.key()) ? Verdict.STORED : Verdict.KEY_REUSED;
    }
    Sender sender = stamp.sender();
    Verdict verdict = sender == null ? Verdict.NEW : senders.judge(sender, stamp.id());
    return verdict == Verdict.NEW && stamp.key() != null && keys.full() ? Verdict.NO_ROOM : verdict;
  }

  /** The earliest start with which a sender that was {@link Verdict#DOUBTED} is believed. */
  public long restartAtMs(Sender sender) {
    return senders.restartAtMs(sender);
  }

  public void add(Stamp stamp) {
    if (stamp.sender() != null) {
      senders.add(stamp.sender(), stamp.id());
    }
    if (stamp.key() != null) {
      keys.add(stamp.key());
    }
  }

  /**
   * Drops the keys of erased generations, and says whether there were any. The gate refuses their
   * writes for good, so they are not needed.
   */
  public boolean purge(Tombstones tombstones) {
    return keys.purge(tombstones);
  }

  public StoredWrites copy() {
    StoredWrites copy = new StoredWrites(bounds);
    senders.copyTo(copy.senders);
    keys.copyTo(copy.keys);
    return copy;
  }

  public SavedWrites toMessage() {
    SavedWrites.Builder saved = withoutKeys();
    keys.toSave().forEach(saved::addKeys);
    return saved.build();
  }

  /**
   * The bytes of {@link #toMessage}, which as one message would take several times the table's
   * memory. The table must not change while they are in use.
   */
  public Contents encoded() {
    SavedWrites head = withoutKeys().build();
    Iterable<SavedKey> saved = keys.toSave();
    return out -> {
      CodedOutputStream coded = CodedOutputStream.newInstance(out, WRITE_BYTES);
      head.writeTo(coded);
      for (SavedKey key : saved) {
        coded.writeMessage(SavedWrites.KEYS_FIELD_NUMBER, key);
      }
      coded.flush();
    };
  }

  private SavedWrites.Builder withoutKeys() {
    SavedWrites.Builder saved = SavedWrites.newBuilder();
    senders.save(saved);
    return saved;
  }
}
