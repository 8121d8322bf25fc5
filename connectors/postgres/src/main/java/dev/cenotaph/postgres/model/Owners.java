package dev.cenotaph.postgres.model;

import java.util.List;

/**
 * The SQL that says whose a given row is. Policies, triggers, sweeps and checks all use it. Only
 * {@link #lookUp} and {@link #backFill} read another table.
 */
public final class Owners {
  /** The stamp of a row whose key has yet to lead anywhere. It cannot be committed. */
  public static final String PENDING = "'{?}'::text[]";

  public static final String NOBODY = "'{}'::text[]";

  private Owners() {}

  /** The subjects that one link names, as an array that is never null. */
  public static String of(Link link, String row) {
    String stamp = "coalesce(%s, %s)".formatted(link.stamp().in(row), NOBODY);
    return link instanceof Link.Subject subject
        ? "(CASE WHEN %s IS NULL THEN %s ELSE ARRAY[%s] END)"
            .formatted(subject.column().in(row), stamp, named(subject, row))
        : stamp;
  }

  /** The row's owners by all its links. One may be there twice. */
  public static String of(PersonalTable table, String row) {
    return of(table.owningLinks(), row);
  }

  public static String of(List<? extends Link> links, String row) {
    return links.isEmpty() ? NOBODY : "(" + Quote.join(links, " || ", link -> of(link, row)) + ")";
  }

  /**
   * The same for a policy, which the server prepares anew for each statement. A call costs less to
   * prepare than the expression does, and more to run. It fails at a row that has no stamp, as a
   * snapshot from before the attach sees it.
   */
  public static String byCall(List<? extends Link> links, String row) {
    return links.isEmpty()
        ? NOBODY
        : Quote.join(
            links,
            " || ",
            link ->
                link instanceof Link.Subject subject
                    ? "cenotaph_private.named(%s, %s, %s)"
                        .formatted(
                            subject.subject(row),
                            subject.generation().in(row),
                            link.stamp().in(row))
                    : "coalesce(%s, cenotaph_private.unstamped(%s.tableoid))"
                        .formatted(link.stamp().in(row), row));
  }

  /** The owner in a subject link's own columns, or null. */
  public static String named(Link.Subject link, String row) {
    return "(%s::text || ':' || %s)".formatted(link.generation().in(row), link.subject(row));
  }

  /** That any of the row's owners has been erased, by the fences in the query's own snapshot. */
  public static String anyDead(PersonalTable table, String row) {
    return "cenotaph_private.erased(%s) <> %s".formatted(of(table, row), NOBODY);
  }

  /** That apps see the row. */
  public static String shows(PersonalTable table, String row) {
    return "(%1$s = '{}' OR NOT %1$s <@ cenotaph_private.erased(%1$s))".formatted(of(table, row));
  }

  /**
   * The owners that the row's key leads to now, or null if it leads to no row. A parent that has
   * been anonymized gives the owner that it had, or else {@code 0:}, who is never live.
   *
   * <p>A parent whose owners or key could pass to someone else is locked until this transaction
   * ends. Any other is not, since two transactions that each hold that lock deadlock if they go on
   * to set a unique column of the parent.
   */
  public static String lookUp(Link.Join link, String row) {
    String former = "ARRAY[coalesce(%s, '0:')]".formatted(swept(link, row));
    String locking = lookUp(link, row, link.target().object("rows"), " FOR KEY SHARE", former);
    if (link instanceof Link.Referrer
        || link.choice().reuse() != Reuse.NEVER
        || !keepsItsOwner(link.target())) {
      return locking;
    }
    return Template.of(
            "coalesce((SELECT ${owners} FROM ${rows} \" p\" WHERE ${finds} AND NOT ${owners} <@ '{?}'), ${locking})")
        .with("owners", of(link.target(), "\" p\""))
        .with("rows", link.target().object("rows"))
        .with("finds", link.finds(row, "\" p\""))
        .with("locking", locking)
        .sql();
  }

  /** Whether only a sweep can change whose a row is, once it has an owner. */
  private static boolean keepsItsOwner(PersonalTable table) {
    return !table.moves()
        && !table.mayShare()
        && table.joins().stream().allMatch(link -> !link.owns() || keepsItsOwner(link.target()));
  }

