package dev.cenotaph.authority.audit;

import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;

/**
 * One refusal in the audit log.
 *
 * @param position its place in the log, counted from 1 with no gaps, and the same on every node
 */
public record AuditEvent(long position, String node, String store, long bootId, Refusal refusal) {
  static AuditEvent of(long position, RefusalBatch source, Refusal refusal) {
    return new AuditEvent(
        position, source.getNode(), source.getStore(), source.getBootId(), refusal);
  }
}
