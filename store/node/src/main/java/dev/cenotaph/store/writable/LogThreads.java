package dev.cenotaph.store.writable;

import dev.cenotaph.core.Loop;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.rpc.NetworkThread;
import dev.cenotaph.store.log.LogEnvironment;
import dev.cenotaph.store.log.LogSizes;
import dev.cenotaph.store.log.NodeJournal;
import dev.cenotaph.store.log.SharedSyncs;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** The threads on which one opening of a log is written. */
public final class LogThreads implements AutoCloseable {
  /**
   * Further logs share threads, and so connections to each primary, and leave their syncs aside.
   */
  private static final int MOST_WRITERS = NodeJournal.FEW_LOGS;

  /** Each large value is synced on the writer's thread. A disk gains little from more at once. */
  private static final int MOST_WRITERS_OF_BLOBS = 32;

  /** The process's writers, each with the number of its open logs. It is its own lock. */
  private static final Map<NetworkThread, Integer> WRITERS = new LinkedHashMap<>();

  private final NetworkThread network;
  private final ThreadLoop writer;
  private final ThreadLoop preparer = new ThreadLoop("log-prepare");
  private final SharedSyncs shared;

  public LogThreads() {
    this(StoreKind.BLOB, SharedSyncs.NONE);
  }

  public LogThreads(StoreKind kind, SharedSyncs shared) {
    this.shared = shared;
    network = leastBusyWriter(kind == StoreKind.BLOB ? MOST_WRITERS_OF_BLOBS : MOST_WRITERS);
    writer = ThreadLoop.sharing(network.executor());
  }

  private static NetworkThread leastBusyWriter(int most) {
    synchronized (WRITERS) {
      if (WRITERS.size() < most && !WRITERS.containsValue(0)) {
        WRITERS.put(new NetworkThread("log"), 0);
      }
      NetworkThread chosen =
          Collections.min(WRITERS.entrySet(), Map.Entry.comparingByValue()).getKey();
      WRITERS.merge(chosen, 1, Integer::sum);
      return chosen;
    }
  }

  public LogEnvironment environment(Loop rounds, long segmentBytes, LongConsumer syncNanos) {
    return new LogEnvironment(
        rounds,
        writer,
        preparer,
        new SecureRandom(),
        LogSizes.withSegmentsOf(segmentBytes),
        syncNanos,
        shared);
  }

  /** The writer's thread, on which a follower also reads its primary's frames. */
  NetworkThread network() {
    return network;
  }

  /** Commits the records that are waiting, and stops. */
  @Override
  public void close() {
    writer.close();
    preparer.close();
    synchronized (WRITERS) {
      WRITERS.merge(network, -1, Integer::sum);
    }
  }
}
