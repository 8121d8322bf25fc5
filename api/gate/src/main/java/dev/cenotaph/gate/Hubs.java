package dev.cenotaph.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Posts to one hub after another until one gives a final answer. Thread-safe. */
final class Hubs {
  /** Misdirected, overloaded, or not known to have happened. */
  private static final Set<Integer> TRY_AGAIN = Set.of(421, 429, 502, 503, 504);

  /**
   * The first round gives up early on a hub that hangs. Later ones outlast a hub's own deadline.
   */
  private static final long FIRST_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long PATIENCE_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long LONGEST_PAUSE_MS = 500;

  private final List<URI> urls;
  private final String authorization;
  private final Duration timeout;
  private final HttpClient http;

  /** The hub that is asked first. It changes only when that one fails. */
  private final AtomicInteger current;

  Hubs(List<URI> urls, String token, @Nullable String caPem, Duration timeout) {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("Give the address of at least one hub");
    }
    // The HTTP client's own error would quote the token.
    if (!token.strip().matches("[!-~]+")) {
      throw new IllegalArgumentException("The token must be printable ASCII with no space");
    }
    this.urls = List.copyOf(urls);
    this.timeout = timeout;
    authorization = "Bearer " + token.strip();
    current = new AtomicInteger(ThreadLocalRandom.current().nextInt(urls.size()));
    HttpClient.Builder client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (caPem == null ? client : client.sslContext(trusting(caPem))).build();
  }

  Duration timeout() {
    return timeout;
  }

  byte[] call(String path, byte[] body) {
    return call(path, body, timeout);
  }

  /** It never takes longer than the gate's own timeout. */
  byte[] call(String path, byte[] body, Duration within) {
    long deadline = System.nanoTime() + Math.min(timeout.toNanos(), within.toNanos());
    try {
      for (int tries = 1; ; tries++) {
        long patience = tries <= urls.size() ? FIRST_PATIENCE_NANOS : PATIENCE_NANOS;
        try {
          return post(path, body, Math.min(patience, deadline - System.nanoTime()));
        } catch (GateException e) {
          long pauseMs = tries % urls.size() == 0 ? Math.min(LONGEST_PAUSE_MS, 25L * tries) : 0;
          if (!e.temporary()
              || deadline - System.nanoTime() <= TimeUnit.MILLISECONDS.toNanos(pauseMs)) {
            throw e;
          }
          Thread.sleep(ThreadLocalRandom.current().nextLong(pauseMs / 2, pauseMs + 1));
        }
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  void once(String path, byte[] body) {
    try {
      post(path, body, FIRST_PATIENCE_NANOS);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** Tries each hub once, for as long as there is time. */
  byte[] round(String path, byte[] body, Duration within) {
    long deadline = System.nanoTime() + within.toNanos();
    try {
      for (int left = urls.size(); ; left--) {
        try {
          return post(path, body, (deadline - System.nanoTime()) / left);
        } catch (GateException e) {
          if (left == 1 || !e.temporary()) {
            throw e;
          }
        }
      }
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  static GateException interrupted() {
    Thread.currentThread().interrupt();
    return new GateException(503, "The call to the gate was interrupted");
  }

  private byte[] post(String path, byte[] body, long patienceNanos) throws InterruptedException {
    int asked = current.get();
    URI hub = urls.get(asked);
    HttpRequest request =
        HttpRequest.newBuilder(hub.resolve(path))
            .header("Authorization", authorization)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    // A request's own timeout would end at the answer's headers.
    Future<HttpResponse<byte[]>> sent =
        http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    String why;
    try {
      HttpResponse<byte[]> response = sent.get(patienceNanos, TimeUnit.NANOSECONDS);
      int status = response.statusCode();
      if (status == 200) {
        return response.body();
      }
      why = "answered " + status + ": " + GateJson.detail(response.body());
      if (!TRY_AGAIN.contains(status)) {
        throw new GateException(status, hub + " " + why);
      }
    } catch (ExecutionException e) {
      why = "failed: " + e.getCause();
    } catch (TimeoutException e) {
      why = "did not answer in time";
    } finally {
      sent.cancel(true);
    }
    current.compareAndSet(asked, (asked + 1) % urls.size());
    throw new GateException(503, "No hub gave a verdict. The last, " + hub + ", " + why);
  }

  private static SSLContext trusting(String caPem) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate one :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(caPem.getBytes(UTF_8)))) {
        anchors.setCertificateEntry("ca-" + anchors.size(), one);
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(anchors);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("The certificate authority's PEM cannot be read", e);
    }
  }
}
