/**
 * Upgrades a database that a release up to 0.3.0 attached. No other package reads those formats.
 * For 0.4.0, see {@code Refit}.
 *
 * <p>Formats 2 and 3 stored no owner on a joined row. They worked out its <em>claims</em> from the
 * rows that it joined, and from a history of keys. The upgrade turns those claims into stamps,
 * while the old fence and the old agent go on serving:
 *
 * <ol>
 *   <li>It refuses any database whose owners it would have to guess, and changes nothing.
 *   <li>It adds the new columns, and triggers that mark the rows which a write outdates.
 *   <li>It stamps every row, in small transactions. The old fence's own query gives the claims.
 *   <li>It stamps the marked rows again, until few are left.
 *   <li>One short transaction stamps the last of them, and replaces the fence.
 * </ol>
 *
 * <p>Format 1 had only subject columns, so it takes only the last step.
 */
package dev.cenotaph.postgres.upgrade;
