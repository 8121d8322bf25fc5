package dev.cenotaph.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import dev.cenotaph.core.Io;
import dev.cenotaph.iceberg.files.TableFiles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.jspecify.annotations.Nullable;

/** Every commit leaves a metadata file, which names some of those before it. */
final class MetadataFiles {
  private MetadataFiles() {}

  /** Empty if it lies elsewhere, has been deleted, or was cut short by the catalog's death. */
  static Optional<TableMetadata> read(TableFiles io, String path) {
    if (!io.owns(path)) {
      return Optional.empty();
    }
    // It is fetched first, so that a broken connection is not taken for the file's end.
    byte[] bytes;
    try {
      bytes = Io.call(() -> fetch(io, path));
    } catch (RuntimeException e) {
      if (TableFiles.isMissing(e)) {
        return Optional.empty();
      }
      throw e;
    }
    try {
      return Optional.of(TableMetadataParser.read(new InMemoryInputFile(path, bytes)));
    } catch (RuntimeException e) {
      Throwable cause = Throwables.getRootCause(e);
      if (cause instanceof JsonProcessingException || cause instanceof EOFException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static byte[] fetch(TableFiles io, String path) throws IOException {
    try (InputStream in = io.newInputFile(path).newStream()) {
      return in.readAllBytes();
    }
  }

  /** The files that led to a state, the latest first, for as far back as any names them. */
  static Iterable<String> before(TableMetadata state, TableFiles io) {
    return () ->
        new AbstractIterator<>() {
          private final Deque<String> named = new ArrayDeque<>();
          private @Nullable String last;

          @Override
          protected @Nullable String computeNext() {
            if (named.isEmpty()) {
              (last == null ? Optional.of(state) : read(io, last))
                  .ifPresent(
                      one -> one.previousFiles().forEach(it -> named.push(io.spelling(it.file()))));
            }
            last = named.poll();
            return last == null ? endOfData() : last;
          }
        };
  }
}
