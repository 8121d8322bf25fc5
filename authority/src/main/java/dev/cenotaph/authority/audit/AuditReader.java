package dev.cenotaph.authority.audit;

import java.util.List;

/**
 * Reads one node's copy of the audit log. Any thread may call, and a call may wait for the disk.
 */
public interface AuditReader {
  /** Up to {@code limit} events that follow a position: one subject's, or all if it is empty. */
  List<AuditEvent> read(String subject, long afterPosition, int limit);
}
