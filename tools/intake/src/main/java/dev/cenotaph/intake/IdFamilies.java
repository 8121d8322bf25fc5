package dev.cenotaph.intake;

import com.google.common.base.CharMatcher;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;

/**
 * Sorts a column's ids by how they look. No list can name every heading or remark, but each is
 * unlike the ids around it.
 */
final class IdFamilies {
  private static final String WORDS = "words";

  /** Letters and digits with no punctuation. Logins look so, and many of those have no digit. */
  private static final String LOGINS = "a";

  /** More odd ids than this are how some of the ids look. */
  private static final int FEW = 3;

  private static final CharMatcher LETTER =
      CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z'));
  private static final CharMatcher ALPHANUMERIC = LETTER.or(CharMatcher.inRange('0', '9'));

  private final List<String> ids;
  private final Multiset<String> sizes = LinkedHashMultiset.create();

  IdFamilies(List<String> ids) {
    this.ids = ids;
    ids.forEach(id -> sizes.add(family(id)));
  }

  boolean hasOneLike(String cell) {
    return sizes.contains(family(cell));
  }

  /** The ids that are unlike most others, in order. */
  List<String> strays() {
    String main =
        sizes.elementSet().stream()
            .filter(family -> !family.equals(WORDS))
            .max(Comparator.comparingInt(sizes::count))
            .orElse(null);
    if (main == null) {
      return List.of();
    }
    int usual = sizes.count(main);
    int words = sizes.count(WORDS);
    int others = ids.size() - usual - words;
    boolean uniform = usual > 2 * others && usual > 1;
    boolean wordsStray =
        (words <= FEW && usual + others > 2 * words)
            || (uniform && words <= usual && !main.equals(LOGINS));
    boolean othersStray = uniform && others <= FEW;
    String example = ids.stream().filter(id -> family(id).equals(main)).findFirst().orElseThrow();
    return ids.stream()
        .filter(id -> SuspectIds.isIdLike(id) ? othersStray && differs(id, example) : wordsStray)
        .distinct()
        .toList();
  }

  /** A random id of letters and digits may have no letter by chance, and a long one a hyphen. */
  private static boolean differs(String id, String example) {
    boolean random =
        id.length() == example.length()
            && id.length() > SuspectIds.SHORT_ID_CHARS
            && !(id + example).contains("@");
    return !random
        && !family(id).equals(family(example))
        && (LETTER.matchesAnyOf(id) || !SuspectIds.alike(id, example));
  }

  private static String family(String id) {
    if (!SuspectIds.isIdLike(id)) {
      return WORDS;
    }
    return id.contains("@")
        ? "@"
        : ALPHANUMERIC.removeFrom(id) + (LETTER.matchesAnyOf(id) ? "a" : "");
  }
}
