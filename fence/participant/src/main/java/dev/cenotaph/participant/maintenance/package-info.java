/**
 * What a node does for erasures after confirming them: it patrols for rows that have come back,
 * answers rechecks, purges their bytes, lists its backups, and surveys the store for faults.
 *
 * <p>{@code Maintenance} drives the rest, and makes all decisions on the gate loop. Calls to the
 * store block, so they go to the patrol, purge, survey and maintenance loops, or to the engine loop
 * if they remove rows.
 *
 * <p>This package is internal. Its classes are public only for the rest of the participant.
 */
package dev.cenotaph.participant.maintenance;
