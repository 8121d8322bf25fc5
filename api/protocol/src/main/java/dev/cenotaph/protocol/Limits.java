package dev.cenotaph.protocol;

/** The sizes that clients and servers agree on. */
public final class Limits {
  /** The largest value outside a blob store, and the largest that travels inside one message. */
  public static final int VALUE_BYTES = 1 << 20;

  public static final int BLOB_BYTES = 64 << 20;
  public static final int MESSAGE_BYTES = 16 << 20;

  /** Roughly what the objects around a write occupy in a node. It counts beside its length. */
  public static final int WRITE_OVERHEAD_BYTES = 256;

  public static final int PAGE_ROWS = 1000;
  public static final int SUBJECTS_PER_CALL = 10_000;

  /** How far past every known offset a store's log starts if it replaces one that was lost. */
  public static final long OFFSETS_SKIPPED_BY_LOSS = 1L << 40;

  private Limits() {}
}
