package dev.cenotaph.hub.s3;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import java.io.FilterInputStream;
import java.io.InputStream;
import java.net.URL;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.retries.DefaultRetryStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.StorageClass;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

/**
 * The S3 requests that a hub makes to one bucket. No change is ever sent twice: a second copy of a
 * placeholder could land after a sweep, and let a late fill in. Thread-safe.
 */
final class S3Calls {
  static final int PAGE = 1000;

  /** Unusual, so that a listing has to ask about few objects to tell which are placeholders. */
  static final int PLACEHOLDER_BYTES = 37;

  static final Duration TIMEOUT = Duration.ofSeconds(8);

  private static final int READ_ATTEMPTS = 5;
  private static final Set<Integer> PASSING = Set.of(429, 500, 502, 503, 504);

  /** What a server with real folders adds to a name, for the folder of its versions. */
  static final String VERSIONS = ".versions";

  private static final int LOOKS_AT_A_LISTED_OBJECT = 3;
  private static final String PLACEHOLDER = "cenotaph-placeholder";
  private static final Duration UPLOAD_LIFE = Duration.ofMinutes(15);
  private static final List<String> CONTENT_HEADERS =
      List.of(
          "Content-Disposition",
          "Content-Encoding",
          "Content-Language",
          "Content-Length",
          "Content-Range",
          "Content-Type",
          "ETag",
          "Last-Modified");
  private static final SecureRandom RANDOM = new SecureRandom();

  private static final String ARCHIVED =
      "an object is archived. Restore it, or move it to a storage class that can be read at once";

  private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");

  /** XML cannot carry these. */
  static final Pattern NOT_XML = Pattern.compile("[\\p{Cc}\\x{FFFE}\\x{FFFF}]");

  /**
   * Versions and delete markers, and the cursor that follows them, which is empty at the end.
   *
   * @param sizes of the objects whose newest version is among them, and is no delete marker
   * @param latest those that the server calls their object's newest
   */
  record Versions(
      List<ObjectIdentifier> all,
      Map<String, Long> sizes,
      Set<ObjectIdentifier> latest,
      String next) {}

  /** The newest version of an object. */
  record Head(ObjectIdentifier version, String tag, boolean placeholder, boolean archived) {
    String readableTag() throws StoreFailure {
      if (archived) {
        throw new StoreFailure(ARCHIVED);
      }
      return tag;
    }
  }

  private final String bucket;
  private final String ownPrefix;
  private final S3Client s3;

  /** Asks again after the passing errors that S3 documents, such as throttling. */
  private final S3Client reader;

  private final S3Presigner signer;

  S3Calls(BucketSettings settings, SdkHttpClient http, ScheduledExecutorService timers) {
    bucket = settings.bucket();
    ownPrefix = settings.prefix();
    S3Access access = settings.access();
    Function<RetryStrategy, S3Client> client =
        retries ->
            access
                .client(http)
                .overrideConfiguration(
                    each ->
                        each.retryStrategy(retries)
                            .apiCallTimeout(TIMEOUT)
                            .scheduledExecutorService(timers))
                .build();
    s3 = client.apply(AwsRetryStrategy.doNotRetry());
    reader =
        client.apply(
            DefaultRetryStrategy.standardStrategyBuilder()
                .useClientDefaults(false)
                .retryOnException(S3Calls::passes)
                .maxAttempts(READ_ATTEMPTS)
                .build());
    signer = access.signer();
  }

  private static boolean passes(Throwable failure) {
    return failure instanceof SdkServiceException answer && PASSING.contains(answer.statusCode());
  }

  /** HeadBucket needs the right to list the whole bucket, which keys for one prefix lack. */
  void ping() throws StoreFailure {
    if (unless(Set.of(403), "HeadBucket", () -> reader.headBucket(ask -> ask.bucket(bucket)))
        .isEmpty()) {
      objects(ownPrefix, "", 1);
    }
  }

