package dev.cenotaph.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import dev.cenotaph.iceberg.files.TableFiles;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** Every commit leaves a metadata file, which names some of those before it. */
final class MetadataFiles {
  private MetadataFiles() {}

  /** Empty if it lies elsewhere, has been deleted, or was cut short by the catalog's death. */
  static Optional<TableMetadata> read(TableFiles io, String path) {
    try {
      return io.owns(path) ? Optional.of(TableMetadataParser.read(io, path)) : Optional.empty();
    } catch (RuntimeException e) {
      if (TableFiles.isMissing(e)
          || Throwables.getRootCause(e) instanceof JsonProcessingException) {
        return Optional.empty();
      }
      throw e;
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
