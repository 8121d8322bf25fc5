package dev.cenotaph.postgres.model;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key from any table to a personal one.
 *
 * @param from the referring table or partition, as a FROM clause needs it
 * @param child the personal table that it belongs to, or null if it is impersonal
 * @param parentParts the oids of the parent's partitions that the key covers, or empty for all
 * @param operators each compares a column of the parent with one of the child
 * @param enforced it has been validated, and covers all of the child
 */
public record ForeignKey(
    String name,
    String childName,
    String from,
    @Nullable PersonalTable child,
    PersonalTable parent,
    String parentParts,
    List<String> childColumns,
    List<String> parentColumns,
    List<String> operators,
    boolean enforced) {
  /** That the child's row refers to the parent's. */
  public String refers(String childRow, String parentRow) {
    String joined =
        Quote.all(
            IntStream.range(0, operators.size()).boxed().toList(),
            i ->
                "%s.%s %s %s.%s"
                    .formatted(
                        parentRow,
                        Quote.name(parentColumns.get(i)),
                        operators.get(i),
                        childRow,
                        Quote.name(childColumns.get(i))));
    return parentParts.isEmpty()
        ? joined
        : "%s AND %s.tableoid = ANY ('%s'::oid[])".formatted(joined, parentRow, parentParts);
  }

  /** Whether it makes the same join as a link, from the link's own table to its target. */
  public boolean backs(Link.Join link) {
    return child == link.table()
        && parent == link.target()
        && joins(link, childColumns, parentColumns);
  }

  private static boolean joins(Link.Join link, List<String> own, List<String> other) {
    return link.pairs().stream()
        .allMatch(
            pair -> {
              int at = own.indexOf(pair.own().name());
              return at >= 0 && other.get(at).equals(pair.other().name());
            });
  }
}
