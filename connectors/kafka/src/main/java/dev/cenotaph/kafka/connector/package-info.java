/**
 * Kafka's topics as a store. No record is ever deleted by itself, so an erasure is confirmed once
 * every record that could be the subject's has left by retention or trimming.
 *
 * <ol>
 *   <li>A gated record's timestamp is the gate's stamp, and the topic refuses old timestamps.
 *   <li>Each hub's {@code Prober} waits to see every leader refuse the last stamp from before a
 *       fence. That fence is then <em>closed</em>, and later records say so in their header.
 *   <li>So every record that a fence makes dead precedes any that calls it closed. The {@code
 *       Cleaner} reads each partition's oldest record to learn how far the store is clean.
 *   <li>It also reads every header, which finds records that break those rules.
 *   <li>It asks only brokers that follow the controllers ({@code Contact}), and trims only what
 *       every named group has been given ({@code Trimmer}).
 * </ol>
 */
package dev.cenotaph.kafka.connector;
