package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.RowPage;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What is left of a scan of a whole store. A child begins with its parent's rows in the same order,
 * so a position in a shard is also a position in each of its halves.
 */
record ScanCursor(List<Part> left) {
  private static final Pattern PART = Pattern.compile("(\\d{1,9})\\.([1-9]\\d{0,8})\\.([\\w-]*)");
  private static final BaseEncoding POSITIONS = BaseEncoding.base64Url().omitPadding();
  private static final String FOREIGN =
      "The cursor is not one that a scan of this whole store gave";

  /** The rows after a position, of the subjects whose CRC-32 leaves this residue. */
  record Part(int residue, int modulus, String position) {
    /** The shards that have these subjects. A part from a newer table stays as it is. */
    private Stream<Part> in(ShardMap table) {
      int now = table.modulus(table.ownerOf(residue));
      checkArgument(residue < modulus && (now % modulus == 0 || modulus % now == 0), FOREIGN);
      return now <= modulus
          ? Stream.of(this)
          : IntStream.iterate(residue, shard -> shard < table.shards(), shard -> shard + modulus)
              .filter(shard -> table.modulus(shard) > 0)
              .mapToObj(shard -> new Part(shard, table.modulus(shard), position));
    }
  }

  static ScanCursor parse(String text, ShardMap table) {
    Stream<Part> parts =
        text.isEmpty()
            ? Stream.of(new Part(0, 1, ""))
            : Splitter.on('~').splitToStream(text).map(ScanCursor::part);
    return new ScanCursor(parts.flatMap(part -> part.in(table)).toList());
  }

  private static Part part(String text) {
    Matcher part = PART.matcher(text);
    checkArgument(part.matches() && POSITIONS.canDecode(part.group(3)), FOREIGN);
    return new Part(
        Integer.parseInt(part.group(1)),
        Integer.parseInt(part.group(2)),
        new String(POSITIONS.decode(part.group(3)), UTF_8));
  }

  Part first() {
    return left.get(0);
  }

  /** A page of the first part, with the whole scan's cursor in place of its own. */
  RowPage after(RowPage page) {
    Stream<Part> rest = left.stream().skip(1);
    if (!page.getNext().isEmpty()) {
      rest =
          Stream.concat(
              Stream.of(new Part(first().residue, first().modulus, page.getNext())), rest);
    }
    String next =
        rest.map(
                part ->
                    part.residue
                        + "."
                        + part.modulus
                        + "."
                        + POSITIONS.encode(part.position.getBytes(UTF_8)))
            .collect(joining("~"));
    return page.toBuilder().setNext(next).build();
  }
}
