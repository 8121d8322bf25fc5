package dev.cenotaph.authority.proof;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.audit.v1.Zone;
import io.javalin.http.Context;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;

/**
 * What a search asks for. An empty name matches all. {@code untilMs} is exclusive.
 *
 * @param tombstone if not 0, only the refusals that the subject's erasure of this generation caused
 */
record Filter(
    String subject, String store, String type, long tombstone, long sinceMs, long untilMs) {
  Filter {
    checkArgument(sinceMs <= untilMs, "\"since\" is after \"until\", so no event could match");
    checkArgument(tombstone == 0 || !subject.isEmpty(), "\"refused_by\" needs a subject");
  }

  static Filter of(Context context) {
    return new Filter(
        Calls.subjectFilter(context),
        name(context, "store"),
        name(context, "type"),
        tombstone(context.queryParam("refused_by")),
        timeMs(context, "since", Long.MIN_VALUE),
        timeMs(context, "until", Long.MAX_VALUE));
  }

  /** Whether it can reject an entry that a log's own index gave for the subject. */
  boolean narrows() {
    return !equals(new Filter(subject, "", "", 0, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  boolean matches(Entry entry) {
    return (store.isEmpty() || store.equals(entry.store()))
        && (type.isEmpty() || type.equals(entry.type()))
        && (tombstone == 0 || entry.isRefusalOwedTo(tombstone))
        && entry.atMs() >= sinceMs
        && entry.atMs() < untilMs;
  }

  boolean mayMatch(Zone zone) {
    return (store.isEmpty() || zone.getStoresList().contains(store))
        && (type.isEmpty() || zone.getTypesList().contains(type))
        && zone.getLatestMs() >= sinceMs
        && zone.getEarliestMs() < untilMs;
  }

  private static String name(Context context, String parameter) {
    String name = context.queryParam(parameter);
    checkArgument(
        name == null ? !context.queryParamMap().containsKey(parameter) : !name.isEmpty(),
        "\"%s\" must be a name, percent-encoded",
        parameter);
    checkArgument(
        name == null || name.matches("[a-z0-9_-]+"),
        "\"%s\" has only lower-case letters, digits, hyphens and underscores, so no event could match",
        parameter);
    return name == null ? "" : name;
  }

  private static long tombstone(@Nullable String text) {
    checkArgument(
        text == null || text.matches("(?!0)[0-9]{0,17}[02468]"),
        "\"refused_by\" must be an erasure's generation, which is an even number");
    return text == null ? 0 : Long.parseLong(text);
  }

  private static long timeMs(Context context, String parameter, long absent) {
    if (!context.queryParamMap().containsKey(parameter)) {
      return absent;
    }
    try {
      Instant time =
          OffsetDateTime.parse(String.valueOf(context.queryParam(parameter))).toInstant();
      // Entries have whole milliseconds, so rounding up keeps both comparisons exact.
      return time.plusNanos(999_999).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "\"" + parameter + "\" must be a time such as 2027-01-05T09:30:00Z", e);
    }
  }
}
