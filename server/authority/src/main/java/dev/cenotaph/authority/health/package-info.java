/**
 * One live account of the cluster, which the console, {@code status}, {@code alerts} and the
 * metrics all show. It is for people, and no promise rests on it.
 *
 * <ol>
 *   <li>Every copy tells every authority node once a second whether it serves, and why not.
 *   <li>{@code HealthMonitor} pools what the authority's nodes have heard, and reads the shard map.
 *   <li>{@code NodeStates} and {@code ShardHealth} judge each node and each shard from those. The
 *       map alone would not do, because a shard whose copies are all dead has nobody left to change
 *       it.
 *   <li>{@code Health} lists what is wrong, as {@code Trouble}s.
 * </ol>
 */
package dev.cenotaph.authority.health;
