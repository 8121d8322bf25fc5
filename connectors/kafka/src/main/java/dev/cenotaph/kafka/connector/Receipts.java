package dev.cenotaph.kafka.connector;

import com.google.common.collect.Maps;
import dev.cenotaph.kafka.Receipt;
import dev.cenotaph.kafka.Receipt.Jump;
import dev.cenotaph.kafka.Receipt.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Holds one group's {@link Receipt}s against the logs, to learn how far each proves anything. */
final class Receipts {
  /** A commit at {@code offset} that has a receipt, in a log from {@code first} to {@code end}. */
  record Claim(Receipt receipt, long offset, long first, long end) {
    /** How far the group has been given all, if no committed record precedes {@code oldest}. */
    long reach(long oldest) {
      List<Jump> jumps = new ArrayList<>(receipt.jumps());
      jumps.add(new Jump(receipt.last() == null ? 0 : receipt.last().offset() + 1, offset));
      return jumps.stream()
          .filter(jump -> jump.to() > oldest)
          .mapToLong(jump -> Math.max(jump.from(), oldest))
          .reduce(offset, Math::min);
    }
  }

  private static final String WAY_ON =
      "They leave by retention. Or stop the group and reset its offsets, to the earliest to read them, or to the current to give them up";

  private final String group;
  private final Readers readers;
  private final Map<TopicPartition, Claim> claims;
  private final List<String> obstacles;

  /** It adds to {@code obstacles} whatever an operator must be told. */
  Receipts(
      String group, Readers readers, Map<TopicPartition, Claim> claims, List<String> obstacles) {
    this.group = group;
    this.readers = readers;
    this.claims = new HashMap<>(claims);
    this.obstacles = obstacles;
  }

  /** A partition is left out if its receipt could not be checked, or is of another log. */
  Map<TopicPartition, Long> reaches() {
    keepThoseThatHave(Receipt::first);
    keepThoseThatHave(Receipt::last);
    Map<TopicPartition, Long> reaches =
        new HashMap<>(Maps.transformValues(claims, claim -> claim.reach(claim.first)));
    var atJump = Maps.filterValues(claims, claim -> claim.reach(claim.first) <= claim.first);
    Edges.Seen seen =
        readers
            .committed()
            .between(
                Maps.transformValues(atJump, Claim::first),
                Maps.transformValues(atJump, Claim::offset),
                record -> true);
    atJump.forEach(
        (partition, claim) -> {
          Edges.Edge edge = seen.next().get(partition);
          long oldest =
              edge == null
                  ? seen.passed().getOrDefault(partition, claim.first)
                  : edge.record().offset();
          reaches.put(partition, claim.reach(oldest));
          if (edge != null && claim.reach(oldest) <= claim.first) {
            obstacles.add(
                "the group %s has skipped records of %s. %s".formatted(group, partition, WAY_ON));
          }
        });
    return reaches;
  }

  /** A record that has left the log can no longer be compared. */
  private void keepThoseThatHave(Function<Receipt, @Nullable Mark> which) {
    Map<TopicPartition, Mark> named = new HashMap<>();
    Map<TopicPartition, Long> within = new HashMap<>();
    claims.forEach(
        (partition, claim) -> {
          Mark mark = which.apply(claim.receipt);
          if (mark != null && mark.offset() >= claim.first) {
            named.put(partition, mark);
            if (mark.offset() < claim.end) {
              within.put(partition, mark.offset());
            }
          }
        });
    Map<TopicPartition, Edges.Edge> found = readers.stored().at(within).next();
    named.forEach(
        (partition, mark) -> {
          Edges.Edge edge = found.get(partition);
          if (edge == null || !edge.record().equals(mark)) {
            claims.remove(partition);
            if (edge != null || !within.containsKey(partition)) {
              obstacles.add(
                  "the group %s has committed records of another log than %s has now, and may have skipped its records. %s"
                      .formatted(group, partition, WAY_ON));
            }
          }
        });
  }
}
