package dev.cenotaph.authority.state;

/**
 * When calls about a subject were last judged, apart from erasures that made a tombstone.
 *
 * @param last the revision, or 0
 * @param spared the same for reopenings, holds and cancellations alone
 */
public record SubjectCalls(long last, long spared) {
  static final String SUBJECT = "subject ";
  static final String SPARED = "spared ";

  public static SubjectCalls of(View view, String subject) {
    ControlRecords records = view.controls().records();
    return new SubjectCalls(records.stampOf(SUBJECT + subject), records.stampOf(SPARED + subject));
  }

  /** Whether the last of them asked for an erasure, after a revision. */
  public boolean endInErasureAfter(long revision) {
    return last > revision && last > spared;
  }
}
