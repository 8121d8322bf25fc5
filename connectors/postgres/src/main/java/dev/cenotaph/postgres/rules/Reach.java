package dev.cenotaph.postgres.rules;

import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.PersonalTable;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * All that one trigger or rule of the team's can see and write, with the functions and views that
 * it names. It follows no value and no condition. Whatever it is unsure of counts as seen, or as
 * written.
 */
final class Reach {
  private static final String CLOCKS =
      "now|(current|clock|statement|transaction)_timestamp|localtimestamp|current_date";
  private static final String AROUND_A_CLOCK =
      "pg_catalog|at|time|zone|timezone|timestamp(tz)?|date_trunc|\\d|[().,:']";
  private static final String A_GIVEN_ROW =
      "new|old|null|coalesce|case|when|then|else|end|tg_op|[(),=']";

  enum How {
    /** The row that fired it gets the present time. */
    CLOCK,
    OWN_ROW,
    UPDATE,
    INSERT
  }

  record Write(PersonalTable table, Column column, How how) {}

  private final PersonalTable table;

  final Set<Write> writes = new LinkedHashSet<>();

  /** Every word of its code, and of its literal texts. */
  final Set<String> words = new HashSet<>();

  /** Its code does not show what it does. */
  boolean unreadable;

  /** Takes a schema, or an empty text, and a name. */
  private final BiFunction<String, String, List<PersonalTable>> tablesNamed;

  private final Set<String> fields = new HashSet<>();
  private boolean hasItsWholeRow;
  private final Set<PersonalTable> queried = new HashSet<>();
  private final Set<PersonalTable> queriedWhole = new HashSet<>();

  Reach(PersonalTable table, BiFunction<String, String, List<PersonalTable>> tablesNamed) {
    this.table = table;

    this.tablesNamed = tablesNamed;
  }

  boolean uses(PersonalTable other) {
    return other == table || queried.contains(other) || queriedWhole.contains(other);
  }

  /** Whether it can see any of these columns, by its name or in a whole row. */
  boolean sees(PersonalTable source, Collection<String> columns) {
    boolean isWhole = queriedWhole.contains(source) || (source == table && hasItsWholeRow);
    return isWhole ? !columns.isEmpty() : names(source, columns);
  }

  /** The same by name alone, or by a query. */
  boolean names(PersonalTable source, Collection<String> columns) {
    boolean byWord = queried.contains(source) || (source == table && hasItsWholeRow);
    return columns.stream()
        .map(Tokens::fold)
        .anyMatch(
            name ->
                queriedWhole.contains(source)
                    || (byWord && words.contains(name))
                    || (source == table && fields.contains(name)));
  }

  /** For one of the server's own trigger functions, whose arguments say what it does. */
  void makes(String column, How how, List<String> sources) {
    write(List.of(table), how, Tokens.fold(column)::equals);
    sources.forEach(source -> fields.add(Tokens.fold(source)));
  }

  /** Takes in what code does with NEW and OLD. Only a BEFORE trigger can change its row. */
  void addRowUse(Tokens code, boolean isBefore) {
    for (int at = 0; at < code.size(); at++) {
      if (code.says(at, "return")) {
        List<String> value = code.rest(at + 1);
        if (value.stream().allMatch(token -> token.matches(A_GIVEN_ROW))) {
          at += value.size();
        } else if (isBefore) {
          write(List.of(table), How.OWN_ROW, name -> true);
        }
      } else if (code.is(at, "new old")) {
        String field = code.is(at + 1, ".") ? code.at(at + 2) : "";
        boolean isField =
            table.columns().stream().anyMatch(c -> Tokens.fold(c.name()).equals(field));
        fields.add(field);
        hasItsWholeRow |= !isField;
        if (isBefore && mayBeAssigned(code, at)) {
          How how = isField && isGivenTheTime(code, at + 3) ? How.CLOCK : How.OWN_ROW;
          write(List.of(table), how, name -> field.isEmpty() || name.equals(field));
        }
      }
    }
  }

  /** These are all the places in which PL/pgSQL's grammar has a target. */
  private static boolean mayBeAssigned(Tokens code, int at) {
    int start = code.startOfName(at);
    int end = code.endOfName(at);
    if (code.is(end + 1, ":=")
        || (code.is(end + 1, "= [") && code.is(start - 1, "; begin then else loop"))) {
      return true;
    }
    while (code.is(start - 1, ",") && code.isWord(start - 2)) {
      start = code.startOfName(start - 2);
    }
    if (code.says(start - 1, "into strict for foreach")) {
      return true;
    }
    while (!code.is(start, ";") && !code.says(start, "call diagnostics")) {
      start--;
    }
    return !code.is(start, ";");
  }

