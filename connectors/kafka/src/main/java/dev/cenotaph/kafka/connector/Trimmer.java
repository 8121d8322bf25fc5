package dev.cenotaph.kafka.connector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cenotaph.hub.connector.StoreFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Deletes the records that all of a topic's named consumer groups have committed. A log that loses
 * its end gives those offsets to other records, so a commit counts only as far as it is known to be
 * of the present log. It outlasts a {@link Cleaner}, which any silence of Kafka ends.
 */
final class Trimmer {
  private record Reader(String group, TopicPartition partition) {}

  private final KafkaSettings settings;

  /** Commits that were seen ahead of their log. Each counts as none until it is replaced. */
  private volatile Map<Reader, OffsetAndMetadata> stray = Map.of();

  Trimmer(KafkaSettings settings) {
    this.settings = settings;
  }

  /**
   * It goes no further than the hub has read, so that a lapse is seen.
   *
   * @throws StoreFailure also if it could not go by a commit, once it has trimmed by the others
   */
  void trim(Admin admin, Map<TopicPartition, PartitionLog> logs, Map<TopicPartition, Long> read)
      throws StoreFailure, InterruptedException {
    Map<Reader, OffsetAndMetadata> commits = commits(admin, logs.keySet());
    if (commits.isEmpty()) {
      return;
    }
    var ends = Clients.places(admin, logs.keySet(), OffsetSpec.latest());
    Map<Reader, OffsetAndMetadata> ahead =
        Map.copyOf(
            Maps.filterEntries(
                commits,
                commit ->
                    commit.getValue().equals(stray.get(commit.getKey()))
                        || isAhead(
                            commit.getValue(),
                            requireNonNull(ends.get(commit.getKey().partition)))));
    stray = ahead;
    Map<TopicPartition, Long> furthest = new HashMap<>();
    Maps.filterValues(commits, commit -> commit.leaderEpoch().isEmpty())
        .forEach((reader, commit) -> furthest.merge(reader.partition, commit.offset(), Math::max));
    furthest.forEach(
        (partition, offset) -> requireNonNull(logs.get(partition)).consumersAreAt(offset));
    commits.keySet().removeAll(ahead.keySet());
    Map<TopicPartition, RecordsToDelete> done = new HashMap<>();
    logs.forEach(
        (partition, log) -> {
          long committed =
              groupsOf(partition).stream()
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
    if (!ahead.isEmpty()) {
      Reader reader = ahead.keySet().iterator().next();
      throw new StoreFailure(
          "the commit of the group %s was ahead of %s. Trimming goes on after its next commit, or a reset of its offsets"
              .formatted(reader.group, reader.partition));
    }
    for (var commit : commits.entrySet()) {
      if (isHeldBack(commit.getValue(), requireNonNull(logs.get(commit.getKey().partition)))) {
        throw new StoreFailure(
            "the group %s commits no leader epoch, and may have skipped records of %s when its leader changed. They leave by retention. If no log has lost its end, run kafka-delete-records.sh up to the offsets that all groups have committed. Repeat that as they catch up, until trimming goes on"
                .formatted(commit.getKey().group, commit.getKey().partition));
      }
    }
  }

  /** Restored disks also take the epoch back. The end's epoch is that of the present leader. */
  private static boolean isAhead(OffsetAndMetadata commit, ListOffsetsResultInfo end) {
    return commit.offset() > end.offset()
        || commit.leaderEpoch().orElse(0) > end.leaderEpoch().orElse(0);
  }

  private static boolean isHeldBack(OffsetAndMetadata commit, PartitionLog log) {
    return commit.leaderEpoch().isEmpty()
        && commit.offset() > Math.max(log.first(), log.reachOf(commit));
  }

  private List<String> groupsOf(TopicPartition partition) {
    return settings.trimAfter().getOrDefault(partition.topic(), List.of());
  }

  private Map<Reader, OffsetAndMetadata> commits(Admin admin, Set<TopicPartition> partitions)
      throws StoreFailure, InterruptedException {
    Map<Reader, OffsetAndMetadata> commits = new HashMap<>();
    for (String group :
        Set.copyOf(settings.trimAfter().values().stream().flatMap(List::stream).toList())) {
      Clients.await(
              admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata(),
              "read the offsets of the group " + group)
          .forEach(
              (partition, commit) -> {
                if (commit != null
                    && partitions.contains(partition)
                    && groupsOf(partition).contains(group)) {
                  commits.put(new Reader(group, partition), commit);
                }
              });
    }
    return commits;
  }
}
