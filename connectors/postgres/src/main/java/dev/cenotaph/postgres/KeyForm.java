package dev.cenotaph.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One way in which a join's keys have been hashed. The kind names the joined table, and then each
 * of its columns with the way in which case was folded.
 *
 * @param pairs in the order of the kind
 */
record KeyForm(String kind, List<Link.Pair> pairs, List<String> foldings) {
  private static final Pattern PART =
      Pattern.compile("\"((?:[^\"]|\"\")*)\"((?:/(?:[^,\"]|\"[^\"]*\")*)?)");

  static String prefix(PersonalTable target) {
    return "key " + target.id + " ";
  }

  static KeyForm present(Link.Via link) {
    return new KeyForm(
        prefix(link.target())
            + Quote.list(link.pairs(), pair -> pair.other().sql() + pair.type().folding()),
        link.pairs(),
        link.pairs().stream().map(pair -> pair.type().folding()).toList());
  }

  /** It is empty if the kind is that of a join to other columns. */
  static Optional<KeyForm> earlier(Link.Via link, String kind) {
    List<Link.Pair> pairs = new ArrayList<>();
    List<String> foldings = new ArrayList<>();
    for (MatchResult part : PART.matcher(kind).results().toList()) {
      String name = part.group(1).replace("\"\"", "\"");
      String now = link.target().rule.renamed().getOrDefault(name, name);
      link.pairs().stream()
          .filter(pair -> pair.other().name().equals(now))
          .findFirst()
          .ifPresent(pairs::add);
      foldings.add(part.group(2));
    }
    return pairs.size() == foldings.size() && pairs.size() == link.pairs().size()
        ? Optional.of(new KeyForm(kind, pairs, foldings))
        : Optional.empty();
  }

  /** Nothing can be hashed by a collation that has been dropped. */
  static boolean isUsable(Sql sql, String kind) throws SQLException {
    for (MatchResult part : PART.matcher(kind).results().toList()) {
      String collation = ValueType.collationOf(part.group(2));
      if (!collation.isEmpty() && sql.holds("SELECT to_regcollation(?) IS NULL", collation)) {
        return false;
      }
    }
    return true;
  }

  /** The same for keys that an erased subject shared with a live one. See {@link Shares}. */
  KeyForm shared() {
    return new KeyForm("shared " + kind, pairs, foldings);
  }

  /** What the row's join key is filed under. */
  String key(String row) {
    return KeyedHash.key(
        kind,
        IntStream.range(0, pairs.size())
            .mapToObj(
                i -> pairs.get(i).type().canonical(pairs.get(i).own().in(row), foldings.get(i)))
            .toList());
  }

  String hash(String row) {
    return KeyedHash.of(key(row));
  }

  /** The row's key as an array of texts, from which {@link #columns} gives it back. */
  String texts(String row) {
    return "ARRAY[" + Quote.list(pairs, pair -> pair.type().text(pair.own().in(row))) + "]";
  }

  /** A select list with such an array's values, named as the link's own columns. */
  String columns(String texts) {
    return Quote.list(
        pairs.stream().sorted(Link.Pair.ORDER).toList(),
        pair ->
            pair.type().cast(texts + "[" + (pairs.indexOf(pair) + 1) + "]")
                + " AS "
                + pair.own().sql());
  }

  /** That a hash is that of the row's key, in any of these forms. */
  static String matches(List<KeyForm> forms, String hash, String row) {
    return "%s IN (%s)".formatted(hash, Quote.list(forms, form -> form.hash(row)));
  }
}
