package dev.cenotaph.authority.state;

/**
 * When calls about a subject were last judged, apart from erasures that made a tombstone.
 *
 * @param last the revision, or 0
 * @param spared the same for reopenings, holds and cancellations alone
 * @param repeated whether any call has asked for an erasure and made no tombstone
 */
public record SubjectCalls(long last, long spared, boolean repeated) {
  static final String SUBJECT = "subject ";
  static final String SPARED = "spared ";
  static final String REPEATED = "repeated ";

  public static SubjectCalls of(View view, String subject) {
    ControlRecords records = view.controls().records();
    return new SubjectCalls(
        records.stampOf(SUBJECT + subject),
        records.stampOf(SPARED + subject),
        records.stampOf(REPEATED + subject) > 0);
  }

  /** Whether the last of them asked for an erasure, after a revision. */
  public boolean endInErasureAfter(long revision) {
    return last > revision && last > spared;
  }
}
