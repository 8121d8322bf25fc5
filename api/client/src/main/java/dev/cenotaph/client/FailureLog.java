package dev.cenotaph.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.helpers.NOPLogger;

/**
 * Logs the jobs and the calls that fail. When a store dies every job does, and so many traces would
 * hold up a network thread, so each class of exception gets one warning a second.
 */
final class FailureLog {
  private static final Logger LOG = LoggerFactory.getLogger(ShardWorker.class);
  private static final Duration WARNING_GAP = Duration.ofSeconds(1);
  private static final Duration CALL_WARNING_GAP = Duration.ofSeconds(10);

  private final String queue;
  private final Map<Class<?>, Long> warnedAtNanos = new HashMap<>();
  private long failures;
  private long nextCallWarningNanos = System.nanoTime();

  FailureLog(String queue) {
    this.queue = queue;
  }

  void log(Job job, Job.Result result, @Nullable Throwable cause) {
    long failed;
    boolean warn;
    synchronized (this) {
      failed = ++failures;
      Class<?> kind = cause == null ? Job.WriteException.class : cause.getClass();
      long now = System.nanoTime();
      Long last = warnedAtNanos.get(kind);
      warn = last == null || now - last >= WARNING_GAP.toNanos();
      if (warn) {
        warnedAtNanos.put(kind, now);
      }
    }
    if (!warn && !LOG.isDebugEnabled()) {
      return;
    }
    String fate =
        result == Job.Result.DROPPED
            ? "is dropped because its subject is erased"
            : "will be handed out again";
    String text =
        "Job %s of %s failed, and %s; %s have failed so far"
            .formatted(job.id(), queue, fate, failed);
    write(warn, text, cause);
  }

  /** Workers repeat a take or an ack for ever, and would otherwise stand still without a word. */
  void retrying(int shard, Throwable failure) {
    synchronized (this) {
      long now = System.nanoTime();
      if (now - nextCallWarningNanos < 0) {
        return;
      }
      nextCallWarningNanos = now + CALL_WARNING_GAP.toNanos();
    }
    String text = "The workers of %s are waiting for shard %d: %s";
    write(true, text.formatted(queue, shard, failure.getMessage()), null);
  }

  private static void write(boolean warn, String text, @Nullable Throwable cause) {
    if (LOG instanceof NOPLogger) {
      // The app has no SLF4J provider, and its own bugs must not vanish for that.
      System.getLogger(ShardWorker.class.getName()).log(System.Logger.Level.WARNING, text, cause);
    } else {
      LOG.atLevel(warn ? Level.WARN : Level.DEBUG).setCause(cause).log(text);
    }
  }
}
