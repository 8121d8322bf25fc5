package dev.cenotaph.hub.s3;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.net.URI;
import java.net.URL;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * The S3 requests that a hub makes to one bucket. None is ever sent twice: a second copy of a
 * placeholder could land after a sweep, and let a late fill in. Thread-safe.
 */
final class S3Calls {
  static final int PAGE = 1000;

  /** Unusual, so that a listing has to ask about few objects to tell which are placeholders. */
  static final int PLACEHOLDER_BYTES = 37;

  static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final String PLACEHOLDER = "cenotaph-placeholder";
  private static final Duration UPLOAD_LIFE = Duration.ofMinutes(15);
  private static final Duration DOWNLOAD_LIFE = Duration.ofMinutes(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Versions and delete markers, and the cursor that follows them, which is empty at the end. */
  record Versions(List<ObjectIdentifier> all, String next) {}

  /** The newest version of an object. */
  record Head(ObjectIdentifier version, String tag, boolean placeholder) {}

  private final String bucket;
  private final S3Client s3;
  private final S3Presigner signer;

  S3Calls(BucketSettings settings, SdkHttpClient http, ScheduledExecutorService timers) {
    bucket = settings.bucket();
    URI endpoint = URI.create(settings.endpoint());
    Region region = Region.of(settings.region());
    var keys =
        StaticCredentialsProvider.create(
            AwsBasicCredentials.create(settings.accessKey(), settings.secretKey()));
    S3Configuration plain =
        S3Configuration.builder()
            .pathStyleAccessEnabled(true)
            .chunkedEncodingEnabled(false)
            .build();
    s3 =
        S3Client.builder()
            .httpClient(http)
            .endpointOverride(endpoint)
            .region(region)
            .credentialsProvider(keys)
            .defaultsMode(DefaultsMode.STANDARD)
            .serviceConfiguration(plain)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                each ->
                    each.retryStrategy(AwsRetryStrategy.doNotRetry())
                        .apiCallTimeout(TIMEOUT)
                        .scheduledExecutorService(timers))
            .build();
    signer =
        S3Presigner.builder()
            .endpointOverride(endpoint)
            .region(region)
            .credentialsProvider(keys)
            .serviceConfiguration(plain)
            .build();
  }

  void ping() throws StoreFailure {
    call("HeadBucket", () -> s3.headBucket(ask -> ask.bucket(bucket)));
  }

  /** A cursor is a version's id, a space and a key. */
  Versions versions(String prefix, String cursor, int limit) throws StoreFailure {
    var ask = ListObjectVersionsRequest.builder().prefix(prefix).maxKeys(Math.min(limit, PAGE));
    if (!cursor.isEmpty()) {
      int space = cursor.indexOf(' ');
      ask.versionIdMarker(Strings.emptyToNull(cursor.substring(0, space)))
          .keyMarker(cursor.substring(space + 1));
    }
    ListObjectVersionsResponse page = list(ask);
    List<ObjectIdentifier> all =
        Stream.concat(
                page.versions().stream().map(one -> version(one.key(), one.versionId())),
                page.deleteMarkers().stream().map(one -> version(one.key(), one.versionId())))
            .toList();
    String next =
        page.isTruncated()
            ? Strings.nullToEmpty(page.nextVersionIdMarker()) + " " + page.nextKeyMarker()
            : "";
    if (!all.stream().allMatch(one -> one.key().startsWith(prefix))
        || (page.isTruncated()
            && (Strings.isNullOrEmpty(page.nextKeyMarker()) || next.equals(cursor)))) {
      throw new StoreFailure("ListObjectVersions ignored its prefix, or its pages do not end");
    }
    return new Versions(all, next);
  }

  /** The folders whose names begin so, each with its last slash. */
  List<String> folders(String prefix) throws StoreFailure {
    ListObjectVersionsResponse page =
        list(ListObjectVersionsRequest.builder().prefix(prefix).delimiter("/"));
    if (page.isTruncated()) {
      throw new StoreFailure("too many folders begin with the subject's id and an @");
    }
    return page.commonPrefixes().stream().map(CommonPrefix::prefix).toList();
  }

  /**
   * The library reads any other document as an empty listing, which would pass for zero objects.
   */
  private ListObjectVersionsResponse list(ListObjectVersionsRequest.Builder ask)
      throws StoreFailure {
    ListObjectVersionsResponse page =
        call(
            "ListObjectVersions",
            () -> s3.listObjectVersions(ask.bucket(bucket).encodingType(EncodingType.URL).build()));
    if (page.isTruncated() == null) {
      throw new StoreFailure("ListObjectVersions answered with no listing");
    }
    return page;
  }

  /** The newest version of each object. The first cursor is empty. */
  ListObjectsV2Response objects(String prefix, String cursor, int limit) throws StoreFailure {
    return call(
        "ListObjectsV2",
        () ->
            s3.listObjectsV2(
                ask ->
                    ask.bucket(bucket)
                        .prefix(prefix)
                        .continuationToken(Strings.emptyToNull(cursor))
                        .maxKeys(limit)
                        .encodingType(EncodingType.URL)));
  }

