package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.Quote;
import java.util.stream.Stream;

/** Locks the tables that an attach or a detach changes. See lock-tables.sql. */
final class TableLocks {
  private static final String BLOCK = Sql.resource("attach/lock-tables.sql");

  private TableLocks() {}

  /** A statement that locks those of the tables that exist, with their partitions. */
  static String on(Stream<String> tables) {
    String names = "ARRAY[" + Quote.list(tables.distinct().toList(), Quote::text) + "]::text[]";
    return "DO " + Quote.body(BLOCK.replace(":names", names)) + ";\n";
  }
}
