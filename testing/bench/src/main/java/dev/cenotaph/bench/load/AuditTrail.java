package dev.cenotaph.bench.load;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads the audit log's refusals at the end: clients' into the history, and log replay's apart. */
public final class AuditTrail {
  private static final Duration SPOOL_POLL = Duration.ofSeconds(2);
  private static final int SPOOL_POLLS = 30;

  private final Run run;
  private final Clients clients;
  private final Path copy;
  private final Map<Integer, NavigableMap<Long, Long>> replayedByNodeAndTime = new HashMap<>();
  private long listed;
  private long clientEvents;
  private long replayEvents;

  /** The log is copied to a file first, because a listing that breaks off must start again. */
  public AuditTrail(Run run, Clients clients, Path copy) {
    this.run = run;
    this.clients = clients;
    this.copy = copy;
  }

  public long clientEvents() {
    return clientEvents;
  }

  public long replayEvents() {
    return replayEvents;
  }

  /** The log records that a node refused on replay from the one time to the other. */
  public long replayedRecords(int node, long fromUs, long toUs) {
    return replayedByNodeAndTime
        .getOrDefault(node, new TreeMap<>())
        .subMap(fromUs, toUs)
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  public void read() throws IOException, InterruptedException {
    download();
    // Events that were answered as pending are in a spool, and may still be on their way.
    long before = -1;
    for (int poll = 0; poll < SPOOL_POLLS && awaitsSpools(before); poll++) {
      before = listed;
      Thread.sleep(SPOOL_POLL.toMillis());
      download();
    }
    try (InputStream in = new BufferedInputStream(Files.newInputStream(copy))) {
      for (RefusalBatch batch; (batch = RefusalBatch.parseDelimitedFrom(in)) != null; ) {
        for (Refusal refusal : batch.getRefusalsList()) {
          record(batch, refusal);
        }
      }
    }
    Files.delete(copy);
  }

  private boolean awaitsSpools(long listedBefore) {
    return run.meters.auditPending.sum() > 0
        && (listed > listedBefore || listed < run.meters.refused.sum());
  }

  private void download() throws InterruptedException {
    run.tasks.await(run.tasks.insist("read the audit log", () -> run.tasks.attempt(this::list)));
  }

  private void list() throws IOException, InterruptedException {
    listed = 0;
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(copy))) {
      clients
          .authority()
          .refusals(
              "",
              batch -> {
                listed +=
                    batch.getRefusalsList().stream()
                        .filter(r -> r.getReplayedRecords() == 0 && subject(r) != Names.FOREIGN)
                        .count();
                Io.run(() -> batch.writeDelimitedTo(out));
              });
    }
  }

  private void record(RefusalBatch batch, Refusal refusal) {
    int subject = subject(refusal);
    if (subject == Names.FOREIGN) {
      return;
    }
    int node = run.stores.nodeNumber(batch.getNode());
    if (refusal.getReplayedRecords() > 0) {
      replayEvents++;
      long atUs = run.clock.us(Instant.ofEpochMilli(refusal.getAtMs()));
      replayedByNodeAndTime
          .computeIfAbsent(node, absent -> new TreeMap<>())
          .merge(atUs, (long) refusal.getReplayedRecords(), Long::sum);
      return;
    }
    clientEvents++;
    run.history.add(
        new Event.Audited(
            subject,
            new Event.Refusal(
                node,
                batch.getBootId(),
                refusal.getSequence(),
                refusal.getReason(),
                refusal.getExpectedGeneration(),
                refusal.getObservedGeneration())));
  }

  private int subject(Refusal refusal) {
    return run.names.subjectNumber(refusal.getSubject());
  }
}