  /** The bucket's first objects under any prefix. Empty if the keys may not list those. */
  Optional<List<S3Object>> anyObjects(int limit) throws StoreFailure {
    return unless(
            Set.of(403),
            "ListObjectsV2",
            () ->
                reader.listObjectsV2(
                    ask -> ask.bucket(bucket).maxKeys(limit).encodingType(EncodingType.URL)))
        .map(ListObjectsV2Response::contents);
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
    Map<String, Long> sizes = new HashMap<>();
    Set<ObjectIdentifier> latest = new HashSet<>();
    for (ObjectVersion one : page.versions()) {
      if (Boolean.TRUE.equals(one.isLatest())) {
        sizes.putIfAbsent(one.key(), one.size());
        latest.add(version(one.key(), one.versionId()));
      }
    }
    page.deleteMarkers().stream()
        .filter(one -> Boolean.TRUE.equals(one.isLatest()))
        .forEach(one -> latest.add(version(one.key(), one.versionId())));
    return new Versions(all, sizes, latest, next);
  }

  /** The first page of the folders whose names begin so, each with its last slash. */
  List<String> someFolders(String prefix) throws StoreFailure {
    return Lists.transform(folderPage(prefix).commonPrefixes(), CommonPrefix::prefix);
  }

  private ListObjectVersionsResponse folderPage(String prefix) throws StoreFailure {
    return list(ListObjectVersionsRequest.builder().prefix(prefix).delimiter("/"));
  }

  /**
   * At least the folders whose names are the prefix and a number. Thousands of others may begin so.
   */
  List<String> numberedFolders(String prefix) throws StoreFailure {
    ListObjectVersionsResponse page = folderPage(prefix);
    List<String> found =
        new ArrayList<>(Lists.transform(page.commonPrefixes(), CommonPrefix::prefix));
    if (page.isTruncated()) {
      if (!first(prefix + "/", 1).isEmpty()) {
        found.add(prefix + "/");
      }
      for (int digit = 0; digit <= 9; digit++) {
        found.addAll(numberedFolders(prefix + digit));
      }
    }
    return found;
  }

  /**
   * The library reads any other document as an empty listing, which would pass for zero objects.
   */
  private ListObjectVersionsResponse list(ListObjectVersionsRequest.Builder ask)
      throws StoreFailure {
    ListObjectVersionsResponse page =
        call(
            "ListObjectVersions",
            () ->
                reader.listObjectVersions(
                    ask.bucket(bucket).encodingType(EncodingType.URL).build()));
    if (page.isTruncated() == null) {
      throw new StoreFailure("ListObjectVersions answered with no listing");
    }
    return page;
  }

  /** The newest version of each object. The first cursor is empty. */
  ObjectStore.Listing<S3Object> objects(String prefix, String cursor, int limit)
      throws StoreFailure {
    ListObjectsV2Response page =
        list(
            prefix,
            ListObjectsV2Request.builder()
                .continuationToken(Strings.emptyToNull(cursor))
                .maxKeys(limit));
    String next = page.isTruncated() ? Strings.nullToEmpty(page.nextContinuationToken()) : "";
    if (page.isTruncated() && (next.isEmpty() || next.equals(cursor))) {
      throw new StoreFailure("ListObjectsV2 gave neither a new cursor nor the end");
    }
    return new ObjectStore.Listing<>(page.contents(), next);
  }

  /**
   * Like {@link #someFolders}, by the other listing. It gives only the first few that are not
   * empty.
   */
  List<String> filledFolders(String prefix, int limit) throws StoreFailure {
    return Lists.transform(
        list(prefix, ListObjectsV2Request.builder().delimiter("/").maxKeys(limit)).commonPrefixes(),
        CommonPrefix::prefix);
  }

  /** Whether a real folder holds anything, even what no listing of it shows. */
  boolean isFilled(String folder) throws StoreFailure {
    return filledFolders(folder.substring(0, folder.length() - 1), 1).contains(folder);
  }

  /**
   * SeaweedFS answers 404 when a look-up of its own fails, while this kind of listing then fails.
   * So an object is absent only if it is not listed either.
   */
  private <T> Optional<T> unlessAbsent(String key, SideBySide.Task<Optional<T>> look)
      throws StoreFailure {
    for (int attempt = 0; attempt < LOOKS_AT_A_LISTED_OBJECT; attempt++) {
      Optional<T> found = look.call();
      if (found.isPresent() || !isListed(key)) {
        return found;
      }
    }
    throw new StoreFailure(
        "the server lists an object that it cannot find. If that lasts, store or delete the object again");
  }

  /** With real folders, longer names come before an object's versions, unless it is asked so. */
  private boolean isListed(String key) throws StoreFailure {
    String name = isFolder(key + VERSIONS + "/") ? key + VERSIONS : key;
    return list(key, name, ListObjectsV2Request.builder().maxKeys(1)).contents().stream()
        .anyMatch(one -> one.key().equals(key));
  }

