package dev.cenotaph.hub.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** A real versioned bucket, some of whose answers are replaced by those of a server in trouble. */
class FalteringBucketTest extends BucketFixture {
  private static final String SCAN = "people/ann/scan";
  private static final String LIST_VERSIONS = "GET .*[?&]versions.*";
  private static final String DELETE = "POST .*";
  private static final String NO_VERSIONS = "<Result><IsTruncated>false</IsTruncated></Result>";

  private interface Answer {
    /** Null lets the request through. */
    @Nullable HttpExecuteResponse to(HttpExecuteRequest request) throws IOException;
  }

  /** By a pattern of the request's method and URL. */
  private final Map<String, Answer> replaced = new ConcurrentHashMap<>();

  private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(4);
  private final SdkHttpClient real = S3Access.connect(S3Calls.TIMEOUT);

  @AfterEach
  void stop() {
    threads.shutdownNow();
    real.close();
  }

  @ParameterizedTest
  @CsvSource({
    "500,InternalError,true",
    "502,,true",
    "503,,true",
    "504,,true",
    "503,SlowDown,false",
    "403,AccessDenied,false"
  })
  void onlyTheServersOwnRefusalShowsThatADeletionHasEnded(
      int status, @Nullable String code, boolean mayStillRun) {
    Bucket bucket = faltering();
    server.plant(name, SCAN, "x");
    replaced.put(DELETE, request -> answer(status, code == null ? "" : error(code)));

    assertThatThrownBy(() -> bucket.removeThrough(List.of(first("ann")), 100))
        .isInstanceOfSatisfying(
            StoreFailure.class, e -> assertThat(e.mayStillRun()).isEqualTo(mayStillRun));
  }

  @Test
  void aListedObjectIsNotTakenForAbsentOnTheWordOfA404() throws IOException {
    Bucket bucket = faltering();
    server.plant(name, SCAN, "x");
    server.plant(name, SCAN + "-sorts-before-its-versions", "");
    String tag = bucket.tag(first("ann"), "scan").orElseThrow();
    AtomicInteger looks = new AtomicInteger();
    replaced.put(LIST_VERSIONS, request -> answer(200, NO_VERSIONS));
    replaced.put(
        "(GET|HEAD) .*" + SCAN,
        request -> looks.incrementAndGet() % 2 == 1 ? answer(404, "") : null);

    assertThat(bucket.tag(first("ann"), "scan")).contains(tag);
    assertThat(bucket.names(first("ann"), "").items()).hasSize(2);
    assertThat(bucket.part("ann", "ann/scan", 0)).isPresent();
    bucket.open(first("ann"), "scan", tag, null).orElseThrow().body().close();
    replaced.remove(LIST_VERSIONS);
    assertThat(exported(bucket, "ann")).hasSize(2);

    replaced.put("(GET|HEAD) .*" + SCAN, request -> answer(404, ""));
    assertThatIOException()
        .isThrownBy(() -> exported(bucket, "ann"))
        .withMessageContaining("cannot find");
  }

  @Test
  void aDeletionIsNotConfirmedByCallsThatFailSilently() throws IOException {
    Bucket bucket = faltering();
    server.plant(name, SCAN, "old");
    server.plant(name, SCAN, "new");
    replaced.put(LIST_VERSIONS, request -> answer(200, NO_VERSIONS));
    replaced.put("HEAD .*" + SCAN, request -> answer(404, ""));
    replaced.put(DELETE, request -> answer(200, "<DeleteResult/>"));
    assertThatIOException().isThrownBy(() -> bucket.delete(first("ann"), "scan"));

    replaced.remove(DELETE);
    bucket.delete(first("ann"), "scan");

    assertThat(server.keys(name, SCAN)).isEmpty();
  }

