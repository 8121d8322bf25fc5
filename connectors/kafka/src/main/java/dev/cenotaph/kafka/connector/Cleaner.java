package dev.cenotaph.kafka.connector;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.hub.connector.Job.Fault;
import dev.cenotaph.hub.connector.StoreFailure;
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
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The sweeping hub's work on some topics. It keeps nothing across a restart, and so begins by
 * reading every header that they hold.
 */
final class Cleaner implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int TRIMS_PER_LIMIT = 30;
  private static final int MOST_REMEMBERED_POINTS = 1024;

  /** How much longer than two of the topics' limits another hub may take to close a fence. */
  private static final long CLOSING_SLACK_MS = Duration.ofSeconds(20).toMillis();

  /** Fences that some partition has yet to be clean of, and when this hub had closed them. */
  private record Awaited(Fences closed, long sinceMs) {}

  private final KafkaSettings settings;
  private final Job job;
  private final Prober prober;
  private final Contact contact;
  private final Trimmer trimmer;
  private final HeldRecords held;
  private final Map<TopicPartition, PartitionLog> logs =
      new TreeMap<>(
          Comparator.comparing(TopicPartition::topic).thenComparingInt(TopicPartition::partition));
  private final Map<String, Optional<Fences>> named = new HashMap<>();
  private Readers readers;
  private @Nullable Awaited awaited;
  private String cannotTrim = "";
  private long trimmedAt = System.nanoTime() - Duration.ofDays(1).toNanos();
  private long roundsSeen;

  Cleaner(KafkaSettings settings, Job job, Prober prober, Trimmer trimmer, Contact contact) {
    this.settings = settings;
    this.job = job;
    this.prober = prober;
    this.trimmer = trimmer;
    this.contact = contact;
    held = new HeldRecords(job);
    readers = new Readers(contact.clients());
  }

  @Override
  public void close() {
    readers.close();
  }

  void run() throws StoreFailure, InterruptedException {
    while (true) {
      look();
      job.rest(KafkaStore.LOOK);
    }
  }

  /**
   * What is closed is taken first, so every write that it shuts out precedes this view of the
   * topics, and these offsets.
   */
  private void look() throws StoreFailure, InterruptedException {
    FencePoint earlier = prober.closed().orElse(FencePoint.START);
    Topics topics = contact.topics(settings.topics());
    Optional<Fences> closed =
        prober
            .closedFor(topics)
            .map(now -> now.position() <= earlier.position() ? now : earlier)
            .flatMap(job::at);
    Admin admin = contact.admin();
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
      if (awaited == null || behind(awaited.closed).isEmpty()) {
        awaited =
            behind(closed.get()).isEmpty() ? null : new Awaited(closed.get(), job.stamps().nowMs());
      }
    }
    job.report(report(topics, closed.map(Fences::point).orElse(FencePoint.START)));
    trimIfDue(topics);
  }

  /** A partition that is new, or has gone back, is read from its first offset. */
  @SuppressWarnings("ReferenceEquality") // The same brokers may have changed and changed back.
  private void follow(Topics topics, Map<TopicPartition, Long> firsts) {
    logs.keySet().retainAll(firsts.keySet());
    if (readers.clients() != contact.clients()) {
      readers.close();
      readers = new Readers(contact.clients());
    }
    Consumer<Void, Void> headers = readers.headers();
    Set<TopicPartition> followed = headers.assignment();
    if (!followed.equals(firsts.keySet())) {
      headers.assign(firsts.keySet());
    }
    firsts.forEach(
        (partition, first) -> {
          PartitionLog log = logs.get(partition);
          var id = requireNonNull(topics.partitions().get(partition)).topicId();
          if (log == null || !log.topicId.equals(id) || first < log.first()) {
            logs.put(partition, new PartitionLog(id, first, job.confirmed()));
            headers.seek(partition, first);
          } else {
            log.startsAt(first);
            if (!followed.contains(partition)) {
              headers.seek(partition, log.next());
            }
          }
        });
  }

  /** False if a partition has to be read afresh first. */
  private boolean readThrough(Map<TopicPartition, Long> ends)
      throws StoreFailure, InterruptedException {
    Backlog backlog = new Backlog(ends, one -> logOf(one).next().offset(), System::nanoTime);
    try {
      while (!backlog.isEmpty()) {
        if (!job.open()) {
          throw new InterruptedException();
        }
        backlog.moved(read(POLL));
      }
      // A log that has lost its end may give those offsets to other records.
      if (!ends.isEmpty()) {
        ends.keySet().forEach(readers.headers()::position);
        read(Duration.ZERO);
      }
      return true;
    } catch (OffsetOutOfRangeException e) {
      // Either retention has overtaken the hub, or the log was cut short.
      logs.keySet().removeAll(e.partitions());
      return false;
    }
  }

  /** Gives the partitions that have moved. */
  private Set<TopicPartition> read(Duration wait) {
    ConsumerRecords<Void, Void> records = readers.headers().poll(wait);
    records
        .nextOffsets()
        .forEach(
            (partition, next) -> {
              PartitionLog log = logOf(partition);
              for (ConsumerRecord<Void, Void> record : records.records(partition)) {
                log.read(record, this::fencesNamed);
                if (held.mayBeHeld(record)) {
                  log.mayBeHeldBefore(record.offset() + 1);
                }
              }
              log.wasReadUpTo(next);
            });
    return records.nextOffsets().keySet();
  }

  private Optional<Fences> fencesNamed(String closed) {
    if (named.size() >= MOST_REMEMBERED_POINTS) {
      named.clear();
    }
    return named.computeIfAbsent(closed, text -> FencePoint.parse(text).flatMap(job::at));
  }

  /** Every dead record precedes the oldest that calls its fence closed, and so has left. */
  private void lookAtOldest(Fences closed) {
    var moved = Maps.filterValues(behind(closed), PartitionLog::hasUnreadOldest);
    readers
        .stored()
        .at(Map.copyOf(Maps.transformValues(moved, PartitionLog::first)))
        .next()
        .forEach(
            (partition, oldest) -> {
              logOf(partition).oldestWasRead(oldest.record().stamp());
              fencesNamed(oldest.closed()).ifPresent(logOf(partition)::isCleanThrough);
            });
  }

  /**
   * A leader may hold records that it does not show yet, because its followers lack them. It has
   * none if it calls the offset after the last that it shows out of range.
   */
  private void lookAtEmpty(Fences closed, Map<TopicPartition, Long> ends)
      throws StoreFailure, InterruptedException {
    Map<TopicPartition, Long> beyond = new HashMap<>();
    behind(closed)
        .forEach(
            (partition, log) -> {
              if (!log.holdsRecords()) {
                beyond.put(partition, requireNonNull(ends.get(partition)) + 1);
              }
            });
    Clients.offsets(
            contact.admin(), readers.stored().at(beyond).outOfRange(), OffsetSpec.earliest())
        .forEach(
            (partition, first) -> {
              if (first == logOf(partition).first()) {
                logOf(partition).isCleanThrough(closed);
              }
            });
  }

  private Map<TopicPartition, PartitionLog> behind(Fences closed) {
    return Maps.filterValues(logs, log -> log.clean().position() < closed.point().position());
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
          faultsOf(partition, log).forEach(fault -> faults.putIfAbsent(fault.name(), fault));
        });
    List<Fault> all = new ArrayList<>(topics.faults());
    all.addAll(faults.values());
    if (topics.faults().isEmpty()) {
      prober
          .troubleWith(topics)
          .ifPresent(why -> all.add(new Fault("(" + why + ")", "The hub keeps trying.", false)));
    }
    if (all.isEmpty() && anotherHubLags(topics)) {
      all.add(
          new Fault(
              "(a hub that the producers use cannot probe the brokers)",
              "Its records do not show that older ones have left. Look for \"Cannot watch\" in the hubs' logs, and let that hub reach every broker. Erasures go on once those records have left.",
              /* mayHoldErasedRows= */ false));
    }
    FencePoint clean =
        logs.values().stream()
            .map(PartitionLog::clean)
            .min(comparingLong(FencePoint::position))
            .filter(least -> least.position() < closed.position())
            .orElse(closed);
    return new Job.Report(clean, found, all, waitingFor(topics));
  }

  /**
   * Whether records that were sent long after this hub had closed a fence do not call it closed.
   */
  private boolean anotherHubLags(Topics topics) {
    if (awaited == null) {
      return false;
    }
    long dueMs = awaited.sinceMs + 2 * topics.limitMs() + CLOSING_SLACK_MS;
    return behind(awaited.closed).values().stream().anyMatch(log -> log.beginsAfter(dueMs));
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
              /* mayHoldErasedRows= */ true));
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
      Trimmer.Plan plan = trimmer.plan(contact.admin(), readers, logs);
      held.spare(plan, logs, readers.stretches());
      if (!plan.before().isEmpty()) {
        job.requireLeave();
        var records = Maps.transformValues(plan.before(), RecordsToDelete::beforeOffset);
        Clients.await(contact.admin().deleteRecords(records).all(), "trim the topics");
      }
      cannotTrim = plan.obstacles().stream().sorted().findFirst().map(", but "::concat).orElse("");
    } catch (Job.NoLeave e) {
      cannotTrim = ", and for " + e.getMessage();
    } catch (StoreFailure e) {
      cannotTrim = ", but " + e.getMessage();
    }
  }
}
