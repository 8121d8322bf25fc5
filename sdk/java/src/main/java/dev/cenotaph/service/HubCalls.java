package dev.cenotaph.service;

import static java.util.Optional.ofNullable;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Answers the hubs' calls, as {@code docs/service-protocol.md} describes them. */
final class HubCalls {
  private static final Logger LOG = System.getLogger(HubCalls.class.getName());
  private static final int PAGE_ROWS = 500;
  private static final int PAGE_BYTES = 4 << 20;

  private final Service service;
  private final Rows rows;
  private final Database database;
  private final Guards guards;
  private final Tables<Connection> tables;
  private final TableCheck check;

  HubCalls(Service service) {
    this.service = service;
    rows = service.rows();
    database = rows.database();
    guards = rows.guards();
    tables = rows.tables();
    check = new TableCheck(database.dialect(), tables);
  }

  Answer state() throws SQLException {
    return database.read(
        tx -> {
          List<String> saved =
              Database.query(
                      tx,
                      row -> List.of(row.getString(1), row.getString(2)),
                      "SELECT mark, progress FROM cenotaph_state")
                  .get(0);
          Guards.Look look = guards.look(tx);
          Map<String, Object> local = new LinkedHashMap<>();
          local.put("epoch", look.now().epoch());
          local.put("guarded", look.now().guarded());
          ofNullable(look.server()).ifPresent(name -> local.put("server", name));
          return Answer.ok(
              Map.of(
                  "protocol",
                  1,
                  "level",
                  "fenced",
                  "mark",
                  saved.get(0),
                  "progress",
                  saved.get(1),
                  "local",
                  local));
        });
  }

  Answer post(String call, Fields body) throws SQLException {
    return switch (call) {
      case "erase" -> erase(body);
      case "count" -> count(body.list("subjects").stream().map(Fields::asSubject).toList());
      case "export" -> export(body.subject(), body.text("cursor"));
      case "resolve" ->
          optional(
              "subjects",
              tx -> ofNullable(tables.resolve(tx, body.text("kind"), body.text("value"))));
      case "identifiers" ->
          optional("identifiers", tx -> ofNullable(tables.identifiers(tx, body.subject())));
      default -> Answer.NO_SUCH_CALL;
    };
  }

  private Answer erase(Fields call) throws SQLException {
    List<Claim> targets =
        call.list("targets").stream()
            .map(one -> new Claim(one.subject(), one.number("generation")))
            .toList();
    List<String> expiring =
        call.list("targets").stream()
            .filter(one -> one.json().path("expire").booleanValue())
            .map(Fields::subject)
            .toList();
    int limit = (int) Math.min(call.number("limit"), Integer.MAX_VALUE);
    Optional<Fields> local = call.optional("local");
    Answer answer =
        database.sweep(
            tx -> {
              String lock = "SELECT mark FROM cenotaph_state FOR UPDATE";
              if (!Database.query(tx, row -> row.getString(1), lock)
                  .equals(List.of(call.text("expect")))) {
                return Answer.failed(409, "The mark is another");
              }
              Database.update(
                  tx,
                  "UPDATE cenotaph_state SET mark = ?, progress = ?",
                  call.text("mark"),
                  call.text("progress"));
              if (local.isPresent() && !saveEpoch(tx, local.get())) {
                return moved(tx);
              }
              // Writers lock their subjects in this order too, so no two wait for each other.
              Map<Claim, Rows.Removal> results = new LinkedHashMap<>();
              for (Claim target :
                  targets.stream().sorted(Comparator.comparing(Claim::subject)).toList()) {
                results.put(
                    target, rows.sweep(tx, target, limit, expiring.contains(target.subject())));
              }
              if (local.isPresent() && !saveGuarded(tx, local.get())) {
                return moved(tx);
              }
              return Answer.ok(Map.of("results", targets.stream().map(results::get).toList()));
            });
    if (local.filter(numbers -> numbers.number("epoch") % 2 == 0).isPresent()) {
      service.lookSoon();
    }
    return answer;
  }

