package dev.cenotaph.authority.service;

import dev.cenotaph.authority.barriers.Leases;
import dev.cenotaph.authority.rpc.v1.ClearedReply;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import java.util.concurrent.CompletableFuture;

/** Another authority node, as its {@link AuthorityNode} answers for it. */
public interface Peer {
  /** Gives the node's revision once it has applied this one, or fails within a few seconds. */
  CompletableFuture<Long> awaitApplied(long revision);

  /** The same for the position in the fence log that the node {@link Leases vouches} for. */
  CompletableFuture<Long> awaitVouched(long position);

  /** Whether the node knows that the authority's disks are not old. Fails within a few seconds. */
  CompletableFuture<ClearedReply> cleared();

  /** What the node's clock says. Fails within a few seconds. */
  CompletableFuture<Long> epochMillis();

  /** See {@link AuthorityNode#shareCommits}. Fails within a few seconds. */
  CompletableFuture<CommitRecords> shareCommits(CommitRecords others);
}
