package dev.cenotaph.kafka.connector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.hub.connector.Job;
import dev.cenotaph.kafka.Label;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Stops trimming before the records of subjects who are under a legal hold. The hub notes where it
 * last read one, so it reads again only what precedes that, or a new hold.
 */
final class HeldRecords {
  private final Job job;
  private Set<String> subjects = Set.of();

  HeldRecords(Job job) {
    this.job = job;
  }

  /** A record with no header may be anybody's. */
  boolean mayBeHeld(ConsumerRecord<?, ?> record) {
    if (subjects.isEmpty()) {
      return false;
    }
    Label label = Label.of(record.headers());
    return label == null
        ? record.headers().lastHeader(Label.PROBE_HEADER) == null
        : subjects.contains(label.subject())
            && job.horizon().of(label.subject(), label.generation()) != Fences.Fate.DEAD;
  }

  /**
   * Shortens the plan. It asks for the holds again afterwards, since that may take long.
   *
   * @throws Job.NoLeave if the authority does not say who is held
   */
  void spare(Trimmer.Plan plan, Map<TopicPartition, PartitionLog> logs, Edges edges) {
    if (plan.before().isEmpty()) {
      return;
    }
    learnsOfMore(logs);
    boolean looked;
    do {
      looked = stopAtKnown(plan, logs, edges);
    } while (looked && !plan.before().isEmpty() && learnsOfMore(logs));
  }

  private boolean learnsOfMore(Map<TopicPartition, PartitionLog> logs) {
    Set<String> was = subjects;
    subjects = job.held();
    boolean more = !was.containsAll(subjects);
    if (more) {
      logs.values().forEach(log -> log.mayBeHeldBefore(log.next().offset()));
    }
    return more;
  }

  /** False if no record had to be read. */
  private boolean stopAtKnown(
      Trimmer.Plan plan, Map<TopicPartition, PartitionLog> logs, Edges edges) {
    Map<TopicPartition, Long> firsts = new HashMap<>();
    Map<TopicPartition, Long> ends = new HashMap<>();
    Maps.filterValues(logs, log -> !subjects.isEmpty() && log.heldBefore() > log.first())
        .forEach(
            (partition, log) -> {
              Long before = plan.before().get(partition);
              if (before != null) {
                firsts.put(partition, log.first());
                ends.put(partition, Math.min(before, log.heldBefore()));
              }
            });
    Edges.Seen seen = edges.between(firsts, ends, this::mayBeHeld);
    firsts.forEach(
        (partition, first) -> {
          Edges.Edge held = seen.next().get(partition);
          long free =
              held == null ? seen.passed().getOrDefault(partition, first) : held.record().offset();
          if (free >= requireNonNull(ends.get(partition))) {
            return;
          }
          plan.before().compute(partition, (same, before) -> free > first ? free : null);
          if (held != null) {
            plan.obstacles()
                .add(
                    "%s has a record that may be under a legal hold. Trimming goes on once the hold has ended, or retention has taken that record"
                        .formatted(partition));
          }
        });
    return !firsts.isEmpty();
  }
}
