package dev.cenotaph.authority.audit;

import java.util.function.Function;

/**
 * Reads one node's copy of the audit log. Any thread may call, and a call may wait for the disk.
 */
public interface AuditReader {
  /** Reads the state, which must not be kept. */
  <T> T look(Function<AuditState, T> reader);
}
