package dev.cenotaph.kafka;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer group has been given of one partition. It is a commit's metadata, such as {@code
 * cenotaph 5@1767225600000 17@1767225603000 0-5 9-11}, and the hub trims no further than it proves.
 *
 * @param first the first record that was given. With {@code last}, it tells this log from another
 *     that has the same offsets. Either is written {@code -} if there is none.
 * @param jumps the offsets that the group passed for no known reason, in order. They may hold
 *     nothing but aborted records and markers, which the hub can tell.
 */
public record Receipt(@Nullable Mark first, @Nullable Mark last, List<Jump> jumps) {
  /** A record's offset and timestamp. */
  public record Mark(long offset, long stamp) {
    @Override
    public String toString() {
      return offset + "@" + stamp;
    }
  }

  /** From an offset up to another, which is not included. */
  public record Jump(long from, long to) {}

  static final Receipt NONE = new Receipt(null, null, List.of());

  /** Kafka keeps 4,096 bytes of a commit's metadata. */
  private static final int MOST_JUMPS = 64;

  private static final String MARK = " (?:-|([0-9]{1,18})@(-?[0-9]{1,18}))";
  private static final Pattern JUMP = Pattern.compile(" ([0-9]{1,18})-([0-9]{1,18})");

  /** confluent-kafka commits a string with its closing zero. */
  private static final Pattern TEXT =
      Pattern.compile("cenotaph" + MARK + MARK + "((?:" + JUMP + "){0," + MOST_JUMPS + "})\0?");

  /** Null if the metadata is anything else. */
  public static @Nullable Receipt parse(String metadata) {
    Matcher parts = TEXT.matcher(metadata);
    if (!parts.matches()) {
      return null;
    }
    List<Jump> jumps =
        JUMP.matcher(parts.group(5))
            .results()
            .map(one -> new Jump(Long.parseLong(one.group(1)), Long.parseLong(one.group(2))))
            .toList();
    return new Receipt(mark(parts, 1), mark(parts, 3), jumps);
  }

  private static @Nullable Mark mark(Matcher parts, int group) {
    return parts.group(group) == null
        ? null
        : new Mark(Long.parseLong(parts.group(group)), Long.parseLong(parts.group(group + 1)));
  }

  /**
   * After the consumer has gone from one offset to another, in a log that now begins at a third.
   */
  Receipt moved(long from, long to, long logStart) {
    if (to <= logStart) {
      return NONE;
    }
    List<Jump> left = new ArrayList<>();
    for (Jump jump : jumps) {
      if (jump.to > logStart && jump.from < to) {
        left.add(new Jump(jump.from, Math.min(jump.to, to)));
      }
    }
    if (to > from) {
      left.add(new Jump(from, to));
    }
    if (left.size() > MOST_JUMPS) {
      Jump oldest = left.remove(0);
      left.set(0, new Jump(oldest.from, left.get(0).to));
    }
    return new Receipt(first, last != null && last.offset < to ? last : null, left);
  }

  /** After the group has been given the records from one to another. */
  Receipt given(Mark from, Mark through) {
    return new Receipt(first == null ? from : first, through, jumps);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("cenotaph ");
    text.append(first == null ? "-" : first).append(' ').append(last == null ? "-" : last);
    jumps.forEach(jump -> text.append(' ').append(jump.from).append('-').append(jump.to));
    return text.toString();
  }
}
