package dev.cenotaph.postgres.random;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One generated table and its rule. Every table has a number {@code id} that tells a row from all
 * others, a key {@code k} that is never reused, a {@code secret} and a date {@code at}. It may have
 * a {@code mail}, which is a key that passes between rows, and a {@code friend}, which only
 * mentions a subject.
 */
final class Shape {
  enum Kind {
    SUBJECT,
    /** The row's column is the key {@code k} of its parent. */
    PARENT,
    /** The row's column is its parent's {@code mail}, and whoever has that now gets the row. */
    TRUSTED,
    /** The same, but the writer must carry that owner. */
    CARRIED,
    /** Rows of the target point at the row's own key. */
    REFERRER
  }

  /**
   * How a row gets owners. A link with a {@code condition} counts only while that column is 1.
   *
   * @param other the column of the target that {@code column} equals
   */
  record Link(
      Kind kind,
      String column,
      @Nullable Shape target,
      String other,
      @Nullable String condition,
      boolean strangers) {
    boolean toParent() {
      return kind != Kind.SUBJECT && kind != Kind.REFERRER;
    }
  }

  record ForeignKey(Shape from, String column, Shape to, String key, String onDelete) {}

  final String name;
  final Map<String, String> types = new LinkedHashMap<>();
  final List<Link> links = new ArrayList<>();
  final List<String> anonymize = new ArrayList<>();

  /** The columns that are written as two, because they hold a key of two columns. */
  final Set<String> split = new HashSet<>();

  /** The link whose owners the secret of a shared row is about. */
  @Nullable Link secretOf;

  boolean keep;
  boolean moves;
  boolean partitioned;

  Shape(String name) {
    this.name = name;
  }

  boolean has(String column) {
    return types.containsKey(column);
  }

  boolean mayShare() {
    Link link = links.get(0);
    return links.size() > 1
        || link.kind() == Kind.REFERRER
        || (link.target() != null && link.target().mayShare());
  }

  /** The columns that may not be filled in again once an erasure has cleared them. */
  List<String> cleared() {
    return secretOf == null ? anonymize : List.of("secret");
  }

  List<String> parts(String column) {
    return split.contains(column) ? List.of(column, column + "_high") : List.of(column);
  }

  String list(String column) {
    return String.join(", ", parts(column));
  }

  @Override
  public String toString() {
    return name;
  }
}
