package dev.cenotaph.engines.blob;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the disk of replaced and deleted blobs between purges. A pass reads the whole index, so it
 * waits until about half the store may have changed.
 */
final class Reclaimer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
  private static final double ALLOWED_WASTE = 0.5;

  private final Collector collector;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicLong removedRows = new AtomicLong();
  private final AtomicBoolean running = new AtomicBoolean();
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setNameFormat("blob-reclaim").setDaemon(true).build());
  private volatile long rowsAtLastPass;

  Reclaimer(Collector collector) {
    this.collector = collector;
  }

  void written(long bytes) {
    writtenBytes.addAndGet(bytes);
  }

  void removed(long rows) {
    removedRows.addAndGet(rows);
  }

  /** Does not wait for the pass. A store smaller than one full pack is left alone. */
  void startIfDue() {
    long bytes = collector.packs().sealed().values().stream().mapToLong(Long::longValue).sum();
    boolean changed = 2 * writtenBytes.get() > bytes || 2 * removedRows.get() > rowsAtLastPass;
    if (changed && bytes > Packs.PACK_BYTES && running.compareAndSet(false, true)) {
      writtenBytes.set(0);
      removedRows.set(0);
      thread.execute(this::pass);
    }
  }

  @Override
  public void close() {
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
  }

  private void pass() {
    try {
      rowsAtLastPass = collector.collect(ALLOWED_WASTE, this::stopIfClosed);
    } catch (CancellationException closed) {
      // A later pass starts afresh.
    } catch (IOException e) {
      LOG.warn("Cannot free the space of removed blobs", e);
    } finally {
      running.set(false);
    }
  }

  private void stopIfClosed() {
    if (thread.isShutdown()) {
      throw new CancellationException();
    }
  }
}
