package dev.cenotaph.iceberg;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.CommitFailedException;

/**
 * A stream that writes a table notes its progress in each commit's summary. After a crash it looks
 * for the latest such mark among the ancestors of {@code main}, and writes its batch again if there
 * is none. So a mark that is about to expire is first repeated in an empty append.
 */
final class StreamMarks {
  /** The keys by which Spark and Flink tell their streams apart. */
  private static final Set<String> WHO =
      Set.of("spark.sql.streaming.queryId", "flink.job-id", "flink.operator-id");

  private static final Set<String> HOW_FAR =
      Set.of("spark.sql.streaming.epochId", "flink.max-committed-checkpoint-id");

  /** Kafka Connect names its stream in the rest of the key. */
  private static final String CONNECT = "kafka.connect.offsets.";

  private static final String WRITTEN_AT = "cenotaph.stream-committed-at-ms";

  /** Nothing tells that a stream has ended, and each mark costs every expiry a commit. */
  private static final Duration GIVEN_UP_AFTER = Duration.ofDays(90);

  private StreamMarks() {}

  static void keepBeyond(Set<Long> expiring, SealedTable table) throws InterruptedException {
    for (Map<String, String> mark : endangered(expiring, table.refresh())) {
      for (int attempt = 1; ; attempt++) {
        AppendFiles append = table.table().newFastAppend();
        mark.forEach(append::set);
        Snapshot repeat = append.apply();
        TableMetadata base = table.current();
        try {
          // The commit requires this very head, so it never hides a later mark of the stream.
          if (endangered(expiring, base).contains(mark)) {
            table.commitOnto(base.currentSnapshot(), repeat);
          }
          break;
        } catch (CommitFailedException lost) {
          SealedTable.backOff(attempt, lost);
        }
      }
    }
  }

  /** Each stream's latest mark, if the expiry would take it or cut it off from the head. */
  private static List<Map<String, String>> endangered(Set<Long> expiring, TableMetadata table) {
    List<Map<String, String>> marks = new ArrayList<>();
    Set<Map<String, String>> streams = new HashSet<>();
    long oldest = System.currentTimeMillis() - GIVEN_UP_AFTER.toMillis();
    boolean cutOff = false;
    for (Snapshot one : Pins.mainLine(table)) {
      cutOff |= expiring.contains(one.snapshotId());
      Map<String, String> summary = requireNonNullElse(one.summary(), Map.of());
      Map<String, String> mark =
          new HashMap<>(
              Maps.filterKeys(
                  summary,
                  key -> WHO.contains(key) || HOW_FAR.contains(key) || key.startsWith(CONNECT)));
      Map<String, String> stream =
          Map.copyOf(Maps.transformEntries(mark, (key, value) -> WHO.contains(key) ? value : ""));
      long writtenAt =
          requireNonNullElse(
              Longs.tryParse(summary.getOrDefault(WRITTEN_AT, "")), one.timestampMillis());
      if (!mark.isEmpty() && streams.add(stream) && cutOff && writtenAt > oldest) {
        mark.put(WRITTEN_AT, Long.toString(writtenAt));
        marks.add(mark);
      }
    }
    return marks;
  }
}
