package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.attach.Planner.Goal;
import dev.cenotaph.postgres.catalog.Faults;
import dev.cenotaph.postgres.catalog.Format;
import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.Owners;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.model.Rule;
import dev.cenotaph.postgres.online.Pages;
import dev.cenotaph.postgres.online.Session;
import dev.cenotaph.postgres.online.Step;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the commands {@code plan}, {@code attach} and {@code detach} do. */
public final class Attachment {
  private static final String LINKS_ROLE =
      "SELECT rolname FROM pg_roles, pg_database d WHERE datname = current_database() AND rolname = 'cenotaph_' || d.oid";

  private final PostgresConfig config;
  private final Consumer<String> progress;

  public Attachment(PostgresConfig config) {
    this(config, line -> {});
  }

  /** It tells {@code progress} what it is doing, a line at a time. */
  public Attachment(PostgresConfig config, Consumer<String> progress) {
    this.config = config;
    this.progress = progress;
  }

  /** The steps that {@link #attach} would take now, with their SQL. It changes nothing. */
  public String plan() throws IOException {
    try (Session session = Session.open(config, progress)) {
      Plan plan = session.transaction(sql -> new Planner(sql, config, Goal.EVERY_TABLE).plan());
      return Quote.join(
              plan.notes(), "", note -> "-- Check: " + note.replaceAll("\\R", " ") + ".\n")
          + Quote.join(plan.steps(), "\n", Step::text)
          + (plan.isWhole() ? "" : "\n-- The rest can be planned once these steps are done.\n");
    }
  }

  /**
   * Repeating it finishes an attach that was cut short, applies a changed file, repairs the fence,
   * and upgrades an older format.
   */
  public void attach() throws IOException {
    try (Session session = openAlone()) {
      attach(session, Goal.EVERY_TABLE);
    }
  }

  private void attach(Session session, Goal goal) throws IOException {
    Plan plan;
    do {
      plan = look(session, goal);
      session.run(plan.steps());
    } while (!plan.isWhole());
  }

  /** For the agent, whose file may be old. It adds the declared tables to the rules in force. */
  public void attachDeclared() throws IOException {
    try (Session session = openAlone()) {
      new Attachment(session.transaction(this::inForce), progress).attach(session, Goal.NEW_TABLES);
    }
  }

  private PostgresConfig inForce(Sql sql) throws SQLException {
    return new PostgresConfig(
        config.url(),
        Schema.entries(sql).stream().map(entry -> entry.rule().listed()).toList(),
        sql.texts("SELECT format('%I.%I', schema, name) FROM cenotaph.impersonal"),
        sql.texts("TABLE cenotaph.accepted"),
        config.purgeByRewriting());
  }

  /** Takes only the slow steps, which leave the rules in force as they are. */
  public void prepare() throws IOException {
    prepare(Goal.EVERY_TABLE);
  }

  private void prepare(Goal goal) throws IOException {
    try (Session session = openAlone()) {
      Plan plan;
      do {
        plan = look(session, goal);
        session.run(plan.preparing());
      } while (plan.finishing().isEmpty());
    }
  }

  /** See {@link Trial}. */
  public void beginTrial() throws IOException {
    prepare(Goal.TRIAL);
  }

  private Plan look(Session session, Goal goal) throws IOException {
    if (session.transaction(Format::isSchemaOnly)) {
      progress.accept("Taking off the fence that came with a copy of the schema");
      detach(session);
    }
    progress.accept("Checking the tables");
    Plan plan = session.transaction(sql -> new Planner(sql, config, goal).plan());
    plan.notes().forEach(note -> progress.accept("check: " + note + "."));
    return plan;
  }

  /**
   * An attach in one transaction, after statements that change what the fence depends on, such as a
   * column's type. They run with the fence off, while its locks keep everyone else out of the
   * tables. There may be none.
   */
  public void attachAfter(String migration) throws IOException {
    try (Session session = openAlone()) {
      Migration.run(session, config, migration);
    }
  }

  /** Leaves the tables as they were before, less the rows that have been swept. */
  public void detach() throws IOException {
    try (Session session = openAlone()) {
      detach(session);
    }
  }

