package dev.cenotaph.postgres.rules;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.postgres.catalog.Schema;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Column;
import dev.cenotaph.postgres.model.Link;
import dev.cenotaph.postgres.model.PersonalTable;
import dev.cenotaph.postgres.model.Quote;
import dev.cenotaph.postgres.rules.Reach.How;
import dev.cenotaph.postgres.rules.Reach.Write;
import dev.cenotaph.postgres.rules.TeamCode.Trigger;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The one rule for the team's triggers: code that can see a value which an erasure removes may
 * write only columns that are removed with it, or that the team has accepted. It is applied to the
 * code at an attach and after each migration, and to what the code really writes during a sweep.
 */
public final class TriggerRule {
  private static final String KEYS =
      """
      SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
      WHERE conrelid = ?::bigint::oid AND contype IN ('p', 'f')""";

  /**
   * Where an erased value may stay.
   *
   * @param name as {@code accept} has it
   * @param column empty if the name is that of a function which cannot be read
   */
  public record Suspect(String name, PersonalTable table, String column, String origin) {}

  private final Sql sql;
  private final Schema schema;
  private final Map<Trigger, Reach> reaches = new LinkedHashMap<>();
  private final Map<PersonalTable, MadeColumns> made = new HashMap<>();

  /** For each table whose rows are deleted, the columns that say more than a numbered key does. */
  private final Map<PersonalTable, List<String>> deleted = new HashMap<>();

  public TriggerRule(Sql sql, Schema schema) throws SQLException {
    this.sql = sql;
    this.schema = schema;
    TeamCode code = new TeamCode(sql, schema.tables);
    for (Trigger trigger : code.triggers) {
      reaches.put(trigger, code.reach(trigger));
    }
    for (PersonalTable table : schema.tables) {
      if (reaches.values().stream().anyMatch(reach -> reach.uses(table))) {
        made.put(table, new MadeColumns(sql, table, code.triggers));
        List<String> keys = new ArrayList<>(sql.texts(KEYS, table.oid));
        table.joins().forEach(link -> link.columns().forEach(column -> keys.add(column.name())));
        keys.removeAll(table.subjectLinks().stream().map(Link::name).toList());
        deleted.put(
            table,
            table.columns().stream()
                .filter(
                    column ->
                        !table.anonymizes()
                            && !(keys.contains(column.name())
                                && column.type().matches("smallint|integer|bigint|uuid")))
                .map(Column::name)
                .toList());
      }
    }
  }

  /** Refuses an attach, and names all that would let it go on. */
  public void require(List<String> accepted) throws SQLException {
    List<Suspect> suspects = suspects(accepted);
    checkArgument(
        suspects.isEmpty(),
        "An erased value may stay in what is written by %s. List each column in \"anonymize\","
            + " \"owned\" or \"blank\" beside its source. If it keeps no erased value, or is a function"
            + " that cannot be read and copies none, add it to \"accept\": [%s]",
        String.join(" and ", suspects.stream().map(Suspect::origin).distinct().toList()),
        Quote.list(suspects, suspect -> '"' + suspect.name.replace("\"", "\\\"") + '"'));
  }

  /** One for each name that breaks the rule, and is not accepted. */
  public List<Suspect> suspects(List<String> accepted) throws SQLException {
    boolean anyStays =
        schema.tables.stream().anyMatch(table -> table.mayStay() || !table.blanked().isEmpty());
    Map<String, Suspect> found = new LinkedHashMap<>();
    for (var each : reaches.entrySet()) {
      Trigger trigger = each.getKey();
      if (each.getValue().unreadable && anyStays) {
        String name = trigger.function();
        found.putIfAbsent(name, new Suspect(name, trigger.table(), "", trigger.origin()));
      }
      for (Write write : each.getValue().writes) {
        if (!isLink(write) && mayOutlast(trigger, write)) {
          String column = write.column().name();
          String name =
              write.table().name + "." + sql.texts("SELECT quote_ident(?)", column).get(0);
          found.putIfAbsent(name, new Suspect(name, write.table(), column, trigger.origin()));
        }
      }
    }
    found.keySet().removeAll(Set.copyOf(accepted));
    return List.copyOf(found.values());
  }

