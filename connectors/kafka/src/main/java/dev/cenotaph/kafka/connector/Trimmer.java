package dev.cenotaph.kafka.connector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.Table;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.kafka.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Works out which records all of a topic's named consumer groups have been given. A commit with a
 * {@link Receipt} counts as far as that proves. A <em>bare</em> one is the group's word, and counts
 * as far as it is likely to be of the present log, since one that loses its end gives those offsets
 * to other records. It outlasts a {@link Cleaner}, which any silence of Kafka ends.
 */
final class Trimmer {
  /**
   * @param before for each partition that can be trimmed, the first offset that must stay
   * @param obstacles why others cannot, each with the way on
   */
  record Plan(Map<TopicPartition, Long> before, List<String> obstacles) {}

  private final KafkaSettings settings;

  /** Bare commits that were seen ahead of their log. Each counts as none until it is replaced. */
  private volatile Table<String, TopicPartition, OffsetAndMetadata> stray = ImmutableTable.of();

  Trimmer(KafkaSettings settings) {
    this.settings = settings;
  }

  /** It goes no further than the hub has read, so that a lapse is seen. */
  Plan plan(Admin admin, Readers readers, Map<TopicPartition, PartitionLog> logs)
      throws StoreFailure, InterruptedException {
    Table<String, TopicPartition, OffsetAndMetadata> commits = commits(admin, logs.keySet());
    Plan plan = new Plan(new HashMap<>(), new ArrayList<>());
    if (commits.isEmpty()) {
      return plan;
    }
    var ends = Clients.places(admin, logs.keySet(), OffsetSpec.latest());
    Table<String, TopicPartition, Long> reaches = HashBasedTable.create();
    Table<String, TopicPartition, Receipts.Claim> claims = HashBasedTable.create();
    Table<String, TopicPartition, OffsetAndMetadata> ahead = HashBasedTable.create();
    logs.forEach(
        (partition, log) -> {
          Map<String, OffsetAndMetadata> byGroup = commits.column(partition);
          ListOffsetsResultInfo end = requireNonNull(ends.get(partition));
          byGroup.values().stream()
              .filter(commit -> commit.leaderEpoch().isEmpty() && receiptOf(commit) == null)
              .mapToLong(OffsetAndMetadata::offset)
              .max()
              .ifPresent(log::consumersAreAt);
          boolean allHaveMoved =
              byGroup.keySet().containsAll(groupsOf(partition))
                  && byGroup.values().stream().allMatch(commit -> commit.offset() > log.first());
          byGroup.forEach(
              (group, commit) -> {
                Receipt receipt = receiptOf(commit);
                if (receipt != null) {
                  if (allHaveMoved) {
                    var claim =
                        new Receipts.Claim(receipt, commit.offset(), log.first(), end.offset());
                    claims.put(group, partition, claim);
                  }
                } else if (commit.equals(stray.get(group, partition)) || isAhead(commit, end)) {
                  ahead.put(group, partition, commit);
                  plan.obstacles.add(
                      "the commit of the group %s was ahead of %s. Trimming goes on after its next commit, or a reset of its offsets"
                          .formatted(group, partition));
                } else {
                  long reach = log.reachOf(group, commit, end.offset());
                  reaches.put(group, partition, reach);
                  if (commit.offset() > log.first() && reach <= log.first()) {
                    plan.obstacles.add(whyBareCommitWaits(commit, group, partition));
                  }
                }
              });
        });
    stray = ahead;
    claims
        .rowMap()
        .forEach(
            (group, some) ->
                reaches
                    .row(group)
                    .putAll(new Receipts(group, readers, some, plan.obstacles).reaches()));
    logs.forEach(
        (partition, log) ->
            groupsOf(partition).stream()
                .mapToLong(group -> reaches.row(group).getOrDefault(partition, 0L))
                .map(reach -> Math.min(reach, log.next().offset()))
                .min()
                .ifPresent(before -> plan.before.put(partition, before)));
    plan.before
        .entrySet()
        .removeIf(cut -> cut.getValue() <= requireNonNull(logs.get(cut.getKey())).first());
    return plan;
  }

  private static @Nullable Receipt receiptOf(OffsetAndMetadata commit) {
    return Receipt.parse(commit.metadata());
  }

  /** Restored disks also take the epoch back. The end's epoch is that of the present leader. */
  private static boolean isAhead(OffsetAndMetadata commit, ListOffsetsResultInfo end) {
    return commit.offset() > end.offset()
        || commit.leaderEpoch().orElse(0) > end.leaderEpoch().orElse(0);
  }

  private static String whyBareCommitWaits(
      OffsetAndMetadata commit, String group, TopicPartition partition) {
    return commit.leaderEpoch().isPresent()
        ? "the last commit of the group %s may be of an earlier log than %s has now. Trimming goes on once the group has read further"
            .formatted(group, partition)
        : "the group %s commits no leader epoch, and may have skipped records of %s when its leader changed. They leave by retention. If no log has lost its end, run kafka-delete-records.sh up to the offsets that all groups have committed. Repeat that as they catch up, until trimming goes on"
            .formatted(group, partition);
  }

  private List<String> groupsOf(TopicPartition partition) {
    return settings.trimAfter().getOrDefault(partition.topic(), List.of());
  }

  private Table<String, TopicPartition, OffsetAndMetadata> commits(
      Admin admin, Set<TopicPartition> partitions) throws StoreFailure, InterruptedException {
    Table<String, TopicPartition, OffsetAndMetadata> commits = HashBasedTable.create();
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
                  commits.put(group, partition, commit);
                }
              });
    }
    return commits;
  }
}