  private static boolean isGivenTheTime(Tokens code, int sign) {
    List<String> value = code.rest(sign + 1);
    return code.is(sign, ":= =")
        && value.stream().anyMatch(token -> token.matches(CLOCKS))
        && value.stream().allMatch(token -> token.matches(CLOCKS + "|" + AROUND_A_CLOCK));
  }

  /** Takes in what code does with tables. */
  void addStatements(Tokens code) {
    words.addAll(code.list());
    words.addAll(code.quoted);
    unreadable |= code.isUnclear();
    code.quoted.forEach(word -> queriedWhole.addAll(tablesNamed.apply("", word)));
    List<PersonalTable> target = List.of();
    for (int at = 0; at < code.size(); at++) {
      unreadable |= code.says(at, "execute");
      boolean into = code.says(at, "insert merge") && code.is(at + 1, "into");
      if (into
          || (code.says(at, "update") && !code.is(at + 1, "set") && !code.is(at - 1, "for key"))) {
        int name = code.endOfName(at + (into || code.is(at + 1, "only") ? 2 : 1));
        target = named(code, name);
        if (code.is(at, "insert")) {
          addInsert(code, name + (code.is(name + 1, "as") ? 3 : 1), target);
        }
      } else if (code.says(at, "insert")) {
        addInsert(code, at + 1, target);
      } else if (code.says(at, "set")) {
        write(target, How.UPDATE, code.heads(at + 1)::contains);
      } else {
        addQuery(code, at);
      }
    }
  }

  private void addInsert(Tokens code, int list, List<PersonalTable> into) {
    boolean isListed = code.is(list, "(") && !code.is(list + 1, "select with values table (");
    write(into, How.INSERT, isListed ? code.heads(list + 1)::contains : name -> true);
  }

  private void addQuery(Tokens code, int at) {
    List<PersonalTable> tables = code.is(at + 1, ".") ? List.of() : named(code, at);
    int before = code.startOfName(at) - 1;
    boolean isOnlyFilled =
        code.is(before - 1, "insert")
            && code.rest(at).stream().noneMatch(Set.of("conflict", "returning")::contains);
    if (tables.isEmpty() || isOnlyFilled) {
      return;
    }
    queried.addAll(tables);
    int alias = at + (code.is(at + 1, "as") ? 2 : 1);
    boolean isPlain = code.is(before, "from join into update only using");
    if (!isPlain || hasStar(code, at) || givesRows(code, alias)) {
      queriedWhole.addAll(tables);
    }
  }

  /** Whether the statement has a star that is no count's and no product's. */
  private static boolean hasStar(Tokens code, int within) {
    int at = within;
    while (!code.is(at - 1, ";")) {
      at--;
    }
    for (; !code.is(at, ";"); at++) {
      if (code.is(at, "*") && !code.is(at - 1, "(") && code.is(at + 1, "from into , ) ; :")) {
        return true;
      }
    }
    return false;
  }

  /** Whether a table's alias stands anywhere for its whole row, or gives its columns new names. */
  private static boolean givesRows(Tokens code, int alias) {
    String clauses =
        "where set on using join left right inner cross full natural group order limit for into"
            + " loop union returning values select as";
    if (!code.isWord(alias) || code.is(alias, clauses)) {
      return false;
    }
    for (int at = 0; at < code.size(); at++) {
      if (at != alias && code.says(at, code.at(alias)) && !code.is(at + 1, ".")) {
        return true;
      }
    }
    return code.is(alias + 1, "(");
  }

  private List<PersonalTable> named(Tokens code, int at) {
    return tablesNamed.apply(code.is(at - 1, ".") ? code.at(at - 2) : "", code.at(at));
  }

  private void write(List<PersonalTable> tables, How how, Predicate<String> isWritten) {
    for (PersonalTable written : tables) {
      written.columns().stream()
          .filter(column -> !column.generated() && isWritten.test(Tokens.fold(column.name())))
          .forEach(column -> writes.add(new Write(written, column, how)));
    }
  }
}