  private boolean mayOutlast(Trigger trigger, Write write) {
    PersonalTable table = write.table();
    Column column = write.column();
    boolean isListed = table.nulled().contains(column);
    return (!isRemade(trigger)
            && seesCleared(
                trigger,
                write,
                (source, link) ->
                    source == table ? !table.nulledWith(link).contains(column) : !isListed))
        || (write.how() != How.INSERT
            && !table.blanked().contains(column)
            && sees(trigger, write, table, withMade(table, table.blanked())))
        || ((table.anonymizes() || table.mayShare()) && !isListed && seesDeleted(trigger, write));
  }

  /**
   * What a sweep's triggers may write with no acceptance, since no code that can see an erased
   * value writes it. See copies.sql for the form.
   */
  public String[] harmless() {
    Set<String> known = new HashSet<>();
    Set<String> doubtful = new HashSet<>();
    reaches.forEach(
        (trigger, reach) -> {
          for (Write write : reach.writes) {
            if (write.how() == How.INSERT) {
              write
                  .table()
                  .columns()
                  .forEach(each -> known.add(key(How.INSERT, write.table(), each)));
            } else {
              known.add(key(How.UPDATE, write.table(), write.column()));
            }
            boolean seesAny =
                seesCleared(trigger, write, (source, link) -> true) || seesDeleted(trigger, write);
            // A new row with nothing but its links says something by being there.
            boolean counts =
                !isLink(write)
                    || reach.writes.stream()
                        .filter(other -> other.table() == write.table())
                        .allMatch(TriggerRule::isLink);
            if (seesAny && counts && !isRemade(trigger)) {
              Stream.of(How.INSERT, How.UPDATE)
                  .filter(how -> how == write.how() || write.how().compareTo(How.OWN_ROW) <= 0)
                  .forEach(how -> doubtful.add(key(how, write.table(), write.column())));
            }
          }
        });
    known.removeAll(doubtful);
    return known.toArray(String[]::new);
  }

  private static String key(How how, PersonalTable table, Column column) {
    return how + " " + table.id + " " + column.name();
  }

  private static boolean isLink(Write write) {
    String name = write.column().name();
    return write.table().rule.addedColumns().contains(name)
        || write.table().judgedColumns().contains(write.column());
  }

  /** A search column loses a cleared source, unless another trigger can fill that in again. */
  private boolean isRemade(Trigger search) {
    return MadeColumns.isSure(search)
        && reaches.values().stream()
            .flatMap(reach -> reach.writes.stream())
            .filter(write -> write.table() == search.table() && write.how() != How.INSERT)
            .map(Write::column)
            .noneMatch(
                c -> search.searched().contains(c.name()) && search.table().nulled().contains(c));
  }

  /** Whether it can see what is cleared with any link that passes the test. */
  private boolean seesCleared(
      Trigger trigger, Write write, BiPredicate<PersonalTable, Link> matters) {
    for (PersonalTable source : made.keySet()) {
      for (Link link : source.links) {
        List<Column> cleared = new ArrayList<>(source.nulledWith(link));
        cleared.add(link.stamp());
        if ((source.anonymizes() || source.mayShare() || !link.owns())
            && matters.test(source, link)
            && sees(trigger, write, source, withMade(source, cleared))) {
          return true;
        }
      }
    }
    return false;
  }

  /** A row that is being changed is not being deleted, so its own values do not count. */
  private boolean seesDeleted(Trigger trigger, Write write) {
    boolean isOfTheSameRow =
        write.how() == How.UPDATE
            ? !(trigger.onDelete() && trigger.table() == write.table())
            : write.how() != How.INSERT;
    return deleted.entrySet().stream()
        .filter(source -> !(isOfTheSameRow && source.getKey() == write.table()))
        .anyMatch(source -> sees(trigger, write, source.getKey(), source.getValue()));
  }

  /** The usual updated_at compares whole rows, which tells only that the row has changed. */
  private boolean sees(
      Trigger trigger, Write write, PersonalTable source, Collection<String> columns) {
    Reach reach = Objects.requireNonNull(reaches.get(trigger));
    return write.how() == How.CLOCK ? reach.names(source, columns) : reach.sees(source, columns);
  }

  private Set<String> withMade(PersonalTable table, List<Column> columns) {
    MadeColumns others = made.get(table);
    return others == null ? Set.of() : others.with(columns);
  }
}
