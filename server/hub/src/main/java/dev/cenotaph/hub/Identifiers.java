package dev.cenotaph.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Lists;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import dev.cenotaph.hub.connector.Directory;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.config.Hubs;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Fetches the identifiers that a store is given, and keeps them out of what it says in return. */
final class Identifiers {
  private static final int SHORTEST_LOCAL_PART = 3;

  @SuppressWarnings("deprecation") // Vendors name their records by these weak hashes.
  private static final List<HashFunction> HASHES =
      List.of(Hashing.md5(), Hashing.sha1(), Hashing.sha256());

  private Identifiers() {}

  /** Those of the generation that is being erased, without blank ones. */
  static Map<String, JsonNode> fetch(
      MarkedStore.Opener directory, Erased erased, List<String> kinds) throws StoreFailure {
    Map<String, JsonNode> found = new HashMap<>();
    boolean current;
    try {
      StoreFiles.Opened opened = directory.open();
      // The look-up gives no guard, so the guard is read on both sides of it.
      current = isCurrent(opened, erased);
      opened
          .as(Directory.class)
          .identifiers(erased.subject())
          .forEach((kind, value) -> found.put(kind, withoutBlanks(value)));
      current &= isCurrent(opened, erased);
    } catch (StoreFailure e) {
      throw failed("identifiers", e);
    }
    found.keySet().retainAll(kinds);
    found.values().removeIf(Identifiers::isBlank);
    if (!current && !found.isEmpty()) {
      throw lost();
    }
    return found;
  }

  /** The subjects that have any of these identifiers. */
  static Set<String> holders(MarkedStore.Opener directory, Map<String, JsonNode> identifiers)
      throws StoreFailure {
    Set<String> found = new TreeSet<>();
    try {
      for (var kind : identifiers.entrySet()) {
        for (String value : texts(kind.getValue()).toList()) {
          found.addAll(directory.open().as(Directory.class).resolve(kind.getKey(), value));
        }
      }
    } catch (StoreFailure e) {
      throw failed("subjects for an identifier", e);
    }
    return found;
  }

  static boolean isUnknown(MarkedStore.Opener directory, String subject) throws StoreFailure {
    try {
      return directory.open().store().count(List.of(subject)).get(0).rows() == 0;
    } catch (StoreFailure e) {
      throw failed("count", e);
    }
  }

  /** The count of the directory's {@link Pulse}. */
  static long beats(MarkedStore.Opener directory) throws StoreFailure {
    try {
      return MarkedStore.beatsIn(directory.open().as(GuardedStore.class).state().mark());
    } catch (StoreFailure e) {
      throw failed("mark", e);
    }
  }

  private static StoreFailure failed(String how, StoreFailure cause) {
    return new StoreFailure(Hubs.DIRECTORY_FAILED + how + ": " + cause, cause.timedOut());
  }

  static StoreFailure lost() {
    return new StoreFailure(
        "the directory has lost identifiers, gone back, or been out of reach, which can hide that. Once it is whole, repeat cenotaph store add --directory. Or have the store's owner erase the person, and run cenotaph attest");
  }

  /** Replaces each identifier, in any of its usual encodings, with a star. */
  static String hide(Collection<JsonNode> identifiers, String text) {
    List<String> forms =
        identifiers.stream().flatMap(Identifiers::texts).flatMap(Identifiers::forms).toList();
    return forms.isEmpty() ? text : text.replaceAll("(?iu)" + String.join("|", forms), "*");
  }

  private static boolean isCurrent(StoreFiles.Opened directory, Erased erased) throws StoreFailure {
    return !erased.again()
        || directory.store().count(List.of(erased.subject())).get(0).generation()
            >= erased.tombstone() - 1;
  }

  private static JsonNode withoutBlanks(JsonNode value) {
    return value instanceof ArrayNode list
        ? list.arrayNode().addAll(list.valueStream().filter(one -> !isBlank(one)).toList())
        : value;
  }

  private static boolean isBlank(JsonNode value) {
    return texts(value).findAny().isEmpty();
  }

  private static Stream<String> texts(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().flatMap(Identifiers::texts)
        : Stream.of(value.asText("").strip()).filter(text -> !text.isEmpty());
  }

  /** Patterns for the value, its base64, its hashes, and the part of an address before the @. */
  private static Stream<String> forms(String value) {
    List<String> forms = Lists.newArrayList(escapable(value));
    for (String spelling : List.of(value, value.toLowerCase(Locale.ROOT))) {
      for (BaseEncoding base64 : List.of(BaseEncoding.base64(), BaseEncoding.base64Url())) {
        forms.add(escapable(base64.omitPadding().encode(spelling.getBytes(UTF_8))));
      }
      HASHES.forEach(hash -> forms.add(hash.hashString(spelling, UTF_8).toString()));
    }
    int at = value.lastIndexOf('@');
    if (at >= SHORTEST_LOCAL_PART) {
      forms.add(
          "(?:(?<!\\p{Alnum})|(?<=%\\p{XDigit}{2}))"
              + escapable(value.substring(0, at))
              + "(?!\\p{Alnum})");
    }
    return forms.stream();
  }

  /** A pattern in which each character may be percent-encoded, once or twice. */
  private static String escapable(String text) {
    return text.codePoints()
        .mapToObj(Character::toString)
        .map(
            one ->
                "(?:"
                    + Pattern.quote(one)
                    + "|"
                    + HexFormat.of().withPrefix("%(?:25)?").formatHex(one.getBytes(UTF_8))
                    + ")")
        .collect(Collectors.joining());
  }
}
