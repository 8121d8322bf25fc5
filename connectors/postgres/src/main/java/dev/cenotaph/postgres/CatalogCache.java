package dev.cenotaph.postgres;

import java.io.IOException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What was read from the catalogue, for as long as that does not change. Any thread may call. */
final class CatalogCache<T> {
  private static final String VERSION = Sql.resource("catalog-version.sql");

  private record Entry<T>(String version, T value) {}

  private volatile @Nullable Entry<T> entry;

  T get(Sql sql, Sql.Work<T> read) throws SQLException, IOException {
    String version = version(sql);
    Entry<T> known = entry;
    if (known != null && known.version.equals(version)) {
      return known.value;
    }
    T value = read.run(sql);
    // Each statement has its own snapshot, so a value read during a change belongs to no version.
    entry = version.equals(version(sql)) ? new Entry<>(version, value) : null;
    return value;
  }

  private static String version(Sql sql) throws SQLException {
    return sql.texts(VERSION).get(0);
  }
}
