package dev.cenotaph.postgres.catalog;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What was read from the catalogue, for as long as that does not change. Any thread may call. */
public final class CatalogCache<T> {
  private static final String VERSION = Sql.resource("catalog/catalog-version.sql");

  private record Entry<T>(String version, T value) {}

  private volatile @Nullable Entry<T> entry;

  public T get(Sql sql, Sql.Work<T> read) throws SQLException, IOException {
    String version = version(sql);
    Optional<T> known = at(version);
    if (known.isPresent()) {
      return known.get();
    }
    T value = read.run(sql);
    // Each statement has its own snapshot, so a value read during a change belongs to no version.
    entry = version.equals(version(sql)) ? new Entry<>(version, value) : null;
    return value;
  }

  /** What was read at this version, if that is the last that was read. */
  public Optional<T> at(String version) {
    return Optional.ofNullable(entry)
        .filter(known -> known.version.equals(version))
        .map(Entry::value);
  }

  public static String version(Sql sql) throws SQLException {
    return sql.texts(VERSION).get(0);
  }
}
