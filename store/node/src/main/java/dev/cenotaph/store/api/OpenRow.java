package dev.cenotaph.store.api;

import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.StoredRow;
import dev.cenotaph.participant.ReadFilter;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/** A row whose value can be read to its end, even if the row is replaced meanwhile. */
record OpenRow(StoredRow row, InputStream value) implements Closeable {
  /** Empty if the value's file has gone since the row was read. */
  static Optional<OpenRow> of(StoredRow row) throws IOException {
    try {
      return Optional.of(new OpenRow(row, row.value().open()));
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    }
  }

  /** Opens the row if there is one, or else whichever has just replaced it. */
  static Optional<OpenRow> current(Optional<StoredRow> found, RowEngine engine, ReadFilter filter)
      throws IOException {
    Optional<StoredRow> latest = found;
    while (latest.isPresent()) {
      StoredRow row = latest.get();
      Optional<OpenRow> open = of(row);
      if (open.isPresent()) {
        return open;
      }
      latest = engine.get(row.subject(), row.key(), filter);
      if (latest.equals(Optional.of(row))) {
        throw new IOException("The value written at offset " + row.offset() + " is missing");
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() throws IOException {
    value.close();
  }
}
