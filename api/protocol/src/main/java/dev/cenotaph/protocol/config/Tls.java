package dev.cenotaph.protocol.config;

/** A node's TLS material as PEM text: the cluster's CA, its own certificate and its PKCS#8 key. */
public record Tls(String caPem, String certificatePem, String keyPem) {
  @Override
  public String toString() {
    return "Tls[hidden]";
  }
}
