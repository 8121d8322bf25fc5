package dev.cenotaph.postgres.rules;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Some SQL or PL/pgSQL as words and signs, in lower case and without comments. */
final class Tokens {
  /** Stands for any literal text. */
  static final String TEXT = "'";

  private static final Pattern TOKEN =
      Pattern.compile(
          """
          (--[^\\n]*+|/\\*.*?\\*/)
          |(e'(?:[^'\\\\]++|\\\\.|'')*+'|'[^']*+'|(\\$(?:[a-z_]\\w*+)?\\$).*?\\3)
          |"((?:[^"]++|"")*+)"
          |[\\w$\\P{ASCII}]++|:=|\\S""",
          Pattern.DOTALL | Pattern.COMMENTS);

  private final List<String> all = new ArrayList<>();

  /** The texts, and each word in them. One can name a column or a table, as a JSON key does. */
  final Set<String> quoted = new HashSet<>();

  /** Comments inside comments, and escapes in names, are not followed. */
  private boolean unclear;

  Tokens(String code) {
    for (MatchResult found : TOKEN.matcher(fold(code)).results().toList()) {
      if (found.group(1) != null) {
        unclear |= found.group().startsWith("/*") && found.group().indexOf("/*", 2) > 0;
      } else if (found.group(2) != null) {
        all.add(TEXT);
        quoted.add(found.group().replace("'", ""));
        quoted.addAll(List.of(found.group().split("[^\\w\\P{ASCII}]+")));
      } else if (found.group(4) != null) {
        unclear |= at(size() - 2).equals("u") && at(size() - 1).equals("&");
        all.add(found.group(4).replace("\"\"", "\""));
      } else {
        all.add(found.group());
      }
    }
  }

  static String fold(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  boolean isUnclear() {
    return unclear;
  }

  List<String> list() {
    return all;
  }

  int size() {
    return all.size();
  }

  /** Beyond either end it is a semicolon. */
  String at(int place) {
    return place < 0 || place >= all.size() ? ";" : all.get(place);
  }

  /** Whether the token is one of these, which spaces separate. */
  boolean is(int place, String choices) {
    return !at(place).contains(" ") && (" " + choices + " ").contains(" " + at(place) + " ");
  }

  /** The same for a keyword, which a field of that name is not. */
  boolean says(int place, String choices) {
    return is(place, choices) && !is(place - 1, ".");
  }

  boolean isWord(int place) {
    return at(place).matches("(?s)[\\w\\P{ASCII}].*");
  }

  /** Where the name starts that ends here, with whatever qualifies it. */
  int startOfName(int place) {
    return is(place - 1, ".") ? startOfName(place - 2) : place;
  }

  int endOfName(int place) {
    return is(place + 1, ".") ? endOfName(place + 2) : place;
  }

  /** From here to the end of the statement. */
  List<String> rest(int place) {
    int end = place;
    while (!is(end, ";")) {
      end++;
    }
    return end == place ? List.of() : all.subList(place, end);
  }

  /** The first word of each item of the list that starts here, and each word of one in brackets. */
  Set<String> heads(int place) {
    Set<String> heads = new HashSet<>();
    int depth = 0;
    boolean inHead = true;
    for (String token : rest(place)) {
      depth += token.matches("[(\\[]") ? 1 : token.matches("[)\\]]") ? -1 : 0;
      if (depth < 0) {
        break;
      }
      if (inHead) {
        heads.add(token);
      }
      inHead = depth == 0 ? token.equals(",") : inHead;
    }
    return heads;
  }
}
