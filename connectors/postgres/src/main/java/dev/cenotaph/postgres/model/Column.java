package dev.cenotaph.postgres.model;

/**
 * A column of a personal table, as the catalogue describes it.
 *
 * @param type its type beneath any domains, as the server prints it
 * @param collation empty if the type has none
 * @param caseBlind its collation takes some different texts for the same
 * @param citextSchema where that extension is, if the type is citext, or else empty
 * @param notNull by a constraint of its own or of a domain's
 */
public record Column(
    String name,
    String type,
    boolean isEnum,
    String collation,
    boolean caseBlind,
    String citextSchema,
    boolean notNull,
    boolean generated) {
  /** One that attach adds. */
  public static Column added(String name, String type) {
    return new Column(name, type, false, "", false, "", true, false);
  }

  public String sql() {
    return Quote.name(name);
  }

  /** Its value in the row with this alias. */
  public String in(String row) {
    return row + "." + sql();
  }
}
