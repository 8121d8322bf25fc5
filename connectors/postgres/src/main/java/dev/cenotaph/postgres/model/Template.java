package dev.cenotaph.postgres.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import dev.cenotaph.core.Io;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL with named slots, each written <code>${name}</code>. A value is inserted as it is, and is not
 * searched for slots, so the team's own names cannot be taken for any.
 */
public final class Template {
  private static final Pattern SLOT = Pattern.compile("\\$\\{(\\w+)}");

  private final String text;
  private final Map<String, String> values = new HashMap<>();

  private Template(String text) {
    this.text = text;
  }

  public static Template of(String text) {
    return new Template(text);
  }

  /** A file of the connector's, such as {@code fence/judge.sql}. */
  public static Template read(String path) {
    String name = "/dev/cenotaph/postgres/" + path;
    return of(
        Io.call(() -> Resources.toString(Resources.getResource(Template.class, name), UTF_8)));
  }

  public Template with(String slot, Object value) {
    values.put(slot, value.toString());
    return this;
  }

  /** Throws if a slot has no value. */
  public String sql() {
    return SLOT.matcher(text)
        .replaceAll(
            slot ->
                Matcher.quoteReplacement(requireNonNull(values.get(slot.group(1)), slot.group())));
  }
}
