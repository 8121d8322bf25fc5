/**
 * Iceberg tables as a store. A {@code Lake} takes each table through rounds ({@code TableWork}):
 *
 * <ol>
 *   <li>The {@code Seal} moves, and names the fences that the round applies.
 *   <li>{@code Rewrite} replaces each file of {@code main} that has dead rows.
 *   <li>Queries and streams get time to leave the older snapshots.
 *   <li>{@code Expiry} lists those snapshots' files, and removes the snapshots as the seal moves.
 *   <li>{@code Count} reads every file that is left, and {@code Tidy} deletes the others.
 * </ol>
 *
 * <p>Two rules keep live rows safe through any crash or pause, and while two hubs work at once.
 * Every commit requires the seal that its files were written under. And only {@code Tidy} deletes a
 * file, once that seal has moved and no state that the table could go on from has the file.
 */
package dev.cenotaph.iceberg;
