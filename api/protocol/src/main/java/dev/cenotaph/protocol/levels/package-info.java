/**
 * Feature levels, which let nodes of two releases run together while a cluster is upgraded.
 *
 * <p>A new release brings commands and formats that the old one would misread. So the authority
 * keeps one number, the cluster's feature level, and each release can run at a range of levels.
 *
 * <ol>
 *   <li>A node of the new release starts, and behaves as the old one did at the cluster's level.
 *   <li>Each start of a copy commits its release. A start that cannot run at the level is refused.
 *   <li>An operator raises the level, which succeeds only if every committed release can run at it.
 *       The log orders the raise with every start, so one of two that conflict is refused.
 *   <li>Every node learns the level, saves it, and may then use what that level brought.
 * </ol>
 */
package dev.cenotaph.protocol.levels;
