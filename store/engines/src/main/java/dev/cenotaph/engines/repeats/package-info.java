/**
 * What a shard remembers of its writes, so that it stores one only once however often it is sent.
 *
 * <p>A write's {@link dev.cenotaph.engines.repeats.Stamp} is part of its log record. Every copy
 * gathers the stamps as it applies the log, and only the primary judges by them, before it logs. So
 * the copies' tables need not be equal. Each must only claim no write that its engine lacks, and
 * know where it may have forgotten one. journal/writes-stored-once.md compares the alternatives.
 */
package dev.cenotaph.engines.repeats;
