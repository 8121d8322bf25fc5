package dev.cenotaph.authority.service;

import java.util.concurrent.CompletableFuture;

/** The archive, as an acknowledgement sees it. Any thread may call, and no answer fails. */
public interface ArchiveLink {
  ArchiveLink NONE = mark -> CompletableFuture.completedFuture(false);

  /** Whether most members' archives hold a mark, so that no start on older disks can miss it. */
  CompletableFuture<Boolean> mostHold(long mark);

  /**
   * Completes once this node's archive has every command that was committed before the call, or is
   * found not to be working.
   */
  default CompletableFuture<?> flush() {
    return CompletableFuture.completedFuture(null);
  }
}
