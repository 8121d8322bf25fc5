package dev.cenotaph.http;

import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.protocol.config.Grants;
import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.Tls;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** While the node runs, takes up the TLS material and other nodes' tokens in a new node.json. */
final class CertificateWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CertificateWatch.class);
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final ThreadLoop loop = new ThreadLoop("certificates");
  private final Path file;
  private final LiveTls live;
  private final Grants grants;
  private Tls inUse;
  private List<?> seen = List.of();
  private volatile @Nullable String refusal;

  private CertificateWatch(Path file, Tls first, Grants grants, MeterRegistry meters) {
    this.grants = grants;
    this.file = file;
    inUse = first;
    live = LiveTls.of(first);
    Gauge.builder(
            "cenotaph.certificate.expiry.seconds",
            () -> live.certificate().getNotAfter().toInstant().getEpochSecond())
        .description("When the certificate that this node shows expires, as a Unix time.")
        .register(meters);
    Gauge.builder("cenotaph.certificate.trusted.cas", () -> live.trusted().size())
        .description("How many CAs this node trusts. It is 2 while the CA is being changed.")
        .register(meters);
    Gauge.builder("cenotaph.certificate.refused", () -> refusal == null ? 0 : 1)
        .description("1 if this node has refused the TLS material that is now in its node.json.")
        .register(meters);
    loop.schedule(INTERVAL, this::look);
  }

  /** Null for a node without TLS. */
  static @Nullable CertificateWatch of(Node node, Path file) {
    Tls first = node.config().tls();
    return first == null ? null : new CertificateWatch(file, first, node.grants(), node.meters());
  }

  private void look() {
    loop.schedule(INTERVAL, this::look);
    try {
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      List<?> version = Arrays.asList(now.fileKey(), now.lastModifiedTime(), now.size());
      if (refusal != null || !version.equals(seen)) {
        seen = version;
        NodeConfig found = NodeConfig.read(file);
        takeUp(found.tls());
        grants.admitNewNodeTokens(found.grants());
        refusal = null;
      }
    } catch (IOException | RuntimeException e) {
      // The file may be half copied, so it is read again until it passes.
      String why = String.valueOf(e.getMessage());
      if (!why.equals(refusal)) {
        LOG.error("Keeping the present certificate, and refusing {}: {}", file, why);
      }
      refusal = why;
    }
  }

  private void takeUp(@Nullable Tls found) {
    if (found == null) {
      throw new IllegalArgumentException("it has no certificate");
    }
    if (!found.equals(inUse)) {
      live.replace(found);
      inUse = found;
      LOG.info(
          "Now showing a certificate from {}, and trusting {} CAs",
          live.certificate().getIssuerX500Principal(),
          live.trusted().size());
    }
  }

  @Override
  public void close() {
    loop.close();
  }
}