  private static Answer moved(Connection tx) throws SQLException {
    tx.rollback();
    return Answer.failed(409, "The server or its guards are not those that the hub has seen");
  }

  /** Local writes in MySQL share the lock on the epoch, so it is locked only to raise it. */
  private boolean saveEpoch(Connection tx, Fields local) throws SQLException {
    if (local.has("server") && !local.text("server").equals(guards.server(tx))) {
      return false;
    }
    if (guards.get(tx, Guards.EPOCH) < local.number("epoch")) {
      guards.put(tx, Guards.EPOCH, local.number("epoch"));
    }
    return true;
  }

  /** It comes last, so that its lock is not held while a subject's is awaited. */
  private boolean saveGuarded(Connection tx, Fields local) throws SQLException {
    long wanted = local.number("guarded");
    long saved = guards.get(tx, Guards.GUARDED);
    if (saved != wanted) {
      saved = guards.lock(tx, Guards.GUARDED);
      guards.set(tx, Guards.GUARDED, wanted);
    }
    return !local.has("from") || local.number("from") == saved;
  }

  private Answer count(List<String> subjects) throws SQLException {
    try {
      return database.read(tx -> count(tx, subjects));
    } catch (SQLException | RuntimeException e) {
      List<String> filtered = TableCheck.isDenial(e) ? database.read(check::filtered) : List.of();
      if (filtered.isEmpty()) {
        throw e;
      }
      return unlisted(filtered);
    }
  }

  private Answer count(Connection tx, List<String> subjects) throws SQLException {
    check.forbidFilters(tx);
    Statements counted = new Statements();
    Connection heard = counted.overhear(tx);
    List<Long> counts = new ArrayList<>();
    for (String subject : subjects) {
      counts.add(tables.count(heard, subject));
    }
    List<String> unlisted = subjects.isEmpty() ? List.of() : check.unlisted(tx, counted);
    if (!unlisted.isEmpty()) {
      return unlisted(unlisted);
    }
    List<Object> results = new ArrayList<>();
    for (String subject : subjects) {
      results.add(
          Map.of(
              "rows", counts.get(results.size()),
              "generation", guards.get(tx, subject),
              "retained", rows.retained(tx, subject),
              "stored_as", tables.linked(tx, subject)));
    }
    return Answer.ok(Map.of("results", results));
  }

  private static Answer unlisted(List<String> unlisted) {
    String detail =
        "count does not read these tables: %s. Add each to delete and count, or to kept if its rows are to stay, or to impersonal if it has no personal data"
            .formatted(unlisted);
    LOG.log(Level.ERROR, detail);
    return new Answer(422, Map.of("detail", detail, "unlisted", unlisted));
  }

  private Answer export(String subject, String cursor) throws SQLException {
    return database.read(
        tx -> {
          List<Tables.Row> found = tables.export(tx, subject, cursor, PAGE_ROWS);
          if (found == null) {
            return Answer.NO_SUCH_CALL;
          }
          long generation = guards.get(tx, subject);
          if (rows.tally().isExceeded(tx, new Claim(subject, generation))) {
            throw Tally.unexplained();
          }
          List<Object> items = new ArrayList<>();
          long bytes = 0;
          String last = null;
          for (Tables.Row row : found) {
            bytes += row.key().length() + row.value().length;
            if (bytes > PAGE_BYTES && last != null) {
              break;
            }
            items.add(Map.of("key", row.key(), "value", row.value()));
            last = row.key();
          }
          Map<String, Object> page = new LinkedHashMap<>();
          page.put("generation", generation);
          page.put("items", items);
          page.put("next", found.size() >= PAGE_ROWS || items.size() < found.size() ? last : null);
          return Answer.ok(page);
        });
  }

  private Answer optional(String name, Work<Optional<?>> query) throws SQLException {
    return database
        .read(query)
        .map(found -> Answer.ok(Map.of(name, found)))
        .orElse(Answer.NO_SUCH_CALL);
  }
}
