package dev.cenotaph.hub.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.cenotaph.protocol.StoreLevel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Against a stand-in that lists one key a page, as S3 may, and that can ask to slow down. */
class BusyBucketTest {
  private final NavigableSet<String> keys = new ConcurrentSkipListSet<>();
  private final AtomicInteger toThrottle = new AtomicInteger();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
    IntStream.range(10, 25).forEach(i -> keys.add("people/cus-" + i + "/scan"));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void nothingCountsAsZeroUntilOneHubHasSeenTheWholePrefix() throws IOException {
    Bucket bucket = open();

    assertThatIOException().isThrownBy(() -> count(bucket)).withMessageContaining("still looking");
    assertThat(count(bucket)).isZero();
    assertThat(count(open())).as("after a restart").isZero();
  }

  @Test
  void theLastPageCanShowThatThePrefixIsTooShort() throws IOException {
    keys.add("people/users/ann/scan");

    for (Bucket bucket : List.of(open(), open())) {
      assertThatIOException()
          .isThrownBy(() -> count(bucket))
          .withMessageContaining("still looking");
      assertThatIOException().isThrownBy(() -> count(bucket)).withMessageContaining("deeper than");
    }
  }

  @Test
  void aMarkerIsNeitherTrustedNorLeftOnceAWalkHasMetAFolderOfFolders() throws IOException {
    keys.add("people/.cenotaph-flat");
    keys.add("people/a/ann/scan");

    assertThatIOException().isThrownBy(() -> count(open())).withMessageContaining("still looking");
    assertThat(keys).doesNotContain("people/.cenotaph-flat");
  }

  @Test
  void aReadRidesOutThrottling() throws IOException {
    toThrottle.set(2);

    assertThat(open().tag(BucketFixture.first("cus-10"), "scan")).isPresent();
  }

  private static long count(Bucket bucket) throws IOException {
    return bucket.countThrough(List.of(BucketFixture.first("ann"))).get(0);
  }

  private Bucket open() throws IOException {
    return BucketFixture.open(
        TestS3.settings("files", server.getAddress().getPort()), StoreLevel.FENCED);
  }

  private void answer(HttpExchange call) throws IOException {
    try (call) {
      String body = new String(call.getRequestBody().readAllBytes(), UTF_8);
      call.getResponseHeaders().add("ETag", "1");
      String key = call.getRequestURI().getPath().replaceFirst("/files/?", "");
      if (toThrottle.getAndDecrement() > 0) {
        call.sendResponseHeaders(503, -1);
      } else if (call.getRequestMethod().equals("POST")) {
        keys.removeIf(one -> body.contains(">" + one + "<"));
        call.sendResponseHeaders(200, -1);
      } else if (call.getRequestMethod().equals("GET")) {
        byte[] xml = listing(call.getRequestURI().getQuery()).getBytes(UTF_8);
        call.sendResponseHeaders(200, xml.length);
        call.getResponseBody().write(xml);
      } else {
        if (call.getRequestMethod().equals("PUT")) {
          keys.add(key);
        }
        call.sendResponseHeaders(key.isEmpty() || keys.contains(key) ? 200 : 404, -1);
      }
    }
  }

  private String listing(String query) {
    Map<String, String> asked =
        Splitter.on('&')
            .withKeyValueSeparator('=')
            .split(query.replaceFirst("^(versions|object-lock)\\b", "$1="));
    List<String> left =
        keys.tailSet(asked.getOrDefault("key-marker", ""), false).stream()
            .filter(key -> key.startsWith(asked.getOrDefault("prefix", "")))
            .toList();
    boolean versions = asked.containsKey("versions");
    String entry =
        "<%1$s><Key>%%1$s</Key></%1$s><NextKeyMarker>%%1$s</NextKeyMarker>"
            .formatted(versions ? "Version" : "Contents");
    return "<Result><IsTruncated>%s</IsTruncated>%s</Result>"
        .formatted(
            versions && left.size() > 1,
            left.stream().limit(1).map(entry::formatted).collect(joining()));
  }
}
