package dev.cenotaph.authority.webhooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import dev.cenotaph.protocol.config.Trust;
import dev.cenotaph.protocol.config.Webhook;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Signs and posts messages to one configured address, and nowhere else. */
final class Sender {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration LONGEST_REST = Duration.ofHours(1);
  private static final Duration OVERLOADED_REST = Duration.ofSeconds(5);
  private static final Set<Integer> OVERLOADED = Set.of(429, 502, 504);
  private static final int UNAVAILABLE = 503;
  private static final int GONE = 410;

  /**
   * How an attempt ended.
   *
   * @param error null if the message was accepted
   * @param rest how long the endpoint asks to be left alone
   * @param up whether the endpoint judged this message, and so may judge the next differently
   * @param gone whether the endpoint says that it wants no more messages
   */
  record Result(@Nullable String error, Duration rest, boolean up, boolean gone) {
    Result(@Nullable String error, Duration rest, boolean up) {
      this(error, rest, up, /* gone= */ false);
    }
  }

  private final Webhook endpoint;
  private final String clusterId;
  private final HttpClient http;

  Sender(Webhook endpoint, String clusterId) {
    this.endpoint = endpoint;
    this.clusterId = clusterId;
    HttpClient.Builder client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NEVER)
            .connectTimeout(TIMEOUT);
    Optional.ofNullable(endpoint.caPem()).map(Trust::only).ifPresent(client::sslContext);
    http = client.build();
  }

  /** The future does not fail. */
  CompletableFuture<Result> send(Message message) {
    String id = message.id(clusterId);
    String timestamp = Long.toString(Instant.now().getEpochSecond());
    String body = message.body();
    String signatures =
        endpoint.secrets().stream()
            .map(secret -> sign(secret, String.join(".", id, timestamp, body)))
            .collect(Collectors.joining(" "));
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(endpoint.url()))
            .header("content-type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", timestamp)
            .header("webhook-signature", signatures)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    CompletableFuture<HttpResponse<Void>> call =
        http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    // A request's own timeout ends with the headers, and a body can be endless.
    return call.thenApply(Sender::judge)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              call.cancel(true);
              return new Result(
                  "No answer: " + Throwables.getRootCause(failure), Duration.ZERO, false);
            });
  }

  private static String sign(String secret, String content) {
    byte[] mac = Hashing.hmacSha256(Webhook.key(secret)).hashString(content, UTF_8).asBytes();
    return "v1," + Base64.getEncoder().encodeToString(mac);
  }

  /** The header has seconds or a date. Empty if it has neither. */
  static Optional<Duration> retryAfter(String header, Instant now) {
    if (header.matches("[0-9]{1,9}")) {
      return Optional.of(Duration.ofSeconds(Long.parseLong(header)));
    }
    try {
      Instant until = DateTimeFormatter.RFC_1123_DATE_TIME.parse(header, Instant::from);
      return Optional.of(Comparators.max(Duration.between(now, until), Duration.ZERO));
    } catch (DateTimeParseException e) {
      return Optional.empty();
    }
  }

  private static Result judge(HttpResponse<Void> response) {
    int status = response.statusCode();
    if (status / 100 == 2) {
      return new Result(null, Duration.ZERO, true);
    }
    if (status == GONE) {
      return new Result(
          "Status 410: the endpoint is gone. Remove the webhook, or mend it",
          Duration.ZERO,
          /* up= */ false,
          /* gone= */ true);
    }
    Duration rest =
        response
            .headers()
            .firstValue("retry-after")
            .flatMap(header -> retryAfter(header, Instant.now()))
            .orElse(OVERLOADED.contains(status) ? OVERLOADED_REST : Duration.ZERO);
    boolean up = status != UNAVAILABLE && !OVERLOADED.contains(status);
    return new Result("Status " + status, Comparators.min(rest, LONGEST_REST), up);
  }
}
