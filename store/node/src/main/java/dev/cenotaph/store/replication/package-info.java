/**
 * How a write log reaches engines: a primary's start, its feed, and a replica that follows it.
 *
 * <p>Like the log, this code gets its loops, disks and links from outside, so the simulation runs
 * it as it is. {@link dev.cenotaph.store.replication.OpenData} and {@link
 * dev.cenotaph.store.replication.StoredData} stand for the engine, {@link
 * dev.cenotaph.store.replication.LogRegistry} for the authority, and {@link
 * dev.cenotaph.store.replication.PrimaryLink} and {@link dev.cenotaph.store.replication.FeedStream}
 * for the two ends of the network.
 */
package dev.cenotaph.store.replication;
