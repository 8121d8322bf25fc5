/**
 * Keeps the authority's state outside the cluster, so that losing every machine undoes no erasure.
 *
 * <p>A backup alone lacks whatever came after it. So each node also copies the commands that it has
 * applied to a folder of its own in the archive:
 *
 * <ol>
 *   <li>{@code Shipper} reads both groups' committed logs every second, and appends what is new to
 *       a numbered file ({@code ArchiveFolder}). Nothing waits for it, and it holds no queue.
 *   <li>{@code Archiver} takes a backup under the same number whenever a file has been begun. That
 *       happens on a schedule, and when the logs no longer reach back to what was shipped.
 *   <li>A recovery loads the newest backup, and applies the commands that follow it.
 * </ol>
 *
 * <p>A node whose state lacks what its archive has never writes there. It stops the authority
 * instead, as a store node would.
 */
package dev.cenotaph.authority.archive;