  @Test
  void theNewestVersionStaysWhileAnOlderOneCannotBeDeleted() throws IOException {
    Bucket bucket = faltering();
    server.plant(name, SCAN, "replaced");
    String stuck = versions().get(0);
    server.plant(name, SCAN, "right");
    var tag = bucket.tag(first("ann"), "scan");
    replaced.put(
        DELETE,
        request -> {
          String asked =
              new String(
                  request.contentStreamProvider().orElseThrow().newStream().readAllBytes(), UTF_8);
          versions().stream()
              .filter(id -> asked.contains(id) && !id.equals(stuck))
              .forEach(
                  id -> server.raw.deleteObject(ask -> ask.bucket(name).key(SCAN).versionId(id)));
          return answer(200, "<DeleteResult>" + error("InternalError") + "</DeleteResult>");
        });

    assertThatThrownBy(() -> bucket.delete(first("ann"), "scan")).hasMessageNotContaining("rights");

    assertThat(bucket.tag(first("ann"), "scan")).isEqualTo(tag);
  }

  /** A page may be as short as the server likes. */
  @Test
  void aDeletionGoesOnPastADeleteMarker() throws IOException {
    Bucket bucket = faltering();
    IntStream.range(0, 3).forEach(i -> server.plant(name, SCAN, "old"));
    server.raw.deleteObject(ask -> ask.bucket(name).key(SCAN));
    server.plant(name, SCAN, "new");
    String newest = versions().get(0);
    String page =
        "<Result><IsTruncated>true</IsTruncated><NextKeyMarker>%1$s</NextKeyMarker><NextVersionIdMarker>%2$s</NextVersionIdMarker><Version><Key>%1$s</Key><VersionId>%2$s</VersionId><IsLatest>true</IsLatest><Size>3</Size></Version></Result>"
            .formatted(SCAN, newest);
    replaced.put(
        LIST_VERSIONS,
        request ->
            versions().contains(newest)
                    && !request.httpRequest().rawQueryParameters().containsKey("key-marker")
                ? answer(200, page)
                : null);
    // SeaweedFS steps over the marker, where S3 would answer so.
    replaced.put("HEAD .*" + SCAN, request -> answer(404, ""));

    bucket.delete(first("ann"), "scan");

    assertThat(server.keys(name, SCAN)).isEmpty();
  }

  @Test
  void throttlingIsNotBlamedOnALongName() throws IOException {
    Bucket bucket = faltering();
    store(bucket, first("ann"), "scan");
    replaced.put("PUT .*", request -> answer(503, error("SlowDown")));

    assertThatIOException()
        .isThrownBy(() -> bucket.reserve(first("ann"), "x".repeat(300)))
        .withMessageContaining("SlowDown");
  }

  private List<String> versions() {
    return server.raw.listObjectVersions(ask -> ask.bucket(name).prefix(SCAN)).versions().stream()
        .map(ObjectVersion::versionId)
        .toList();
  }

  private Bucket faltering() {
    BucketSettings settings = server.createBucket(name, true);
    SdkHttpClient http =
        new SdkHttpClient() {
          @Override
          public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            return new ExecutableHttpRequest() {
              @Override
              public HttpExecuteResponse call() throws IOException {
                return send(request);
              }

              @Override
              public void abort() {}
            };
          }

          @Override
          public void close() {}
        };
    return new Bucket(
        new S3Calls(settings, http, threads),
        settings,
        new SideBySide(threads),
        StoreLevel.FENCED,
        List::of);
  }

  private HttpExecuteResponse send(HttpExecuteRequest request) throws IOException {
    String line = request.httpRequest().method() + " " + request.httpRequest().getUri();
    for (var one : replaced.entrySet()) {
      HttpExecuteResponse answer = line.matches(one.getKey()) ? one.getValue().to(request) : null;
      if (answer != null) {
        return answer;
      }
    }
    return real.prepareRequest(request).call();
  }

  private static String error(String code) {
    return "<Error><Code>" + code + "</Code></Error>";
  }

  private static HttpExecuteResponse answer(int status, String body) {
    return HttpExecuteResponse.builder()
        .response(SdkHttpResponse.builder().statusCode(status).build())
        .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body.getBytes(UTF_8))))
        .build();
  }
}
