package dev.cenotaph.store.replication;

import dev.cenotaph.store.log.WriteLog;

/** Where a {@link LogFeed} gets its log. */
public interface FeedSource {
  /** The log, if replicas may copy it. Until the copy serves, it may yet prove to be an old one. */
  WriteLog forReplicas() throws ReplicationException;
}
