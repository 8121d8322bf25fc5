package dev.cenotaph.kafka.connector;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.Job.Fault;
import dev.cenotaph.hub.connector.StoreFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/**
 * The sweeping hub's work on some topics. It keeps nothing across a restart, and so begins by
 * reading every header that they hold.
 */
final class Cleaner {
  static final int BYTES_PER_FETCH = 1 << 20;

  private static final Duration POLL = Duration.ofMillis(100);
  private static final long STALLED_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int TRIMS_PER_LIMIT = 30;
  private static final int MOST_REMEMBERED_POINTS = 1024;

  private final KafkaSettings settings;
  private final Job job;
  private final Prober prober;
  private final Admin admin;
  private final Consumer<ByteBuffer, ByteBuffer> headers;
  private final Edges edges;
  private final Trimmer trimmer;
  private final Map<TopicPartition, PartitionLog> logs =
      new TreeMap<>(
          Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));
  private final Map<String, Optional<Fences>> named = new HashMap<>();
  private String cannotTrim = "";
  private long trimmedAt = System.nanoTime() - Duration.ofDays(1).toNanos();
  private long roundsSeen;

  Cleaner(
      KafkaSettings settings,
      Job job,
      Prober prober,
      Trimmer trimmer,
      Admin admin,
      Consumer<ByteBuffer, ByteBuffer> headers,
      Edges edges) {
    this.settings = settings;
    this.job = job;
    this.prober = prober;
    this.trimmer = trimmer;
    this.admin = admin;
    this.headers = headers;
    this.edges = edges;
  }

  void run() throws StoreFailure, InterruptedException {
    while (true) {
      look();
      job.rest(KafkaStore.LOOK);
    }
  }

  /** What is closed is taken first, so every write that it shuts out precedes these offsets. */
  private void look() throws StoreFailure, InterruptedException {
    Topics topics = Topics.describe(admin, settings.topics());
    Optional<Fences> closed = prober.closedFor(topics).flatMap(job::at);
    Set<TopicPartition> all = topics.partitions().keySet();
    Map<TopicPartition, Long> firsts = Clients.offsets(admin, all, OffsetSpec.earliest());
    Map<TopicPartition, Long> ends = Clients.offsets(admin, all, OffsetSpec.latest());
    boolean starting = logs.isEmpty();
    follow(topics, firsts);
    if (starting && !ends.equals(firsts)) {
      job.report(
          new Job.Report(
              FencePoint.START, Map.of(), topics.faults(), "the hub to read the topics' headers"));
    }
    if (!readThrough(ends)) {
      return;
    }
    if (closed.isPresent()) {
      lookAtOldest(closed.get());
      lookAtEmpty(closed.get(), ends);
    }
    job.report(report(topics, closed.map(Fences::point).orElse(FencePoint.START)));
    trimIfDue(topics);
  }

  /** A partition that is new, or has gone back, is read from its first offset. */
  private void follow(Topics topics, Map<TopicPartition, Long> firsts) {
    logs.keySet().retainAll(firsts.keySet());
    if (!headers.assignment().equals(firsts.keySet())) {
      headers.assign(firsts.keySet());
    }
    firsts.forEach(
        (partition, first) -> {
          PartitionLog log = logs.get(partition);
          var id = requireNonNull(topics.partitions().get(partition)).topicId();
          if (log == null || !log.topicId.equals(id) || first < log.first()) {
            boolean rewound = log != null && log.topicId.equals(id);
            logs.put(partition, new PartitionLog(id, first, job.confirmed(), rewound));
            headers.seek(partition, first);
          } else {
            log.startsAt(first);
          }
        });
  }

  /** False if a partition has to be read afresh first. */
  private boolean readThrough(Map<TopicPartition, Long> ends)
      throws StoreFailure, InterruptedException {
    long movedAt = System.nanoTime();
    try {
      for (TopicPartition partition : ends.keySet()) {
        while (headers.position(partition) < ends.get(partition)) {
          if (!job.open()) {
            throw new InterruptedException();
          }
          long before = headers.position(partition);
          read(headers.poll(POLL));
          if (headers.position(partition) != before) {
            movedAt = System.nanoTime();
          } else if (System.nanoTime() - movedAt > STALLED_NANOS) {
            throw new StoreFailure("Kafka gives no records of " + partition, true);
          }
        }
      }
      // A log that has lost its end may give those offsets to other records.
      if (!ends.isEmpty()) {
        read(headers.poll(Duration.ZERO));
      }
      return true;
    } catch (OffsetOutOfRangeException e) {
      // Either retention has overtaken the hub, or the log was cut short.
      logs.keySet().removeAll(e.partitions());
      return false;
    }
  }

  private void read(ConsumerRecords<ByteBuffer, ByteBuffer> records) {
    for (TopicPartition partition : records.partitions()) {
      PartitionLog log = logOf(partition);
      records.records(partition).forEach(record -> log.read(record, this::fencesNamed));
    }
  }

  private Optional<Fences> fencesNamed(String closed) {
    if (named.size() >= MOST_REMEMBERED_POINTS) {
      named.clear();
    }
    return named.computeIfAbsent(closed, text -> FencePoint.parse(text).flatMap(job::at));
  }

  /** Every dead record precedes the oldest that calls its fence closed, and so has left. */
  private void lookAtOldest(Fences closed) {
    Map<TopicPartition, PartitionLog> moved =
        Maps.filterValues(logs, log -> isBehind(log, closed) && log.hasUnreadOldest());
    edges
        .at(Map.copyOf(Maps.transformValues(moved, PartitionLog::first)))
        .closed()
        .forEach(
            (partition, text) -> {
              logOf(partition).oldestWasRead();
              fencesNamed(text).ifPresent(logOf(partition)::isCleanThrough);
            });
  }

  /**
   * A leader may hold records that it does not show yet, because its followers lack them. It has
   * none if it calls the offset after the last that it shows out of range.
   */
  private void lookAtEmpty(Fences closed, Map<TopicPartition, Long> ends)
      throws StoreFailure, InterruptedException {
    Map<TopicPartition, Long> beyond = new HashMap<>();
    logs.forEach(
        (partition, log) -> {
          if (isBehind(log, closed) && !log.holdsRecords()) {
            beyond.put(partition, requireNonNull(ends.get(partition)) + 1);
          }
        });
    Clients.offsets(admin, edges.at(beyond).outOfRange(), OffsetSpec.earliest())
        .forEach(
            (partition, first) -> {
              if (first == logOf(partition).first()) {
                logOf(partition).isCleanThrough(closed);
              }
            });
  }

  private static boolean isBehind(PartitionLog log, Fences closed) {
    return log.clean().position() < closed.point().position();
  }

  private PartitionLog logOf(TopicPartition partition) {
    return requireNonNull(logs.get(partition));
  }

  /** It never goes past what this hub has itself seen the present leaders refuse. */
  private Job.Report report(Topics topics, FencePoint closed) {
    Map<Job.Owner, Long> found = new HashMap<>();
    Map<String, Fault> faults = new TreeMap<>();
    logs.forEach(
        (partition, log) -> {
          log.addFoundTo(found);
          faultsOf(partition, log)
              .forEach(fault -> faults.merge(fault.name(), fault, Cleaner::worse));
        });
    List<Fault> all = new ArrayList<>(topics.faults());
    all.addAll(faults.values());
    if (topics.faults().isEmpty()) {
      prober
          .troubleWith(topics)
          .ifPresent(why -> all.add(new Fault("(" + why + ")", "The hub keeps trying.", false)));
    }
    FencePoint clean =
        logs.values().stream()
            .map(PartitionLog::clean)
            .min(comparingLong(FencePoint::position))
            .filter(least -> least.position() < closed.position())
            .orElse(closed);
    return new Job.Report(clean, found, all, waitingFor(topics));
  }

  private static Fault worse(Fault first, Fault other) {
    return other.mayHoldErasedRows() && !first.mayHoldErasedRows() ? other : first;
  }

  private static List<Fault> faultsOf(TopicPartition partition, PartitionLog log) {
    List<Fault> faults = new ArrayList<>();
    if (log.holdsUnlabelled()) {
      faults.add(
          new Fault(
              partition.topic() + " has records that were not sent through the gate",
              "Nobody can tell whose they are. Have every producer use the gate. Erasures go on once those records have left "
                  + partition
                  + " and the other partitions.",
              log.rewound));
    }
    if (log.holdsUnlisted()) {
      faults.add(
          new Fault(
              partition.topic() + " has records of very many erased subjects",
              "A broker's disk may have been restored. Erasures go on once those records have left.",
              /* mayHoldErasedRows= */ true));
    }
    return faults;
  }

  private String waitingFor(Topics topics) {
    long seconds = (topics.limitMs() + Prober.marginMs(topics)) / 1000;
    boolean trims = settings.trimAfter().values().stream().noneMatch(List::isEmpty);
    return "the records that were sent up to %s s after the erasure to leave, %s%s"
        .formatted(
            seconds, trims ? "once their consumers have committed" : "by retention", cannotTrim);
  }

  private void trimIfDue(Topics topics) throws InterruptedException {
    long rounds = job.roundsAsked();
    long sinceMs = Duration.ofNanos(System.nanoTime() - trimmedAt).toMillis();
    long everyMs = Math.min(topics.limitMs() / TRIMS_PER_LIMIT, Duration.ofSeconds(10).toMillis());
    if (job.paused() || (sinceMs < everyMs && rounds == roundsSeen)) {
      return;
    }
    roundsSeen = rounds;
    trimmedAt = System.nanoTime();
    try {
      trimmer.trim(admin, logs, Maps.toMap(logs.keySet(), headers::position));
      cannotTrim = "";
    } catch (StoreFailure e) {
      cannotTrim = ", but " + e.getMessage();
    }
  }
}
