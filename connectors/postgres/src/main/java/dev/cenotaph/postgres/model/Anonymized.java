package dev.cenotaph.postgres.model;

import java.util.List;

/** The SQL that says which rows a sweep has anonymized. Nothing in them says whose they were. */
public final class Anonymized {
  private Anonymized() {}

  /** That a sweep may have taken an owner off the row. */
  public static String mayHaveLostAnOwner(PersonalTable table, String row) {
    return table.mayShare()
        ? Quote.any(table.owningLinks(), link -> mayHaveLostAnOwner(link, row))
        : "(" + Owners.of(table, row) + " = '{}')";
  }

  private static String mayHaveLostAnOwner(Link link, String row) {
    return link.many() ? "true" : Owners.of(link, row) + " = '{}'";
  }

  /** That the row may be an anonymized one. It is, if its rule {@link #isMarked}. */
  public static String marked(PersonalTable table, String row) {
    return "(%s AND %s)".formatted(Rule.ANONYMIZED.in(row), mayHaveLostAnOwner(table, row));
  }

  /** Whether the rule anonymizes rows, and the mark shows which. */
  public static boolean isMarked(Rule rule) {
    return rule.listed().anonymize() != null && !marksMentions(rule);
  }

  /** The table's columns to anonymize that an earlier rule did not list. */
  public static List<Column> addedSince(Rule earlier, PersonalTable table) {
    List<String> before = earlier.listed().anonymize();
    return table.anonymized().stream()
        .filter(column -> before == null || !before.contains(column.name()))
        .toList();
  }

  /** A row also gets the mark when a mention's columns are cleared. */
  private static boolean marksMentions(Rule rule) {
    var owned = rule.listed().owned();
    return owned != null
        && rule.links().stream()
            .filter(link -> !link.owns())
            .map(
                link ->
                    link.via() == null
                        ? link.subject()
                        : String.join(",", link.via().on().keySet()))
            .anyMatch(name -> !owned.getOrDefault(name, List.of()).isEmpty());
  }

  /** Whether the table can have a row that is {@link #undone}. */
  public static boolean canBeChecked(PersonalTable table) {
    return !table.anonymized().isEmpty() && isMarked(table.rule);
  }

  /** That the row {@code t} was anonymized, and yet has a value that should have gone. */
  public static String undone(PersonalTable table) {
    return "%s AND num_nonnulls(%s) > 0"
        .formatted(marked(table, "t"), Quote.list(table.anonymized(), column -> column.in("t")));
  }

  /** The definition of an index that finds those rows. It is all but empty. */
  public static String index(PersonalTable table) {
    return "(%1$s) WHERE %1$s AND num_nonnulls(%2$s) > 0"
        .formatted(Rule.ANONYMIZED.sql(), Quote.list(table.anonymized(), Column::sql));
  }
}
