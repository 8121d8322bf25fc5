package dev.cenotaph.hub.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.Ids;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a subject's objects are: {@code PREFIX/ann/NAME} in generation 1, and {@code
 * PREFIX/ann@3/NAME} in generation 3. An id is escaped as little as possible, so that existing
 * objects can stay where they are.
 */
record BucketKeys(String prefix) {
  private static final int MOST_NAME_BYTES = 500;

  /**
   * Besides what would be ambiguous, this has what a server with real folders treats specially.
   * SeaweedFS takes a backslash for a slash, and hides a folder whose name ends in ".versions".
   */
  private static final Pattern ESCAPED =
      Pattern.compile("[%/\\\\]|^[.]|[.](?=versions$)|@(?=[0-9]+$)");

  private static final Pattern FOLDER = Pattern.compile("([^/]+?)(?:@([0-9]{1,18}))?/");
  private static final Pattern ESCAPE = Pattern.compile("%([0-9A-F]{2})");
  private static final Pattern BAD_SEGMENT =
      Pattern.compile("(?s)[.]{0,2}|[.]uploads|.*[.]versions|.*[\\\\\\p{Cc}\\p{Cs}].*");

  /** What the keys of the folder's objects begin with. */
  String of(Folder folder) {
    return folder.generation() == Generations.FIRST
        ? prefix + escape(folder.subject()) + "/"
        : ofLaterFolders(folder.subject()) + folder.generation() + "/";
  }

  String of(Folder folder, String name) {
    checkArgument(
        name.getBytes(UTF_8).length <= MOST_NAME_BYTES
            && Splitter.on('/').splitToStream(name).noneMatch(BAD_SEGMENT.asMatchPredicate()),
        "A name has 1 to %s bytes, with no backslash or control character. No part between slashes may be empty, be ., .. or .uploads, or end in .versions",
        MOST_NAME_BYTES);
    return of(folder) + name;
  }

  /**
   * A server with real folders mishandles an object that is also a folder, and hides some names.
   */
  static void checkNew(String name) {
    checkArgument(!name.contains("/"), "A new object's name has no slash");
    checkArgument(
        !name.startsWith(".uploads") && !S3Calls.NOT_XML.matcher(name).find(),
        "A new object's name does not begin with .uploads, and has no U+FFFE or U+FFFF");
  }

  /** What the subject's folders after the first begin with. So may another subject's. */
  String ofLaterFolders(String subject) {
    return prefix + escape(subject) + "@";
  }

  /**
   * The folder that a program which escapes nothing would use, unless that is a subject's own or no
   * valid path.
   */
  Optional<String> unescaped(String subject) {
    return Optional.of(prefix + subject + "/")
        .filter(folder -> folderOf(folder).map(this::of).filter(folder::equals).isEmpty())
        .filter(
            folder ->
                Splitter.on('/').splitToStream(subject).noneMatch(BAD_SEGMENT.asMatchPredicate()));
  }

  /** A new key in a folder that is no subject's. */
  String forProbe() {
    return prefix + ".cenotaph-probe/" + UUID.randomUUID();
  }

  /** Empty unless the key is in a subject's folder. */
  Optional<Folder> folderOf(String key) {
    Matcher parts = FOLDER.matcher(key);
    if (!key.startsWith(prefix) || !parts.region(prefix.length(), key.length()).lookingAt()) {
      return Optional.empty();
    }
    long generation = parts.group(2) == null ? Generations.FIRST : Long.parseLong(parts.group(2));
    return Optional.of(new Folder(unescape(parts.group(1)), generation))
        .filter(
            found ->
                generation % 2 == 1
                    && Ids.flaw(found.subject()) == null
                    && key.startsWith(of(found)));
  }

  private static String escape(String subject) {
    return ESCAPED
        .matcher(subject)
        .replaceAll(found -> String.format(Locale.ROOT, "%%%02X", (int) found.group().charAt(0)));
  }

  private static String unescape(String folder) {
    return ESCAPE
        .matcher(folder)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(found.group(1), 16))));
  }
}
