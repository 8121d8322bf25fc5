package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which keys belong to which subject, as in {@code user:<subject>:<key>}. In a subject, the percent
 * sign and the separator's first character are percent-encoded, and nothing else is.
 */
public final class KeyPattern {
  private static final Pattern FORM =
      Pattern.compile("([!-~&&[^<>]]+)<subject>([!-~&&[^<>%\\p{Alnum}]][!-~&&[^<>]]*)<key>");

  private final String text;
  private final String prefix;
  private final String separator;
  private final String stop;
  private final String encodedStop;

  /** Throws {@link IllegalArgumentException} if the pattern is malformed. */
  public KeyPattern(String text) {
    Matcher parts = FORM.matcher(text);
    checkArgument(
        parts.matches(),
        "pattern must be like user:<subject>:<key>, with punctuation other than % after <subject>");
    this.text = text;
    prefix = parts.group(1);
    separator = parts.group(2);
    stop = separator.substring(0, 1);
    encodedStop = "%%%02X".formatted((int) stop.charAt(0));
    checkArgument(
        !prefix.startsWith(Script.OWN_PREFIX) && !Script.OWN_PREFIX.startsWith(prefix),
        "pattern must not match keys that begin with %s",
        Script.OWN_PREFIX);
  }

  /** The name in Redis of a subject's row. */
  public String name(String subject, String key) {
    return prefix + subject.replace("%", "%25").replace(stop, encodedStop) + separator + key;
  }

  /** Null if the name does not fit the pattern. */
  @Nullable String subjectOf(String name) {
    int end = name.indexOf(stop, prefix.length());
    return name.startsWith(prefix) && name.startsWith(separator, end)
        ? name.substring(prefix.length(), end).replace(encodedStop, stop).replace("%25", "%")
        : null;
  }

  String keyOf(String name) {
    return name.substring(name.indexOf(stop, prefix.length()) + separator.length());
  }

  String everyone() {
    return beginningWith(prefix);
  }

  String only(String subject) {
    return beginningWith(name(subject, ""));
  }

  private static String beginningWith(String literal) {
    return literal.replaceAll("[*?\\[\\]\\\\]", "\\\\$0") + "*";
  }

  @Override
  public String toString() {
    return text;
  }
}
