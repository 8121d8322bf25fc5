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
import javax.net.ssl.TrustManagerFactory;

/** Makes HTTPS calls trust the cluster's own certificate authorities, and no other. */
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
      checkArgument(anchors.size() > 0, "ca_pem in cluster.json has no certificate");
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(anchors);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException(
          "Cannot read ca_pem in cluster.json: " + e.getMessage(), e);
    }
  }
}
