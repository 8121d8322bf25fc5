package dev.cenotaph.authority.replication;

import java.io.IOException;

/**
 * Casts the votes that Ratis will not consider. It ignores a candidate that its log does not name,
 * and every candidate if it started with a log that does not name the member itself. Raft needs
 * neither rule, and only a leader could bring that log up to date.
 *
 * <p>Only a vote's term is saved. After a restart the member casts none in that term.
 */
final class Ballots {
  /** The member's part in Raft. */
  interface Voter {
    LogPosition last();

    boolean hearsLeader();

    /** Enters a term, and returns whether the member is in no later one, and has its vote there. */
    boolean enterUnpledged(long term) throws IOException;
  }

  private volatile long term;
  private String chosen = "";

  /** The term of the last vote. The member must follow no leader of an earlier one. */
  long term() {
    return term;
  }

  /** Whether a vote, here or in Ratis, would agree with those cast here. */
  synchronized boolean allow(String candidate, long itsTerm) {
    return itsTerm > term || (itsTerm == term && candidate.equals(chosen));
  }

  /** Answers a pre-vote. */
  static boolean favour(Voter voter, LogPosition candidateLast) {
    return !voter.hearsLeader() && candidateLast.reaches(voter.last());
  }

  /** The caller must keep appends and other votes away meanwhile. */
  synchronized boolean cast(Voter voter, String candidate, long itsTerm, LogPosition itsLast)
      throws IOException {
    boolean granted =
        allow(candidate, itsTerm) && favour(voter, itsLast) && voter.enterUnpledged(itsTerm);
    if (granted) {
      term = itsTerm;
      chosen = candidate;
    }
    return granted;
  }
}
