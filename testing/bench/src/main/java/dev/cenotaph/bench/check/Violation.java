package dev.cenotaph.bench.check;

import java.util.Locale;

/** The ways in which a history can break a promise. */
public enum Violation {
  /** A write sent after an erasure's acknowledgement was accepted at an older generation. */
  STALE_WRITE_ACCEPTED,
  /** A read, job, export or scan asked for after the acknowledgement held an erased row. */
  ERASED_DATA_SERVED,
  /** Two requests for one tombstone were given different erasures. */
  ERASURE_DUPLICATED,
  /** An erasure was complete although a node that must confirm it had been down since before it. */
  COMPLETE_WHILE_STORE_DOWN,
  /** A partial erasure did not name a store whose node had been down since before it. */
  PENDING_STORE_NOT_NAMED,
  /** A raw count found erased rows after the erasure was complete, or that store had confirmed. */
  ROWS_AFTER_COMPLETE,
  /** A patrol or recheck found rows of a confirmed erasure. The bench plants none. */
  ERASURE_LAPSED,
  /** A store is said to have purged an erasure that it had not yet verified. */
  PURGED_BEFORE_VERIFIED,
  /** A refusal has no audit event, or one that says something else. */
  REFUSAL_NOT_AUDITED,
  /** An audit event is repeated, or belongs to no refusal and no unanswered write. */
  AUDIT_WITHOUT_REFUSAL,
  /** A subject has more or fewer records of intent than erasures. */
  INTENT_MISSING,
  /** A certificate does not verify, or says something that the history does not. */
  CERTIFICATE_WRONG,
  /** The audit export does not verify, or lacks events that were listed before it. */
  AUDIT_EXPORT_BROKEN,
  /** A live subject's acknowledged write is gone, or an older value is back in its place. */
  ACKNOWLEDGED_WRITE_LOST,
  /** A log record or job is there more often than the app itself sent it. */
  WRITE_STORED_TWICE,
  /** A job was handed out, or was still queued, after its acknowledgement was confirmed. */
  ACKNOWLEDGED_JOB_RETURNED,
  /** At the end, one of a shard's copies counted other rows than its primary gave the scan. */
  COPIES_DIFFER,
  /** A read lacked a live row, or had an older value, after the write had been acknowledged. */
  STALE_READ,
  /** A row that no write accounts for: changed, made up, or under a key that has another. */
  ROW_CHANGED,
  /** A row comes from a write that was refused or turned away. */
  REFUSED_WRITE_VISIBLE,
  /** A write at the subject's live generation was refused, other than as unverified. */
  LIVE_WRITE_REFUSED;

  /** The name in the report. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
