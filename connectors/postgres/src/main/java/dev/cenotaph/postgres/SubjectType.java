package dev.cenotaph.postgres;

import com.google.common.primitives.Longs;
import java.util.Optional;
import java.util.regex.Pattern;

/** The types that a subject column may have. A row's subject is the column's value as text. */
enum SubjectType {
  TEXT("text"),
  UUID("uuid"),
  INTEGER("bigint");

  private static final Pattern UUID_TEXT =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** What an id is cast to, so that the column's index can find it. */
  final String cast;

  SubjectType(String cast) {
    this.cast = cast;
  }

  static Optional<SubjectType> of(String type) {
    return switch (type) {
      case "text", "character varying" -> Optional.of(TEXT);
      case "uuid" -> Optional.of(UUID);
      case "smallint", "integer", "bigint" -> Optional.of(INTEGER);
      default -> Optional.empty();
    };
  }

  /** Whether some value prints as exactly this id. No integer prints as "01". */
  boolean canHold(String id) {
    return switch (this) {
      case TEXT -> true;
      case UUID -> UUID_TEXT.matcher(id).matches();
      case INTEGER -> Longs.tryParse(id) != null && Long.toString(Long.parseLong(id)).equals(id);
    };
  }
}