  private ListObjectsV2Response list(String prefix, ListObjectsV2Request.Builder ask)
      throws StoreFailure {
    return list(prefix, prefix, ask);
  }

  private ListObjectsV2Response list(String within, String prefix, ListObjectsV2Request.Builder ask)
      throws StoreFailure {
    // SeaweedFS repeats the prefix with no encoding, and the library fails if it cannot decode
    // that.
    if (!STRAY_PERCENT.matcher(prefix).find()) {
      ask.encodingType(EncodingType.URL);
    }
    ListObjectsV2Response page =
        call(
            "ListObjectsV2", () -> reader.listObjectsV2(ask.bucket(bucket).prefix(prefix).build()));
    if (page.isTruncated() == null
        || !page.contents().stream().allMatch(one -> one.key().startsWith(within))) {
      throw new StoreFailure("ListObjectsV2 ignored its prefix, or answered with no listing");
    }
    return page;
  }

  /** True too if the keys may not ask. */
  boolean mayHaveVersions() throws StoreFailure {
    return unless(
            Set.of(403),
            "GetBucketVersioning",
            () -> reader.getBucketVersioning(ask -> ask.bucket(bucket)))
        .map(answer -> !Strings.isNullOrEmpty(answer.statusAsString()))
        .orElse(true);
  }

  /** False too if the server will not say. */
  boolean locksNewObjects() throws StoreFailure {
    return unless(
            Set.of(400, 403, 404, 405, 501),
            "GetObjectLockConfiguration",
            () -> reader.getObjectLockConfiguration(ask -> ask.bucket(bucket)))
        .map(answer -> answer.objectLockConfiguration())
        .map(lock -> lock.rule())
        .map(rule -> rule.defaultRetention())
        .isPresent();
  }

