package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** Makes TLS connections trust the given certificate authorities, and no other. */
public final class Trust {
  private Trust() {}

  public static SSLContext only(String caPem) {
    try {
      KeyStore anchors = KeyStore.getInstance(KeyStore.getDefaultType());
      anchors.load(null, null);
      for (Certificate ca :
          CertificateUtils.getX509Certificates(
              new ByteArrayInputStream(caPem.getBytes(US_ASCII)))) {
        anchors.setCertificateEntry("cluster-" + anchors.size(), ca);
      }
      checkArgument(anchors.size() > 0, "The CA's PEM text has no certificate");
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);
      return trusting(trust.getTrustManagers());
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("Cannot read the CA's PEM text: " + e.getMessage(), e);
    }
  }

  /** For a node. It follows a change of the CA. */
  public static SSLContext live(Tls first) {
    return trusting(LiveTls.of(first).trust());
  }

  private static SSLContext trusting(TrustManager... managers) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, managers, null);
      return tls;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("This JVM has no TLS", e);
    }
  }
}
