package dev.cenotaph.simulation.world;

/** The named invariants. A run ends at the first that breaks. */
public enum Promise {
  /** No store accepts a tombstone's generation, or one older than any that a client was told. */
  NO_WRITE_AFTER_ERASURE,
  /** No read shows a generation older than any that a client was told before the read was sent. */
  NO_READ_AFTER_ERASURE,
  /** A store that has confirmed holds none of the rows, in memory or on disk. */
  COMPLETE_MEANS_ZERO,
  /** A process that holds a complete erasure's rows, as after a restore, serves nothing. */
  RESTORED_SERVES_NOTHING,
  /** An erasure lists every store that it must, and waits for none that has confirmed. */
  PARTIAL_NAMES_THE_PENDING,
  /** A refusal is durable before it is answered, and ends up in the audit log once, unchanged. */
  REFUSAL_IS_AUDITED,
  REFUSED_WRITE_LEAVES_NOTHING,
  /** A live subject's write at the right generation is never called erased, stale or future. */
  BYSTANDERS_WRITE,
  /** An accepted write stays until its generation is erased. */
  NO_WRITE_IS_LOST,
  /** An engine gets each record once, with the value that was written. */
  RECORD_IS_APPLIED_ONCE,
  /** No primary serves on a log that lacks a write which the authority had recorded. */
  SHORT_LOG_STAYS_OUT,
  /** A primary stays out only if its log was taken or outrun. No crash, trim or purge does that. */
  SOUND_LOG_SERVES,
  /** No write is confirmed, or reaches any engine, before two copies have synced it. */
  COMMITTED_IS_ON_TWO_DISKS,
  /** Engines never get two different records at one offset of a shard. */
  ONE_RECORD_AT_AN_OFFSET,
  /** A shard stops only when a member of its in-sync set has lost its disk, and it says why. */
  STOPS_ONLY_FOR_A_LOST_DISK,
  NO_TAKEOVER_WITHOUT_A_FAULT,
  /** Once faults heal, a replica or a copy holds no live row that its primary lacks. */
  REPLICA_MATCHES_PRIMARY,
  /** A crash takes from a replica no record that it had applied. */
  REPLICA_KEEPS_WHAT_IT_APPLIED,
  /** A generation rises only if an operator asked for that very step, and the intent is saved. */
  ONLY_WHAT_WAS_ASKED,
  /** Neither a generation nor an erasure's id that was told is ever taken back. */
  TOMBSTONE_IS_NEVER_FORGOTTEN,
  /** A subject under an acknowledged hold is not erased, even by an authority on old disks. */
  HOLD_IS_NEVER_FORGOTTEN,
  /** No two authority members commit different entries at one index. */
  COMMITTED_IS_FOREVER,
  /** Every authority member, in every life, has the same audit trail, which only grows. */
  ONE_AUDIT_CHAIN,
  /**
   * No store reports divergence, unless the whole authority was put back on old disks, and no
   * erasure lapses unless a row was planted.
   */
  NO_FALSE_ALARM,
  /** The patrol removes no row before the authority has recorded a lapse for it. */
  FIND_IS_ON_RECORD,
  /** After a find, a store is not shown as verified while rows planted with it remain. */
  LAPSE_ENDS_CLEAN,
  /** Once faults heal, every planted row goes, indexed or not, on whichever shard it lies. */
  PLANTED_ROW_IS_SWEPT,
  /** A store that is shown as purged is verified, and its files hold no bytes of the rows. */
  PURGED_MEANS_GONE,
  /** No task throws, and no call fails in a way that its contract does not list. */
  NO_CRASH,
  /** Once faults heal, erasures complete, spools empty, replicas catch up and all nodes serve. */
  CONVERGES
}