  /** Deletes the versions that begin so, until {@code limit} have gone or no more will go. */
  long removeAll(String prefix, long limit) throws StoreFailure {
    long removed = 0;
    Set<ObjectIdentifier> before = Set.of();
    while (removed < limit) {
      List<ObjectIdentifier> found = first(prefix, (int) Math.min(PAGE, limit - removed));
      // A version that is listed again has not gone.
      removed -= found.stream().filter(before::contains).count();
      if (before.containsAll(found)) {
        break;
      }
      delete(found);
      removed += found.size();
      before = Set.copyOf(found);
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
    List<ObjectIdentifier> together = new ArrayList<>();
    for (ObjectIdentifier one : versions) {
      if (NOT_XML.matcher(one.key()).find()) {
        change(
            "DeleteObject",
            () ->
                s3.deleteObject(
                    ask -> ask.bucket(bucket).key(one.key()).versionId(one.versionId())));
      } else {
        together.add(one);
      }
    }
    if (!together.isEmpty()) {
      deleteTogether(together);
    }
  }

  /** A server with real folders removes one only if it is empty. The version makes no marker. */
  void deleteFolder(String folder) throws StoreFailure {
    delete(List.of(version(folder, "null")));
  }

  private void deleteTogether(List<ObjectIdentifier> versions) throws StoreFailure {
    DeleteObjectsResponse answer =
        change(
            "DeleteObjects",
            () ->
                s3.deleteObjects(
                    ask -> ask.bucket(bucket).delete(all -> all.objects(versions).quiet(true))));
    if (answer.errors().stream().anyMatch(one -> "InternalError".equals(one.code()))) {
      throw StoreFailure.unanswered(
          "DeleteObjects failed for " + answer.errors().size() + " versions (InternalError)");
    }
    if (!answer.errors().isEmpty()) {
      throw new StoreFailure(
          "the server refused to delete "
              + answer.errors().size()
              + " versions. Check the hubs' rights, and whether Object Lock keeps them");
    }
  }

  /** Whether a path that ends with a slash is a real folder, or an object that marks one. */
  boolean isFolder(String folder) throws StoreFailure {
    return rawHead(folder).isPresent();
  }

  private Optional<HeadObjectResponse> rawHead(String key) throws StoreFailure {
    AtomicBoolean forbidden = new AtomicBoolean();
    Supplier<HeadObjectResponse> request =
        () -> reader.headObject(ask -> ask.bucket(bucket).key(key));
    Optional<HeadObjectResponse> answer =
        unless(
            status -> {
              forbidden.set(status == 403);
              return status == 403 || status == 404;
            },
            "HeadObject",
            request);
    // AWS answers 403 for a missing object unless the keys may list the whole bucket.
    return forbidden.get()
            && objects(key, "", 1).items().stream().anyMatch(one -> one.key().equals(key))
        ? unless(Set.of(404), "HeadObject", request)
        : answer;
  }

  /** Like {@link #head}, but empty only if the object is surely absent. */
  Optional<Head> sureHead(String key) throws StoreFailure {
    return unlessAbsent(key, () -> head(key));
  }

  Optional<Head> head(String key) throws StoreFailure {
    Optional<HeadObjectResponse> answer = rawHead(key);
    // A server with real folders may answer for one as for an empty object.
    if (answer.filter(found -> requireNonNullElse(found.contentLength(), 1L) == 0).isPresent()
        && !key.endsWith("/")
        && isFolder(key + "/")
        && first(key, PAGE).stream().noneMatch(one -> one.key().equals(key))) {
      return Optional.empty();
    }
    return answer.map(
        found ->
            new Head(
                version(key, found.versionId()),
                found.eTag(),
                isPlaceholder(found.metadata()),
                isArchived(found)));
  }

  private static boolean isArchived(HeadObjectResponse object) {
    boolean cold =
        object.storageClass() == StorageClass.GLACIER
            || object.storageClass() == StorageClass.DEEP_ARCHIVE
            || object.archiveStatus() != null;
    return cold && !Strings.nullToEmpty(object.restore()).contains("ongoing-request=\"false\"");
  }

  /** Whether the object is there now. Erasures must go on in a bucket that takes no writes. */
  boolean leaveMarker(String key) {
    try {
      return head(key).isPresent() || (!locksNewObjects() && createPlaceholder(key).isPresent());
    } catch (StoreFailure e) {
      return false;
    }
  }

  /** Whether {@link #createPlaceholder} failed because the server says that the key is too long. */
  static boolean isTooLong(StoreFailure failure) {
    return failure.toString().endsWith("(KeyTooLongError)");
  }

  /** Gives the new placeholder's ETag, or nothing if the key is taken. */
  Optional<String> createPlaceholder(String key) throws StoreFailure {
    byte[] random = new byte[PLACEHOLDER_BYTES];
    RANDOM.nextBytes(random);
    Supplier<PutObjectResponse> put =
        () ->
            s3.putObject(
                ask ->
                    ask.bucket(bucket)
                        .key(key)
                        .ifNoneMatch("*")
                        .metadata(Map.of(PLACEHOLDER, "true")),
                RequestBody.fromBytes(random));
    return unless(Set.of(409, 412), "PutObject", put).map(PutObjectResponse::eTag);
  }

  /** Empty if the object has gone, is a placeholder, or has no byte at the offset. */
  Optional<ReadableStore.Part> read(String key, long offset, int bytes) throws StoreFailure {
    String range = "bytes=" + offset + "-" + (offset + bytes - 1);
    return get(
            key,
            () ->
                reader.getObject(
                    ask -> ask.bucket(bucket).key(key).range(range),
                    (answer, body) -> {
                      if (isPlaceholder(answer.metadata())) {
                        return Optional.<ReadableStore.Part>empty();
                      }
                      String got = answer.contentRange();
                      long size = Long.parseLong(got.substring(got.indexOf('/') + 1));
                      return Optional.of(
                          new ReadableStore.Part(
                              ByteString.copyFrom(body.readNBytes(bytes)), size, answer.eTag()));
                    }))
        .flatMap(part -> part);
  }

  /** Empty if the object is surely absent, or the range lies outside it. */
  private <T> Optional<T> get(String key, Supplier<T> request) throws StoreFailure {
    Supplier<Optional<T>> inRange =
        () -> {
          try {
            return Optional.of(request.get());
          } catch (SdkServiceException e) {
            if (e.statusCode() == 416) {
              return Optional.empty();
            }
            throw e;
          }
        };
    return unlessAbsent(key, () -> unless(Set.of(404), "GetObject", inRange)).flatMap(one -> one);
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

  /** Empty unless the object has that ETag. A range that lies outside the object is ignored. */
  Optional<ObjectStore.Content> open(String key, String tag, @Nullable String range)
      throws StoreFailure {
    ResponseInputStream<GetObjectResponse> body =
        get(key, () -> reader.getObject(ask -> ask.bucket(bucket).key(key).range(range)))
            .orElse(null);
    if (body == null) {
      return range == null ? Optional.empty() : open(key, tag, null);
    }
    if (!tag.equals(body.response().eTag())) {
      body.abort();
      return Optional.empty();
    }
    SdkHttpResponse answer = body.response().sdkHttpResponse();
    Map<String, String> headers = new HashMap<>();
    for (String name : CONTENT_HEADERS) {
      answer.firstMatchingHeader(name).ifPresent(value -> headers.put(name, value));
    }
    InputStream abortable =
        new FilterInputStream(body) {
          /** The library's own would first read all that is left. */
          @Override
          public void close() {
            body.abort();
          }
        };
    return Optional.of(new ObjectStore.Content(answer.statusCode(), headers, abortable));
  }

  private static boolean isPlaceholder(Map<String, String> metadata) {
    return metadata.keySet().stream().anyMatch(name -> Ascii.equalsIgnoreCase(name, PLACEHOLDER));
  }

  static ObjectIdentifier version(String key, String id) {
    return ObjectIdentifier.builder().key(Strings.nullToEmpty(key)).versionId(id).build();
  }

  private static String codeOf(SdkServiceException e) {
    return e instanceof AwsServiceException aws && aws.awsErrorDetails() != null
        ? Strings.nullToEmpty(aws.awsErrorDetails().errorCode())
        : "";
  }

  /**
   * A proxy or a gateway that has given up may have passed the request on. So only the server's own
   * refusal shows that a change will never be made.
   */
  private static boolean isRefusal(SdkServiceException e) {
    return switch (e.statusCode()) {
      case 501 -> true;
      case 503 -> codeOf(e).equals("SlowDown");
      default -> e.statusCode() >= 300 && e.statusCode() < 500 && e.statusCode() != 408;
    };
  }

  /** The server's code for an error tells more than its status does. */
  private static String explain(SdkServiceException e) {
    String code = codeOf(e);
    String hint =
        switch (code) {
          case "InvalidObjectState" -> "; " + ARCHIVED;
          case "RequestTimeTooSkewed" -> "; check the hubs' clocks";
          case "AuthorizationHeaderMalformed", "IllegalLocationConstraintException" ->
              "; check the region";
          default ->
              switch (e.statusCode()) {
                case 301, 307 -> "; check the region and the endpoint";
                case 400 -> code.isEmpty() ? "; check the region" : "";
                case 403 -> "; check the hubs' keys, rights and clocks";
                case 404 -> "; check the bucket's name";
                default -> "";
              };
        };
    return hint + (code.matches("[A-Za-z][A-Za-z0-9.]{0,59}") ? " (" + code + ")" : "");
  }

  private static <T> T call(String name, Supplier<T> request) throws StoreFailure {
    return unless(Set.of(), name, request).orElseThrow();
  }

  private static <T> T change(String name, Supplier<T> request) throws StoreFailure {
    return unless(status -> false, name, request, Predicate.not(S3Calls::isRefusal)).orElseThrow();
  }

  private static <T> Optional<T> unless(Set<Integer> statuses, String name, Supplier<T> request)
      throws StoreFailure {
    return unless(statuses::contains, name, request);
  }

  private static <T> Optional<T> unless(IntPredicate meansNothing, String name, Supplier<T> request)
      throws StoreFailure {
    return unless(meansNothing, name, request, answer -> false);
  }

  /** The library's own messages can quote a key, so none is passed on. */
  private static <T> Optional<T> unless(
      IntPredicate meansNothing,
      String name,
      Supplier<T> request,
      Predicate<SdkServiceException> mayStillRun)
      throws StoreFailure {
    try {
      return Optional.of(request.get());
    } catch (SdkServiceException e) {
      if (meansNothing.test(e.statusCode()) && !(e instanceof NoSuchBucketException)) {
        return Optional.empty();
      }
      String what = name + " answered " + e.statusCode() + explain(e);
      throw mayStillRun.test(e) ? StoreFailure.unanswered(what) : new StoreFailure(what);
    } catch (ApiCallTimeoutException e) {
      throw new StoreFailure(
          name + " got no answer within " + TIMEOUT.toSeconds() + " s", /* timedOut= */ true);
    } catch (SdkException e) {
      throw StoreFailure.ofBrokenCall(name, e, "got an answer that was cut short or malformed");
    }
  }
}
