package dev.cenotaph.hub.s3;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Notices another store whose prefix lies inside a subject's folder. One server can have many
 * addresses, so this goes by the bucket's name and by whether that prefix has objects here.
 * Thread-safe.
 */
final class InnerStores {
  private final S3Calls calls;
  private final Supplier<List<String>> prefixes;

  InnerStores(S3Calls calls, String bucket, Supplier<List<ByteString>> files) {
    this.calls = calls;
    prefixes =
        Suppliers.memoizeWithExpiration(
            () ->
                files.get().stream()
                    .flatMap(InnerStores::parse)
                    .filter(other -> other.bucket().equals(bucket))
                    .map(BucketSettings::prefix)
                    .toList(),
            Duration.ofSeconds(1));
  }

  void requireNoneIn(String folder) throws StoreFailure {
    for (String prefix : prefixes.get()) {
      if (prefix.startsWith(folder) && !calls.first(prefix, 1).isEmpty()) {
        throw new StoreFailure(
            "the subject's folder holds another store's prefix. Give the two stores prefixes that do not overlap");
      }
    }
  }

  private static Stream<BucketSettings> parse(ByteString file) {
    try {
      return Stream.of(Json.parse(file.toByteArray(), BucketSettings.class));
    } catch (IllegalArgumentException noBucket) {
      return Stream.empty();
    }
  }
}