  private void detach(Session session) throws IOException {
    boolean wasClosed = session.transaction(LostFence::reopen);
    if (wasClosed && session.transaction(Format::of) == 0) {
      return;
    }
    List<String> tables =
        session.transaction(
            sql -> {
              SchemaOnlyCopy.adopt(sql);
              requireInstalled(sql);
              return Preparing.withAttachedTables(sql, Schema.entries(sql));
            });
    // Each transaction of an agent that is still running locks the state first.
    session.locked(
        Stream.concat(tables.stream(), Stream.of("cenotaph.state")).toList(),
        Session.script(Sql.resource("attach/detach.sql") + LostFence.NOTE_DETACHED));
    for (String role : session.transaction(sql -> sql.texts(LINKS_ROLE))) {
      progress.accept(
          "This role may not drop the fence's own. Have an administrator run: DROP ROLE " + role);
    }
  }

  /** Says what detaching would lose for good. */
  public List<String> objectionsToDetaching() throws IOException {
    try (Session session = Session.open(config, progress)) {
      return session.transaction(
          sql -> {
            if (Format.isSchemaOnly(sql)) {
              return List.of();
            }
            if (LostFence.isClosed(sql)) {
              return List.of(
                  "it has lost its fence, so it may have erased subjects' rows, which apps would see again");
            }
            requireInstalled(sql);
            if (Trial.isOn(sql)) {
              return List.of();
            }
            List<String> objections =
                new ArrayList<>(sql.texts(Sql.resource("attach/objections.sql")));
            if (Faults.ofTheFence(sql).isEmpty()) {
              objections.addAll(erasedRows(sql));
              objections.addAll(clearedRows(sql));
              objections.addAll(ownersThatOnlyStampsName(sql));
            } else {
              objections.add(
                  "its fence is broken, so nothing shows which rows would lose their owners");
            }
            return objections;
          });
    }
  }

  private static List<String> erasedRows(Sql sql) throws SQLException {
    List<String> objections = new ArrayList<>();
    for (PersonalTable table : Schema.read(sql).tables) {
      String rows =
          "%s t WHERE cenotaph_private.erased(%s) <> '{}'"
              .formatted(table.name, Owners.of(table.links, "t"));
      if (Pages.anyRow(sql, rows).isPresent()) {
        objections.add(
            table.name
                + " has erased subjects' rows that are kept or yet to be swept, which apps would see again");
      }
    }
    return objections;
  }

  private static List<String> clearedRows(Sql sql) throws SQLException {
    List<String> objections = new ArrayList<>();
    for (PersonalTable table : Schema.read(sql).tables) {
      if (table.marksRows()
          && Pages.anyRow(sql, table.name + " t WHERE " + Rule.ANONYMIZED.in("t")).isPresent()) {
        objections.add(
            table.name
                + " has columns that an erasure has cleared, and no later attach could keep them from being filled in again");
      }
    }
    return objections;
  }

  /** A later attach could not work these out again. It reads every table. */
  private static List<String> ownersThatOnlyStampsName(Sql sql) throws SQLException {
    List<String> objections = new ArrayList<>();
    for (PersonalTable table : Schema.read(sql).tables) {
      String lost =
          Quote.any(
              table.owningLinks(),
              link ->
                  "NOT %s <@ coalesce(%s, '{}')"
                      .formatted(
                          link.stamp().in("t"),
                          link instanceof Link.Join join ? Owners.peek(join, "t") : Owners.NOBODY));
      if (Pages.anyRow(sql, table.name + " t WHERE " + lost).isPresent()) {
        objections.add(
            table.name + " has rows that would lose an owner whom their links no longer lead to");
      }
    }
    return objections;
  }

  /** A first attach that was cut short can be detached too. */
  private static void requireInstalled(Sql sql) throws SQLException, IOException {
    if (Format.of(sql) < Format.CURRENT) {
      Format.requireAttached(sql);
    }
  }

  private Session openAlone() throws IOException {
    Session session = Session.open(config, progress);
    try {
      session.takeTurn();
      return session;
    } catch (IOException e) {
      session.close();
      throw e;
    }
  }
}
