package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.grpc.util.AdvancedTlsX509KeyManager;
import io.grpc.util.AdvancedTlsX509TrustManager;
import io.grpc.util.CertificateUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/**
 * A node's key, certificate and trusted CAs, which can be replaced while it runs. Every port and
 * channel asks here at each handshake. Connections that are open stay open. Thread-safe.
 */
public final class LiveTls {
  /** A node's process has one entry, which lets all that have its configuration share it. */
  private static final Map<Tls, LiveTls> BY_FIRST_MATERIAL = new ConcurrentHashMap<>();

  private record Parsed(List<X509Certificate> chain, PrivateKey key, List<X509Certificate> cas) {
    static Parsed of(Tls tls) throws GeneralSecurityException, IOException {
      var parsed =
          new Parsed(
              List.of(CertificateUtils.getX509Certificates(pem(tls.certificatePem()))),
              CertificateUtils.getPrivateKey(pem(tls.keyPem())),
              List.of(CertificateUtils.getX509Certificates(pem(tls.caPem()))));
      checkArgument(!parsed.chain.isEmpty() && !parsed.cas.isEmpty(), "a certificate is missing");
      return parsed;
    }

    X509Certificate own() {
      return chain.get(0);
    }
  }

  private final AdvancedTlsX509KeyManager keys = new AdvancedTlsX509KeyManager();
  private final AdvancedTlsX509TrustManager trust;
  private Parsed current;

  private LiveTls(Parsed first) throws GeneralSecurityException, IOException {
    trust = AdvancedTlsX509TrustManager.newBuilder().build();
    current = first;
    install(first);
  }

  /** For the material that the process started with, even after that has been replaced. */
  public static LiveTls of(Tls first) {
    return BY_FIRST_MATERIAL.computeIfAbsent(
        first,
        material -> {
          try {
            return new LiveTls(Parsed.of(material));
          } catch (GeneralSecurityException | IOException e) {
            throw unreadable(e);
          }
        });
  }

  public KeyManager keys() {
    return keys;
  }

  /** It also checks a server's name. */
  public TrustManager trust() {
    return trust;
  }

  public synchronized X509Certificate certificate() {
    return current.own();
  }

  public synchronized List<X509Certificate> trusted() {
    return current.cas;
  }

  /**
   * Throws {@link IllegalArgumentException}, and changes nothing, if other nodes would refuse the
   * new material. A mistake would otherwise show only as connections broke, perhaps on all nodes at
   * once.
   */
  public synchronized void replace(Tls material) {
    try {
      Parsed next = Parsed.of(material);
      X509Certificate own = next.own();
      checkArgument(
          own.getSubjectX500Principal().equals(certificate().getSubjectX500Principal())
              && Objects.equals(names(own), names(certificate())),
          "its certificate is for another node or address");
      checkArgument(signs(next.key, own), "its key is not its certificate's");
      own.checkValidity();
      checkArgument(issuedByOneOf(next.cas, own), "no CA that it lists has signed its certificate");
      checkArgument(
          issuedByOneOf(current.cas, own) && issuedByOneOf(next.cas, certificate()),
          "it skips a step in changing the CA, so the other nodes and this one might not trust each other");
      install(next);
      current = next;
    } catch (GeneralSecurityException | IOException e) {
      throw unreadable(e);
    }
  }

  private void install(Parsed material) throws GeneralSecurityException, IOException {
    trust.updateTrustCredentials(material.cas.toArray(X509Certificate[]::new));
    keys.updateIdentityCredentials(material.chain.toArray(X509Certificate[]::new), material.key);
  }

  private static List<List<?>> names(X509Certificate certificate) throws CertificateException {
    return List.copyOf(
        Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of()));
  }

  private static boolean signs(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature trial = Signature.getInstance(signatureFor(key));
    trial.initSign(key);
    byte[] signed = trial.sign();
    trial.initVerify(certificate.getPublicKey());
    return trial.verify(signed);
  }

  /** The name of the algorithm with which an RSA or elliptic-curve key signs. */
  public static String signatureFor(PrivateKey key) {
    return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
  }

  private static boolean issuedByOneOf(List<X509Certificate> cas, X509Certificate certificate) {
    return cas.stream().anyMatch(ca -> issued(ca, certificate));
  }

  private static boolean issued(X509Certificate ca, X509Certificate certificate) {
    try {
      certificate.verify(ca.getPublicKey());
      return true;
    } catch (GeneralSecurityException another) {
      return false;
    }
  }

  private static IllegalArgumentException unreadable(Exception cause) {
    return new IllegalArgumentException(
        "cannot use the TLS material: " + cause.getMessage(), cause);
  }

  private static InputStream pem(String text) {
    return new ByteArrayInputStream(text.getBytes(US_ASCII));
  }
}
