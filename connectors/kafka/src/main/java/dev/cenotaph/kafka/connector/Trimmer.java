package dev.cenotaph.kafka.connector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Deletes the records that all of a topic's named consumer groups have committed. A log that loses
 * its end gives those offsets to other records, so a commit counts only as far as it is known to be
 * of the present log. One that names no leader epoch, as those of KafkaJS, counts only where the
 * log is not thought to have been cut.
 */
final class Trimmer {
  private record Reader(String group, TopicPartition partition) {}

  private final KafkaSettings settings;
  private final Admin admin;
  private final Cuts cuts;

  /** Commits that were seen past the end of their log. Each counts as none until it is replaced. */
  private Map<Reader, OffsetAndMetadata> stray = Map.of();

  Trimmer(KafkaSettings settings, Admin admin, Cuts cuts) {
    this.cuts = cuts;
    this.settings = settings;
    this.admin = admin;
  }

  /**
   * It goes no further than the hub has read, so that a lapse is seen.
   *
   * @throws StoreFailure also if it could not go by a commit, once it has trimmed by the others
   */
  void trim(Topics topics, Map<TopicPartition, PartitionLog> logs, Map<TopicPartition, Long> read)
      throws StoreFailure, InterruptedException {
    Map<Reader, OffsetAndMetadata> commits = commits(logs.keySet());
    if (commits.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> ends = Clients.offsets(admin, logs.keySet(), OffsetSpec.latest());
    stray =
        Map.copyOf(
            Maps.filterEntries(
                commits,
                commit ->
                    commit.getValue().equals(stray.get(commit.getKey()))
                        || commit.getValue().offset()
                            > ends.getOrDefault(commit.getKey().partition, 0L)));
    commits.keySet().removeAll(stray.keySet());
    List<Reader> unproven =
        commits.entrySet().stream()
            .filter(
                commit -> isUnproven(commit.getKey().partition, commit.getValue(), topics, logs))
            .map(Map.Entry::getKey)
            .toList();
    unproven.forEach(commits::remove);
    Map<TopicPartition, RecordsToDelete> done = new HashMap<>();
    logs.forEach(
        (partition, log) -> {
          long committed =
              settings.trimAfter().getOrDefault(partition.topic(), List.of()).stream()
                  .map(group -> commits.get(new Reader(group, partition)))
                  .mapToLong(commit -> commit == null ? 0 : log.reachOf(commit))
                  .min()
                  .orElse(0);
          long before = Math.min(committed, read.getOrDefault(partition, 0L));
          if (before > log.first()) {
            done.put(partition, RecordsToDelete.beforeOffset(before));
          }
        });
    if (!done.isEmpty()) {
      Clients.await(admin.deleteRecords(done).all(), "trim the topics");
    }
    if (!unproven.isEmpty()) {
      throw new StoreFailure(
          "the group %s commits no leader epoch, and %s allows unclean elections or has lost its end. Its records leave by retention, or by kafka-delete-records.sh"
              .formatted(unproven.get(0).group, unproven.get(0).partition));
    }
  }

  private boolean isUnproven(
      TopicPartition partition,
      OffsetAndMetadata commit,
      Topics topics,
      Map<TopicPartition, PartitionLog> logs) {
    PartitionLog log = requireNonNull(logs.get(partition));
    return commit.leaderEpoch().isEmpty()
        && commit.offset() > log.first()
        && (requireNonNull(topics.partitions().get(partition)).mayBeCut()
            || cuts.reusesOffsets(partition, log));
  }

  private Map<Reader, OffsetAndMetadata> commits(Set<TopicPartition> partitions)
      throws StoreFailure, InterruptedException {
    Map<Reader, OffsetAndMetadata> commits = new HashMap<>();
    for (String group :
        Set.copyOf(settings.trimAfter().values().stream().flatMap(List::stream).toList())) {
      Clients.await(
              admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata(),
              "read the offsets of the group " + group)
          .forEach(
              (partition, commit) -> {
                if (commit != null && partitions.contains(partition)) {
                  commits.put(new Reader(group, partition), commit);
                }
              });
    }
    return commits;
  }
}