  /** Deletes the versions that begin so, until none is left or {@code limit} have gone. */
  long removeAll(String prefix, long limit) throws StoreFailure {
    long removed = 0;
    List<ObjectIdentifier> before = List.of();
    while (removed < limit) {
      List<ObjectIdentifier> found = first(prefix, (int) Math.min(PAGE, limit - removed));
      if (found.isEmpty()) {
        break;
      }
      if (found.equals(before)) {
        throw new StoreFailure("the server still lists objects that it says it has deleted");
      }
      delete(found);
      removed += found.size();
      before = found;
    }
    return removed;
  }

  /** Empty only if there is none. A page can be empty before the end. */
  List<ObjectIdentifier> first(String prefix, int limit) throws StoreFailure {
    Versions page = versions(prefix, "", limit);
    while (page.all.isEmpty() && !page.next.isEmpty()) {
      page = versions(prefix, page.next, limit);
    }
    return page.all;
  }

  void delete(List<ObjectIdentifier> versions) throws StoreFailure {
    DeleteObjectsResponse answer =
        call(
            "DeleteObjects",
            () ->
                s3.deleteObjects(
                    ask -> ask.bucket(bucket).delete(all -> all.objects(versions).quiet(true))));
    if (!answer.errors().isEmpty()) {
      throw new StoreFailure(
          "the server refused to delete "
              + answer.errors().size()
              + " versions. Check the hubs' rights, and whether Object Lock keeps them");
    }
  }

  Optional<Head> head(String key) throws StoreFailure {
    return unless(
            Set.of(404), "HeadObject", () -> s3.headObject(ask -> ask.bucket(bucket).key(key)))
        .map(
            found ->
                new Head(
                    version(key, found.versionId()),
                    found.eTag(),
                    found.metadata().keySet().stream()
                        .anyMatch(name -> Ascii.equalsIgnoreCase(name, PLACEHOLDER))));
  }

  /** Gives the new placeholder's ETag, or nothing if the key is taken. */
  Optional<String> createPlaceholder(String key) throws StoreFailure {
    byte[] random = new byte[PLACEHOLDER_BYTES];
    RANDOM.nextBytes(random);
    return unless(
            Set.of(409, 412),
            "PutObject",
            () ->
                s3.putObject(
                    ask ->
                        ask.bucket(bucket)
                            .key(key)
                            .ifNoneMatch("*")
                            .metadata(Map.of(PLACEHOLDER, "true")),
                    RequestBody.fromBytes(random)))
        .map(PutObjectResponse::eTag);
  }

  /** Empty if the object has gone, or has no byte at the offset. */
  Optional<ReadableStore.Part> read(String key, long offset, int bytes) throws StoreFailure {
    String range = "bytes=" + offset + "-" + (offset + bytes - 1);
    return unless(
        Set.of(404, 416),
        "GetObject",
        () ->
            s3.getObject(
                ask -> ask.bucket(bucket).key(key).range(range),
                (answer, body) -> {
                  String got = answer.contentRange();
                  long size = Long.parseLong(got.substring(got.indexOf('/') + 1));
                  return new ReadableStore.Part(
                      ByteString.copyFrom(body.readNBytes(bytes)), size, answer.eTag());
                }));
  }

  ObjectStore.Upload signFill(String key, String tag) {
    URL url =
        signer
            .presignPutObject(
                sign ->
                    sign.signatureDuration(UPLOAD_LIFE)
                        .putObjectRequest(ask -> ask.bucket(bucket).key(key).ifMatch(tag)))
            .url();
    return new ObjectStore.Upload(url.toString(), Map.of("If-Match", tag));
  }

  String signDownload(String key) {
    return signer
        .presignGetObject(
            sign ->
                sign.signatureDuration(DOWNLOAD_LIFE)
                    .getObjectRequest(ask -> ask.bucket(bucket).key(key)))
        .url()
        .toString();
  }

  private static ObjectIdentifier version(String key, String id) {
    return ObjectIdentifier.builder().key(Strings.nullToEmpty(key)).versionId(id).build();
  }

  private static <T> T call(String name, Supplier<T> request) throws StoreFailure {
    return unless(Set.of(), name, request).orElseThrow();
  }

  /** The library's own messages can quote a key, so none is passed on. */
  private static <T> Optional<T> unless(Set<Integer> statuses, String name, Supplier<T> request)
      throws StoreFailure {
    try {
      return Optional.of(request.get());
    } catch (SdkServiceException e) {
      if (statuses.contains(e.statusCode()) && !(e instanceof NoSuchBucketException)) {
        return Optional.empty();
      }
      String hint =
          switch (e.statusCode()) {
            case 301, 400 -> "; check the region";
            case 403 -> "; check the hubs' keys, rights and clocks";
            case 404 -> "; check the bucket's name";
            default -> "";
          };
      throw new StoreFailure(name + " answered " + e.statusCode() + hint);
    } catch (ApiCallTimeoutException e) {
      throw new StoreFailure(
          name + " got no answer within " + TIMEOUT.toSeconds() + " s", /* timedOut= */ true);
    } catch (SdkException e) {
      throw StoreFailure.ofBrokenCall(name, e, "got an answer that was cut short or malformed");
    }
  }
}
