package dev.cenotaph.hub.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.cenotaph.core.TestPorts;
import dev.cenotaph.hub.connector.ObjectStore;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** A throw-away SeaweedFS on loopback, and a client that goes to it past the hubs. */
public final class TestS3 implements AutoCloseable {
  private static final String ACCESS_KEY = "test-key";
  private static final String SECRET_KEY = "test-secret";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public final S3Client raw;
  final int port = TestPorts.reserve();
  private final Process process;

  /** Skips the calling tests, and says why, if {@code weed} is not on the path. */
  public TestS3(Path folder) throws IOException, InterruptedException {
    String reason =
        "SKIPPED: the S3 tests need SeaweedFS's weed, which conda-forge has as seaweedfs";
    boolean installed =
        Splitter.on(':')
            .splitToStream(System.getenv("PATH"))
            .anyMatch(bin -> Files.isExecutable(Path.of(bin, "weed")));
    if (!installed) {
      System.err.println(reason);
    }
    assumeTrue(installed, reason);
    Path users =
        Files.writeString(
            Files.createDirectories(folder).resolve("users.json"),
            """
        {"identities": [{"name": "hubs", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
        """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        Lists.newArrayList(
            "weed",
            "-logtostderr",
            "server",
            "-dir=" + folder,
            "-ip=127.0.0.1",
            "-master.peers=none",
            "-master.telemetry=false",
            "-master.volumeSizeLimitMB=64",
            "-volume.max=1000",
            "-volume.minFreeSpace=0",
            "-s3",
            "-s3.config=" + users,
            "-s3.port.iceberg=0",
            "-s3.port=" + port);
    for (String other :
        List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port.grpc")) {
      command.add("-" + other + "=" + TestPorts.reserve());
    }
    Path log = folder.resolve("weed.log");
    process =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    raw =
        S3Client.builder()
            .endpointOverride(URI.create("http://127.0.0.1:" + port))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(
                    AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
            .defaultsMode(DefaultsMode.STANDARD)
            .forcePathStyle(true)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .build();
    Stopwatch waited = Stopwatch.createStarted();
    while (!takesWrites()) {
      if (!process.isAlive() || waited.elapsed().toMinutes() >= 2) {
        close();
        throw new IOException("SeaweedFS did not start: " + Files.readString(log));
      }
      Thread.sleep(100);
    }
  }

  /** A new server makes only one volume in its first 15 s, and each bucket needs its own. */
  private boolean takesWrites() {
    try {
      for (int i = 0; i < 2; i++) {
        String bucket = "first-" + UUID.randomUUID();
        createBucket(bucket, false);
        plant(bucket, "key", "value");
      }
      return true;
    } catch (SdkException notYet) {
      return false;
    }
  }

  /** Creates a bucket whose subjects' folders are under {@code people/}. */
  public BucketSettings createBucket(String name, boolean versioned) {
    raw.createBucket(ask -> ask.bucket(name));
    if (versioned) {
      raw.putBucketVersioning(
          ask -> ask.bucket(name).versioningConfiguration(on -> on.status("Enabled")));
    }
    return settings(name, port);
  }

  static BucketSettings settings(String bucket, int port) {
    return new BucketSettings(
        "http://127.0.0.1:" + port,
        "us-east-1",
        bucket,
        "people",
        ACCESS_KEY,
        SECRET_KEY,
        null,
        null,
        null);
  }

  /** Writes past the gate, as an old program or a restore does. */
  public void plant(String bucket, String key, String value) {
    raw.putObject(ask -> ask.bucket(bucket).key(key), RequestBody.fromString(value));
  }

  /** The key of every version and delete marker that begins so. */
  public List<String> keys(String bucket, String prefix) {
    return raw.listObjectVersionsPaginator(ask -> ask.bucket(bucket).prefix(prefix)).stream()
        .flatMap(
            page ->
                Stream.concat(
                    page.versions().stream().map(ObjectVersion::key),
                    page.deleteMarkers().stream().map(DeleteMarkerEntry::key)))
        .toList();
  }

  /** Uploads as an app does, and gives the status. */
  public static int fill(ObjectStore.Upload upload, byte[] value) {
    var request =
        HttpRequest.newBuilder(URI.create(upload.url()))
            .PUT(HttpRequest.BodyPublishers.ofByteArray(value));
    upload.headers().forEach(request::header);
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.discarding())
        .join()
        .statusCode();
  }

  public static HttpResponse<String> fetch(String url) {
    return fetch(url, Map.of());
  }

  public static HttpResponse<String> fetch(String url, Map<String, String> headers) {
    var request = HttpRequest.newBuilder(URI.create(url));
    headers.forEach(request::header);
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  @Override
  public void close() {
    raw.close();
    process.destroyForcibly().onExit().join();
  }
}
