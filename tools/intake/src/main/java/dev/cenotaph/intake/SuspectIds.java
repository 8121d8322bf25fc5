package dev.cenotaph.intake;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Spots text that is a valid id, but in a file is more likely to be something else. */
final class SuspectIds {
  static final String NAME_THE_COLUMN =
      "name the column of the ids (--column, or \"Column\" in the console)";

  private static final String HEADING_WORD =
      "(customer|cust|client|user|account|member|subject|person|contact|requester|subscriber"
          + "|external|primary|name|login|e-?mail|mail|address(e)?|phone|ticket"
          + "|kunde(n)?|benutzer|nutzer|konto|mitglied|nummer|nr|kennung|klant|gebruiker|kund"
          + "|cliente|usuario|utente|utilisateur|identifiant|courriel|compte|correo|numero|klient"
          + "|id|identifier|[ug]uid|number|no|ref|reference|key)s?";
  private static final String MONTH = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)";
  private static final String MISSING = "n/a|n\\.a\\.|null|none|nan|undefined";
  private static final String REFILL = "; format the column as text and enter the ids again";
  private static final String SEVERAL = "may be several ids; give each a line of its own";
  private static final Pattern LONG_NUMBER = Pattern.compile("\\d{16,}");
  private static final Pattern ROUNDED = Pattern.compile("\\d{15}0+");
  private static final Pattern WORD = Pattern.compile("[A-Za-z][^\\d@]*");
  private static final Pattern TITLE = Pattern.compile("[A-Z][A-Za-z:.!?-]+");
  private static final Pattern COUNT = Pattern.compile("[1-9]\\d{0,8}");
  private static final String TOTAL_WORD =
      "(?iu)(.* )?((grand|sub)[ _-]?)?(total(s|e| général)?|totaal|sum(me|a|ma)?|somme|count"
          + "|average|anzahl|gesamt|(gesamt)?ergebnis|razem|итого?|合計|集計|[合总]计|汇总)";
  private static final Pattern ENDS_IN_TOTAL = Pattern.compile(TOTAL_WORD + "( ?:| ?\\(.*\\))?");
  private static final Pattern HAS_TOTAL = Pattern.compile(TOTAL_WORD + "[ :].*");

  /** A label is short, and a long cell would be slow to match. */
  private static final int LABEL_CHARS = 100;

  /** Longer ids are often random, so that two of one kind have different shapes. */
  static final int SHORT_ID_CHARS = 15;

  /** A count is unlike the ids if every one of them is this many times larger. */
  private static final int FAR_LARGER = 100;

  private record Rule(Pattern pattern, String doubt) {
    Rule(String regex, String doubt) {
      this(Pattern.compile(regex, Pattern.CASE_INSENSITIVE), doubt);
    }
  }

  private static final List<Rule> RULES =
      List.of(
          new Rule(
              "-?\\d+([.,]\\d+e[+-]?|e[+-])\\d+",
              "looks like a number that a spreadsheet has shortened" + REFILL),
          new Rule(
              "\\d+[.,]0+|\\d{1,3}([,']\\d{3})+(\\.0+)?|\\d{1,3}(\\.\\d{3}){1,2}(,0+)?",
              "looks like a number that a spreadsheet has reformatted" + REFILL),
          new Rule(
              "\\d{1,2}([/.])\\d{1,2}\\1\\d{4}|\\d{1,2}/\\d{1,2}/\\d{2}|\\d{1,2}-%s(-\\d{2,4})?"
                      .formatted(MONTH)
                  + "|(?=(?-i:[A-Z][a-z]))%s-\\d{2}".formatted(MONTH),
              "looks like an id that a spreadsheet has turned into a date" + REFILL),
          new Rule(
              "#+|#(n/[a-z]|n\\.[a-z]\\.?|nv|i/t|[a-z/_]+0?[!?])|err:\\d{3}|(?-i:NA|NaT|\\\\N)|-+|\\?+|%1$s|[(\\[<{](%1$s|na|nat|nil|blank|empty|missing|leer|vide)?[)\\]>}]"
                  .formatted(MISSING),
              "stands for a missing value; enter the id or delete the line"),
          new Rule("```.*|[=*_~.]{3,}", "looks like a border around the list; delete the line"),
          new Rule(
              "'([\\d=+@-].*|.*')",
              "starts with an apostrophe, which may only be a spreadsheet's mark for text"),
          new Rule(
              "(%1$s[\\W_&&[^@]]?){0,4}%1$s:?|(grand[_-]?|sub)?totals?:?".formatted(HEADING_WORD),
              "looks like a heading or a total; %s, or delete the line".formatted(NAME_THE_COLUMN)),
          new Rule(".*:", "ends in a colon, as a heading does; give each list its own file"),
          new Rule("[\\[{]+\".*", "looks like JSON; give each id a line of its own"));

  private SuspectIds() {}

  /** Says why an id is in doubt, as the end of a sentence. */
  static Optional<String> about(String id) {
    return RULES.stream()
        .filter(rule -> rule.pattern.matcher(id).matches())
        .findFirst()
        .map(Rule::doubt)
        .or(() -> Optional.of(SEVERAL).filter(doubt -> mayBeSeveral(id)));
  }

  /**
   * Help desks put all of a ticket's contacts in one cell. Some login services put a bar in every
   * id, so a bar counts only between parts of one shape.
   */
  static boolean mayBeSeveral(String id) {
    if (id.contains(";") || id.contains(",")) {
      return true;
    }
    List<String> parts = Splitter.on('|').splitToList(id);
    return parts.size() > 1
        && parts.stream()
            .allMatch(
                part ->
                    isIdLike(part)
                        && (shape(part).equals(shape(parts.get(0)))
                            || (part.length() > SHORT_ID_CHARS && alike(part, parts.get(0)))));
  }

  private static String shape(String id) {
    return id.contains("@") ? "@" : id.replaceAll("\\p{Alpha}+", "a").replaceAll("\\d+", "0");
  }

  /** Whether the first id of a file with no header is a word, and unlike all that follow it. */
  static boolean standsOut(String first, List<String> rest) {
    return WORD.matcher(first).matches()
        && !rest.isEmpty()
        && (rest.stream().allMatch(SuspectIds::isIdLike)
            || (capitalised(first) && rest.stream().noneMatch(SuspectIds::capitalised)));
  }

  /**
   * A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. Some real ids end in
   * zeros too, so one long number that does not clears them all.
   */
  static List<String> rounded(List<String> ids) {
    List<String> numbers = ids.stream().filter(LONG_NUMBER.asMatchPredicate()).toList();
    return numbers.stream().allMatch(ROUNDED.asMatchPredicate()) ? numbers : List.of();
  }

  static boolean labelsTotal(String label, String id) {
    return label.length() <= LABEL_CHARS
        && (ENDS_IN_TOTAL.matcher(label).matches()
            || (Longs.tryParse(id) != null && HAS_TOTAL.matcher(label).matches()));
  }

  /**
   * The ids that are small enough to count the rows, if most are not and none comes near them. That
   * shows subtotals and page numbers, in any language and any place.
   */
  static Set<String> counts(List<String> ids) {
    Map<Boolean, List<String>> small =
        ids.stream()
            .collect(partitioningBy(id -> isSmallNumber(id) && Long.parseLong(id) <= ids.size()));
    List<String> counts = small.getOrDefault(true, List.of());
    List<String> others = small.getOrDefault(false, List.of());
    long far = FAR_LARGER * counts.stream().mapToLong(Long::parseLong).max().orElse(0);
    boolean apart =
        others.size() >= counts.size()
            && others.stream()
                .filter(SuspectIds::isSmallNumber)
                .allMatch(id -> Long.parseLong(id) >= far);
    return apart ? new LinkedHashSet<>(counts) : Set.of();
  }

  /**
   * Whether the last id is the count or the sum of the others, which shows a total in any language.
   * Ids that simply go up by one, such as 1, 2, 3, are no such case.
   */
  static boolean endsInTotal(List<String> ids) {
    int above = ids.size() - 1;
    Long last = above < 2 ? null : Longs.tryParse(ids.get(above));
    if (last == null || Objects.equals(Longs.tryParse(ids.get(above - 1)), last - 1)) {
      return false;
    }
    long sum =
        ids.stream()
            .limit(above)
            .map(Longs::tryParse)
            .filter(Objects::nonNull)
            .reduce(0L, Long::sum);
    return last == above || (last == sum && !ids.subList(0, above).contains(ids.get(above)));
  }

  static boolean isSmallNumber(String cell) {
    return COUNT.matcher(cell).matches();
  }

  /** Whether a cell reads like the title of a message, such as "GDPR" or "Delete my data". */
  static boolean isTitle(String cell) {
    return TITLE.matcher(cell.split(" ", 2)[0]).matches();
  }

  /** Whether a cell has a digit or an at sign, as most ids do and most words do not. */
  static boolean isIdLike(String cell) {
    return cell.chars().anyMatch(c -> Character.isDigit(c) || c == '@');
  }

  /** Whether two cells are both addresses, or have digits, one punctuation and about one length. */
  static boolean alike(String one, String other) {
    return (one.contains("@") && other.contains("@"))
        || (isIdLike(one)
            && isIdLike(other)
            && Math.abs(one.length() - other.length()) <= 1
            && one.replaceAll("\\p{Alnum}", "").equals(other.replaceAll("\\p{Alnum}", "")));
  }

  private static boolean capitalised(String text) {
    return text.length() > 1
        && Character.isUpperCase(text.charAt(0))
        && Character.isLowerCase(text.charAt(1));
  }
}
