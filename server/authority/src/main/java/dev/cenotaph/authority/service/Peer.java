package dev.cenotaph.authority.service;

import java.util.concurrent.CompletableFuture;

/** Another authority node, as {@link AuthorityNode#awaitApplied} answers for it. */
public interface Peer {
  /** Gives the node's revision once it has applied this one, or fails within a few seconds. */
  CompletableFuture<Long> awaitApplied(long revision);
}
