package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.s3.BucketSettings;
import dev.cenotaph.hub.s3.S3Access;
import dev.cenotaph.hub.s3.TestS3;
import java.nio.file.Path;
import java.util.UUID;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3RoundsTest extends RoundContract {
  private static TestS3 server;
  private static S3Access access;

  /** It closes its client when it is collected, so all tests share one. */
  private static S3FileIO files;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    server = new TestS3(folder);
    files = new S3FileIO(() -> server.raw, () -> null);
    BucketSettings bucket = server.createBucket("lake", false);
    access =
        new S3Access(bucket.endpoint(), bucket.region(), bucket.accessKey(), bucket.secretKey());
  }

  @AfterAll
  static void stop() {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void open() throws Exception {
    lake = new TestLake("s3a://lake/" + UUID.randomUUID(), files, access, null);
  }

  @Test
  void anUploadThatACrashLeftUnfinishedIsAborted() throws Exception {
    Twins pay = new Twins(lake, "pay");
    pay.append("ann", "bo");
    var table = ((HasTableOperations) pay.table()).operations().current();
    String key =
        table.location().replace("s3a://lake/", "")
            + "/data/cenotaph-"
            + table.uuid()
            + "/7-ab.parquet";
    server.raw.createMultipartUpload(ask -> ask.bucket("lake").key(key));
    lake.fence("ann");

    pay.assertClean(lake.hub().round());

    assertThat(server.raw.listMultipartUploads(ask -> ask.bucket("lake")).uploads()).isEmpty();
  }
}
