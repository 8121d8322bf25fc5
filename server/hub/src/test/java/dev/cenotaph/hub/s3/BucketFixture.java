package dev.cenotaph.hub.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** The connector against a real SeaweedFS, in buckets with and without versions. */
abstract class BucketFixture {
  static final byte[] VALUE = "personal".getBytes(UTF_8);
  private static final AtomicInteger BUCKETS = new AtomicInteger();
  static final S3Connector CONNECTOR = new S3Connector();

  @AutoClose static TestS3 server;

  final String name = "bucket-" + BUCKETS.incrementAndGet();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    server = new TestS3(folder);
  }

  static Bucket open(BucketSettings settings, StoreLevel level) throws IOException {
    return (Bucket) CONNECTOR.open(Json.MAPPER.writeValueAsBytes(settings), level);
  }

  Bucket create(boolean versioned) throws IOException {
    return open(server.createBucket(name, versioned), StoreLevel.FENCED);
  }

  static Folder first(String subject) {
    return new Folder(subject, 1);
  }

  static void store(Bucket bucket, Folder folder, String object) throws StoreFailure {
    assertThat(TestS3.fill(bucket.reserve(folder, object), VALUE))
        .as(folder + object)
        .isEqualTo(200);
  }

  Bucket under(String prefix, boolean vouchedFor) throws IOException {
    BucketSettings usual = TestS3.settings(name, server.port);
    return open(
        new BucketSettings(
            usual.endpoint(),
            null,
            name,
            prefix,
            usual.accessKey(),
            usual.secretKey(),
            vouchedFor,
            null,
            null),
        StoreLevel.FENCED);
  }

  static List<String> exported(Bucket bucket, String subject) throws StoreFailure {
    return all(
        cursor -> {
          ReadableStore.Page page = bucket.export(subject, cursor).orElseThrow();
          return new ObjectStore.Listing<>(
              Lists.transform(page.items(), ReadableStore.Item::key), page.next());
        });
  }

  static <T> List<T> all(SideBySide.Step<String, ObjectStore.Listing<T>> pages)
      throws StoreFailure {
    List<T> all = new ArrayList<>();
    String cursor = "";
    do {
      ObjectStore.Listing<T> page = pages.apply(cursor);
      all.addAll(page.items());
      cursor = page.next();
    } while (!cursor.isEmpty());
    return all;
  }
}
