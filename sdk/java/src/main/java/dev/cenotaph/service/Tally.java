package dev.cenotaph.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HexFormat;

/**
 * How many rows each reopened subject had after its last write. More rows than that came by another
 * way, such as a restore of one table, and may be erased ones. A tally is kept as a guard is.
 */
record Tally(Guards guards, Tables<Connection> tables) {
  private static final long NO_TALLY = 1;
  private static final long NO_ROWS = 2;
  private static final long ALL_NEW = 2;
  private static final int LOOKS = 3;
  private static final int ROW_BITS = 32;
  private static final int DIGEST_MASK = (1 << 20) - 1;

  private static final String UNEXPLAINED =
      "The reopened subject has more rows than its last write left, so a restore may have brought"
          + " erased ones back. Delete those that are old, and call the service's acceptRows";

  static UnavailableException unexplained() {
    return new UnavailableException(UNEXPLAINED);
  }

  /** Without a snapshot, a write may commit between the two reads. So an excess must repeat. */
  boolean isExceeded(Connection tx, Claim claim) throws SQLException {
    long tally = claim.generation() == Claim.FIRST ? NO_TALLY : guards.get(tx, key(claim));
    for (int look = 0; look < LOOKS && tally != NO_TALLY; look++) {
      long now = present(tx, claim.subject());
      if (now <= tally || now >> ROW_BITS != tally >> ROW_BITS) {
        return false;
      }
      if (guards.get(tx, key(claim)) != tally) {
        // That write has made this check under the guard's lock.
        return false;
      }
    }
    return tally != NO_TALLY;
  }

  /** The transaction holds the subject's guard, as it does for {@link #drop}. */
  void take(Connection tx, Claim claim) throws SQLException {
    guards.put(tx, key(claim), present(tx, claim.subject()));
  }

  /** For the length of a write, whose own rows would exceed it, or for good in a weaker store. */
  void drop(Connection tx, Claim claim) throws SQLException {
    guards.put(tx, key(claim), NO_TALLY);
  }

  /** The other libraries look for this, since an earlier one of theirs made no such check. */
  void callKeptRowsNew(Connection tx, Claim claim) throws SQLException {
    guards.put(tx, key("kept", claim), ALL_NEW);
  }

  /** The number lies under a digest of the tables, since a later count may read others. */
  private long present(Connection tx, String subject) throws SQLException {
    Statements statements = new Statements();
    long rows = tables.count(statements.overhear(tx), subject);
    long digest = String.join(" ", statements.tablesRead()).hashCode() & DIGEST_MASK;
    return (digest << ROW_BITS) + NO_ROWS + rows;
  }

  private static String key(Claim claim) {
    return key("rows", claim);
  }

  /** No subject's id has a space, and the hash keeps the key as short as one. */
  private static String key(String kind, Claim claim) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(claim.subject().getBytes(UTF_8));
      return kind + " " + claim.generation() + " " + HexFormat.of().formatHex(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JVM has SHA-256", e);
    }
  }
}
