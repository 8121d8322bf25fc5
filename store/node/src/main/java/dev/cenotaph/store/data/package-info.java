/**
 * What primaries and replicas share: the data folder, its backups, and the way from log records
 * through the gate into the engine.
 */
package dev.cenotaph.store.data;
