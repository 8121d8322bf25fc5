package dev.cenotaph.bench.history;

import dev.cenotaph.protocol.v1.Reason;

/**
 * One thing that a client saw. Subjects and keys are numbers (see {@code Names}), and stores and
 * nodes are positions in the manifest's lists. Times are microseconds on the run's one clock: a
 * "sent" time is read before the request leaves, and any other after the answer has arrived.
 */
public sealed interface Event {
  /** The time of an answer that never came. */
  long NEVER = Long.MAX_VALUE;

  /** The node of a count in a history of format 1, and the stream of an unordered write. */
  int NONE = -1;

  int subject();

  /** What became of one attempt to write. */
  enum Outcome {
    ACCEPTED,
    /** The gate judged it, and a {@link Refused} has the details. */
    REFUSED,
    /** Turned away unjudged for lack of room, or never sent. */
    OVERLOADED,
    /** Turned away as malformed or misdirected, which no write of the bench is. */
    INVALID,
    /** No answer: it may have happened, and may still. */
    UNKNOWN
  }

  /**
   * One attempt, however often the client sent it. The bench's own retries share the id, from which
   * the value is derived.
   *
   * @param stream the client, if it promises to apply this key's writes in the order of their ids
   */
  record Write(
      int subject,
      int store,
      long generation,
      long id,
      long key,
      long sentUs,
      long doneUs,
      Outcome outcome,
      int stream)
      implements Event {
    public boolean mayHaveLanded() {
      return outcome == Outcome.ACCEPTED || outcome == Outcome.UNKNOWN;
    }
  }

  /** The client sent a write again, after a sending that the gate may have refused. */
  record Resent(int subject, int store, long generation) implements Event {}

  /** A refusal's identity and content, which the client and the audit log must agree on. */
  record Refusal(
      int node, long bootId, long sequence, Reason reason, long expected, long observed) {}

  /** A refusal as the client saw it. */
  record Refused(int subject, Refusal refusal, long doneUs) implements Event {}

  /** A client's refusal as the audit log has it. */
  record Audited(int subject, Refusal refusal) implements Event {}

  /** One attempt to erase, for the tombstone at {@code generation}. */
  record Erase(int subject, long generation, long erasureId, long sentUs, long ackedUs)
      implements Event {}

  /** The subject's first erasure was acknowledged and complete before any traffic. */
  record ErasedBefore(int subject) implements Event {}

  /** The first sight of an erasure as complete. */
  record Complete(int subject, long generation, long seenUs) implements Event {}

  /** A look at a partial erasure did not name this store as pending. */
  record Confirmed(int subject, int store, long generation, long seenUs) implements Event {}

  /** How many records of intent the audit log has for the subject at the end. */
  record Intents(int subject, long count) implements Event {}

  /** What the authority says of one erasure in one store at the end. A time of 0 means not yet. */
  record Standing(
      int subject, int store, long erasureId, long verifiedAtMs, long purgedAtMs, int lapses)
      implements Event {}

  /** What a certificate says. It is valid if its signature holds and it names this subject. */
  record Certified(
      int subject,
      boolean valid,
      long generation,
      long erasureId,
      long storesConfirmed,
      long refusedWrites)
      implements Event {}

  /**
   * The audit export's verdict and its refusals, beside those listed before it. It belongs to no
   * subject.
   */
  record Sealed(int subject, boolean valid, long refusals, long refusalsListed) implements Event {}

  /** The ways in which rows leave a store. */
  enum Via {
    READ,
    JOB,
    EXPORT
  }

  /** Rows were handed out, the oldest of this generation. */
  record Served(int subject, int store, Via via, long generation, long sentUs, long doneUs)
      implements Event {}

  /** A read said that these were all of the subject's rows. */
  record Listed(int subject, int store, int rows, long sentUs, long doneUs) implements Event {}

  /**
   * One copy's answer to a read of one key.
   *
   * @param generation 0 if it said that there is no such row
   */
  record Fetched(
      int subject, int node, long key, long generation, int digest, long sentUs, long doneUs)
      implements Event {}

  /** A job was handed out under this id, in answer to a request sent at this time. */
  record JobTaken(int subject, int store, long key, long jobId, long sentUs) implements Event {}

  /** The queue confirmed a job's acknowledgement. */
  record JobAcked(int subject, int store, long key, long jobId, long doneUs) implements Event {}

  /** A worker finished with a job, and let it be acknowledged. */
  record JobDone(int subject, int store, long generation, long key, int digest) implements Event {}

  /** One copy's count from beneath the read filter. The last one follows the final scan. */
  record Count(int subject, int store, int node, long rows, long sentUs, long doneUs, boolean last)
      implements Event {}

  /** A row of the final scan. */
  record Row(int subject, int store, long generation, long key, int digest) implements Event {}
}
