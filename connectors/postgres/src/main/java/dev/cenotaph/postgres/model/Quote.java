package dev.cenotaph.postgres.model;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.function.Function;

/** Puts names, texts and lists into generated SQL. */
public final class Quote {
  private Quote() {}

  public static String name(String identifier) {
    return '"' + identifier.replace("\"", "\"\"") + '"';
  }

  /** It means the same whatever {@code standard_conforming_strings} is. */
  public static String text(String value) {
    String quoted = "'" + value.replace("'", "''") + "'";
    return value.contains("\\") ? "E" + quoted.replace("\\", "\\\\") : quoted;
  }

  /** A function's body, between dollar quotes that it does not contain. */
  public static String body(String code) {
    String tag = "$body$";
    for (int n = 1; code.contains(tag); n++) {
      tag = "$body" + n + "$";
    }
    return tag + "\n" + code + "\n" + tag;
  }

  public static <T> String list(Collection<T> items, Function<T, String> each) {
    return join(items, ", ", each);
  }

  public static <T> String join(Collection<T> items, String between, Function<T, String> each) {
    return items.stream().map(each).collect(joining(between));
  }

  public static <T> String any(Collection<T> items, Function<T, String> condition) {
    return items.isEmpty() ? "false" : "(" + join(items, " OR ", condition) + ")";
  }

  public static <T> String all(Collection<T> items, Function<T, String> condition) {
    return items.isEmpty() ? "true" : "(" + join(items, " AND ", condition) + ")";
  }
}
