package dev.cenotaph.iceberg;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.AbstractIterator;
import dev.cenotaph.core.Io;
import dev.cenotaph.iceberg.files.TableFiles;
import dev.cenotaph.iceberg.files.Uncovered;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableMetadataParser.Codec;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Every commit leaves a metadata file, which names some of those before it. */
final class MetadataFiles {
  private MetadataFiles() {}

  /**
   * Empty if it lies elsewhere, has been deleted, was cut short by the catalog's death, or is no
   * table's, like a view's.
   */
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
      JsonNode json = parse(path, bytes);
      return json.has("table-uuid")
          ? Optional.of(TableMetadataParser.fromJson(path, json))
          : Optional.empty();
    } catch (JsonProcessingException | EOFException cutShort) {
      return Optional.empty();
    } catch (IOException | RuntimeException e) {
      throw Uncovered.file(
          path,
          "cannot be read, and may be a state that needs files. If nobody needs it, move it out of the table's folder");
    }
  }

  private static JsonNode parse(String path, byte[] bytes) throws IOException {
    InputStream in = new ByteArrayInputStream(bytes);
    boolean packed = Codec.fromFileName(path) == Codec.GZIP;
    return JsonUtil.mapper().readTree(packed ? new GZIPInputStream(in) : in);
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