  /** The owner who had the row's key until a sweep, or null. */
  public static String swept(Link.Join link, String row) {
    return "cenotaph_private.swept_owner(%s, 'key', %s)"
        .formatted(
            (link instanceof Link.Parent ? link.target() : link.table()).id, link.digest(row));
  }

  /** The same with no lock, from the table itself, where an anonymized parent is nobody's. */
  public static String peek(Link.Join link, String row) {
    return lookUp(link, row, link.target().tracked(), "", NOBODY);
  }

  /**
   * That the link is one of several by which others point at the row, and another of them leads
   * somewhere.
   */
  public static String referredOtherwise(Link.Join link, String row) {
    return Quote.any(
        link.table().referrerLinks().stream()
            .filter(other -> link instanceof Link.Referrer && other.number() != link.number())
            .toList(),
        other ->
            "EXISTS (SELECT FROM %s \" p\" WHERE %s)"
                .formatted(other.target().tracked(), other.finds(row, "\" p\"")));
  }

  /** The stamp for a row that has none yet, or null if the row is an orphan. */
  public static String backFill(Link.Join link, String row) {
    String locking = lookUp(link, row, link.target().tracked(), " FOR KEY SHARE", NOBODY);
    return "CASE WHEN %s THEN coalesce(cenotaph_private.tidy(%s), %s) ELSE %s END"
        .formatted(
            link.present(row),
            // A lock passes over a row that the same statement has updated.
            link.target() == link.table()
                ? "coalesce(%s, %s)".formatted(locking, peek(link, row))
                : locking,
            link.via().strangers()
                ? NOBODY
                : "CASE WHEN %s THEN %s END".formatted(referredOtherwise(link, row), NOBODY),
            NOBODY);
  }

  private static String lookUp(
      Link.Join link, String row, String rows, String lock, String ifAnonymized) {
    String owners = of(link.target(), "\" p\"");
    return Template.of(
            link instanceof Link.Referrer
                ? """
                  (SELECT array_remove(array_agg(DISTINCT " o"), NULL) FROM ${rows} " p" \
                  LEFT JOIN unnest(${owners}) " o" ON true WHERE ${finds})"""
                : link.target().anonymizes()
                    ? """
                      (SELECT CASE WHEN " p".cenotaph_anonymized AND ${owners} = '{}' THEN ${anonymized} \
                      ELSE ${owners} END FROM ${rows} " p" WHERE ${finds}${lock})"""
                    : "(SELECT ${owners} FROM ${rows} \" p\" WHERE ${finds}${lock})")
        .with("owners", owners)
        .with("rows", rows)
        .with("finds", link.finds(row, "\" p\""))
        .with("lock", lock)
        .with("anonymized", ifAnonymized)
        .sql();
  }

  /** That the row's stamp has this owner, in a form that the stamp's index serves. */
  public static String stamped(Link link, String row, String owner) {
    return "%s %s ARRAY[%s]".formatted(link.stamp().in(row), link.many() ? "@>" : "=", owner);
  }

  /**
   * That the row's parent has other live owners than its stamp has, as after a move while its
   * partition was away. A key that can be reused proves nothing.
   */
  public static String disagrees(Link.Parent link, String row) {
    return link.reuse() != Reuse.NEVER || !link.owns()
        ? "false"
        : "cenotaph_private.disagree(%s, %s)".formatted(of(link, row), peek(link, row));
  }

  /**
   * That the row has none of these owners of its parent, though no sweep has taken them off it and
   * none is to come. Their erasure would leave the row behind.
   */
  public static String strays(Link.Join link, String row, String parents) {
    return Template.of(
            """
            (${parents} <> '{}' AND NOT ${stamp} && ${parents} AND CASE WHEN ${stamp} = '{}' THEN NOT ${swept} \
            ELSE NOT ${stamp} <@ cenotaph_private.erased(${stamp}) END) IS TRUE""")
        .with("parents", parents)
        .with("stamp", link.stamp().in(row))
        // A row that has lost its last owner by this link may keep a key that cannot be null.
        .with("swept", link.table().mayStay())
        .sql();
  }
}
