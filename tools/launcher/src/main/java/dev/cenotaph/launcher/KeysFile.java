package dev.cenotaph.launcher;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import dev.cenotaph.protocol.Formats;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code keys.json}: the secrets that are needed to create a node of the cluster. No host's bundle
 * holds it.
 *
 * @param ca signs the nodes' certificates
 * @param nextCa is trusted already, and is to sign them next
 * @param formerCaPem signed them before, and is still trusted
 * @param sealKey null in an older file of a cluster from before 0.3.0
 */
record KeysFile(
    int format,
    CertificateAuthority ca,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CertificateAuthority nextCa,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String formerCaPem,
    Map<String, String> nodeTokens,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String sealKey) {
  static final int FORMAT = 1;

  KeysFile {
    Formats.check(format, FORMAT);
    checkArgument(ca != null && nodeTokens != null, "it needs \"ca\" and \"node_tokens\"");
    checkArgument(ca.works(), "\"ca\" needs a \"certificate_pem\" and its own \"key_pem\"");
    checkArgument(
        nextCa == null || nextCa.works(),
        "\"next_ca\" needs a \"certificate_pem\" and its own \"key_pem\"");
    nodeTokens.forEach(
        (node, token) ->
            checkArgument(token != null && token.matches("[!-~]+"), "%s has no valid token", node));
    checkArgument(sealKey == null || !sealKey.isEmpty(), "\"seal_key\" cannot be empty");
  }

  /** Every CA that nodes and clients must trust. */
  String trustedPem() {
    return ca.certificatePem()
        + (nextCa == null ? "" : nextCa.certificatePem())
        + Strings.nullToEmpty(formerCaPem);
  }

  KeysFile with(
      CertificateAuthority signer,
      @Nullable CertificateAuthority next,
      @Nullable String formerPem) {
    return new KeysFile(format, signer, next, formerPem, nodeTokens, sealKey);
  }

  static Path in(Path dir) {
    return dir.resolve("keys.json");
  }

  @Override
  public String toString() {
    return "KeysFile[hidden]";
  }
}
