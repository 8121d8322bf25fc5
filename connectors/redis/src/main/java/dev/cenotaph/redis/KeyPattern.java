package dev.cenotaph.redis;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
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

  /** No key of the library's begins so, because of the space. */
  private static final String WHOLE_NAME = "name ";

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
    encodedStop = String.format(Locale.ROOT, "%%%02X", (int) stop.charAt(0));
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

  /**
   * The other subjects whose key this would be, had a client written their ids with no encoding.
   */
  List<String> unencodedSubjectsOf(String name) {
    List<String> subjects = new ArrayList<>();
    int end = name.startsWith(prefix) ? name.indexOf(separator, prefix.length()) : -1;
    for (; end >= 0; end = name.indexOf(separator, end + 1)) {
      subjects.add(name.substring(prefix.length(), end));
    }
    subjects.remove(subjectOf(name));
    return subjects;
  }

  /** Whether the subject's keys spell its id in another way. */
  boolean encodes(String subject) {
    return subject.contains("%") || subject.contains(stop);
  }

  /**
   * What an export calls a subject's key. Another client may have written a name that is not UTF-8,
   * or that spells the subject in another way. Such a name is given whole, with C's escapes.
   */
  String keyOf(String subject, String name) {
    String key =
        bytes(name.substring(name.indexOf(stop, prefix.length()) + separator.length()))
            .toStringUtf8();
    return !key.startsWith(WHOLE_NAME) && nameOf(subject, key).equals(name)
        ? key
        : WHOLE_NAME + TextFormat.escapeBytes(bytes(name));
  }

  /** The reverse of {@link #keyOf}. */
  String nameOf(String subject, String key) {
    if (!key.startsWith(WHOLE_NAME)) {
      return name(subject, ByteString.copyFromUtf8(key).toString(ISO_8859_1));
    }
    try {
      String name =
          TextFormat.unescapeBytes(key.substring(WHOLE_NAME.length())).toString(ISO_8859_1);
      checkArgument(subject.equals(subjectOf(name)), "The key is not this subject's");
      return name;
    } catch (TextFormat.InvalidEscapeSequenceException e) {
      throw new IllegalArgumentException("The key is malformed", e);
    }
  }

  private static ByteString bytes(String name) {
    return ByteString.copyFrom(name, ISO_8859_1);
  }

  String everyone() {
    return beginningWith(prefix);
  }

  /**
   * Matches all of a subject's keys. It matches some others too if its id is encoded, since another
   * client may have left that as it is.
   */
  String covering(String subject) {
    String all = name(subject, "");
    return beginningWith(
        encodes(subject) ? all.substring(0, all.indexOf('%', prefix.length())) : all);
  }

  private static String beginningWith(String literal) {
    return literal.replaceAll("[*?\\[\\]\\\\]", "\\\\$0") + "*";
  }

  @Override
  public String toString() {
    return text;
  }
}
