package dev.cenotaph.service;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells from a service's own statements which tables they read. */
final class Statements {
  private static final Pattern TOKEN =
      Pattern.compile(
          "--[^\\n]*|#[^\\n]*|/\\*.*?\\*/|'[^']*'|(\"[^\"]*\"|`[^`]*`|[\\w$]+|\\S)",
          Pattern.DOTALL | Pattern.UNICODE_CHARACTER_CLASS);
  private static final Set<String> BEGINS_TABLES = Set.of("from", "join", "straight_join");
  private static final Set<String> ENDS_TABLES =
      Set.of("select", "where", "group", "having", "window", "order", "limit", "values", "set");

  private final Set<String> heard = new HashSet<>();

  /** The same connection, which also notes each statement that is prepared or run on it. */
  Connection overhear(Connection tx) {
    return listening(Connection.class, tx);
  }

  /** In lower case, and with a schema only where the statement gives one. */
  Set<String> tablesRead() {
    Set<String> tables = new TreeSet<>();
    heard.forEach(statement -> tables.addAll(tablesIn(statement)));
    return tables;
  }

  /** The tables that are read with all their history, by their names alone. */
  Set<String> historiesRead() {
    Set<String> tables = new TreeSet<>();
    for (String statement : heard) {
      List<String> words = words(statement);
      for (int at = 1; at < words.size() - 2; at++) {
        if (words.subList(at, at + 3).equals(List.of("for", "system_time", "all"))) {
          tables.add(name(words.get(at - 1)));
        }
      }
    }
    return tables;
  }

  static Set<String> tablesIn(String statement) {
    Set<String> tables = new TreeSet<>();
    addTables(words(statement), tables);
    return tables;
  }

  private <T> T listening(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            Statements.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              String name = method.getName();
              if ((name.startsWith("prepare") || name.startsWith("execute"))
                  && arguments != null
                  && arguments[0] instanceof String sql) {
                heard.add(sql);
              }
              try {
                Object result = method.invoke(target, arguments);
                return name.equals("createStatement")
                    ? listening(Statement.class, (Statement) result)
                    : result;
              } catch (InvocationTargetException e) {
                throw requireNonNull(e.getCause());
              }
            }));
  }

  /** With an empty word before them and two after, so that every word has neighbours. */
  private static List<String> words(String statement) {
    List<String> words = new ArrayList<>(List.of(""));
    for (Matcher token = TOKEN.matcher(statement.toLowerCase(Locale.ROOT)); token.find(); ) {
      if (token.group(1) != null) {
        words.add(token.group(1));
      }
    }
    words.addAll(List.of("", ""));
    return words;
  }

  /** One level of brackets: whether it has had a SELECT, and whether it is listing its tables. */
  private static final class Clause {
    boolean selects;
    boolean lists;

    Clause(boolean ofTables) {
      selects = ofTables;
      lists = ofTables;
    }
  }

  private static void addTables(List<String> words, Set<String> tables) {
    Set<String> subqueries = subqueries(words);
    Deque<Clause> open = new ArrayDeque<>(List.of(new Clause(false)));
    boolean expected = false;
    for (int at = 1; at < words.size() - 2; at++) {
      String word = words.get(at);
      Clause clause = open.element();
      if (word.equals("(")) {
        open.push(new Clause(expected));
      } else if (word.equals(")") && open.size() > 1) {
        open.pop();
      } else if (BEGINS_TABLES.contains(word)
          && clause.selects
          && !words.get(at - 1).equals("distinct")) {
        clause.lists = true;
        expected = true;
      } else if (ENDS_TABLES.contains(word)) {
        clause.selects |= word.equals("select");
        clause.lists = false;
        expected = false;
      } else if (word.equals(",")) {
        expected = clause.lists;
      } else if (expected) {
        expected = false;
        if (words.get(at + 1).equals(".")) {
          tables.add(name(word) + "." + name(words.get(at + 2)));
        } else if (!subqueries.contains(name(word))) {
          tables.add(name(word));
        }
      }
    }
  }

  /** Each name in {@code name [(columns)] AS [[NOT] MATERIALIZED] (}. */
  private static Set<String> subqueries(List<String> words) {
    Set<String> names = new HashSet<>();
    int bracket = 1;
    for (int at = 1; at < words.size() - 2; at++) {
      if (words.get(at).equals("(")) {
        bracket = at;
      } else if (words.get(at).equals("as")
          && Set.of("(", "not", "materialized").contains(words.get(at + 1))) {
        names.add(name(words.get((words.get(at - 1).equals(")") ? bracket : at) - 1)));
      }
    }
    return names;
  }

  private static String name(String word) {
    return word.replaceAll("^[\"`]|[\"`]$", "");
  }
}
