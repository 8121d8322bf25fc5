package dev.cenotaph.kafka.connector;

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

/** Deletes the records that all of a topic's named consumer groups have committed. */
record Trimmer(KafkaSettings settings, Admin admin) {
  /**
   * @param firsts each partition's first offset
   * @param read how far the hub has read each. It goes no further, so that a lapse is seen.
   */
  void trim(Map<TopicPartition, Long> firsts, Map<TopicPartition, Long> read)
      throws StoreFailure, InterruptedException {
    Map<String, Map<TopicPartition, OffsetAndMetadata>> commits = new HashMap<>();
    for (String group :
        Set.copyOf(settings.trimAfter().values().stream().flatMap(List::stream).toList())) {
      commits.put(
          group,
          Clients.await(
              admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata(),
              "read the offsets of the group " + group));
    }
    if (commits.isEmpty()) {
      return;
    }
    Map<TopicPartition, Long> ends = Clients.offsets(admin, firsts.keySet(), OffsetSpec.latest());
    Map<TopicPartition, RecordsToDelete> done = new HashMap<>();
    firsts.forEach(
        (partition, first) -> {
          long end = ends.getOrDefault(partition, first);
          // A commit past the end is of a log that was since cut short, and says nothing of this
          // one.
          long committed =
              settings.trimAfter().getOrDefault(partition.topic(), List.of()).stream()
                  .map(group -> commits.getOrDefault(group, Map.of()).get(partition))
                  .mapToLong(
                      commit -> commit == null || commit.offset() > end ? 0 : commit.offset())
                  .min()
                  .orElse(0);
          long before = Math.min(committed, read.getOrDefault(partition, first));
          if (before > first) {
            done.put(partition, RecordsToDelete.beforeOffset(before));
          }
        });
    if (!done.isEmpty()) {
      Clients.await(admin.deleteRecords(done).all(), "trim the topics");
    }
  }
}
