package dev.cenotaph.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.launcher.CaChange.OwnCa;
import dev.cenotaph.launcher.CaChange.Step;
import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.Tls;
import dev.cenotaph.protocol.config.Trust;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CaChangeTest {
  @TempDir Path dir;
  private KeysFile keys;
  private LiveTls node;

  @BeforeEach
  void start() throws IOException {
    keys = new KeysFile(1, CaChange.NONE.first("id"), null, null, Map.of(), null);
    node = LiveTls.of(material());
  }

  @Test
  void aRunningNodeFollowsTheThreeSteps() throws IOException {
    X509Certificate first = node.trusted().get(0);

    node.replace(after(Step.TRUST));
    assertThat(node.trusted()).hasSize(2);
    assertThat(node.certificate().getIssuerX500Principal())
        .isEqualTo(first.getSubjectX500Principal());
    node.replace(after(Step.SWITCH));
    assertThat(node.trusted()).hasSize(2);
    node.replace(after(Step.FINISH));
    assertThat(node.trusted()).hasSize(1).doesNotContain(first);
  }

  @Test
  void aNodesOwnClientTrustsAPeerUnderTheNewCa() throws Exception {
    Tls first = material();
    SSLContext client = Trust.live(first);
    for (Step step : List.of(Step.TRUST, Step.SWITCH, Step.FINISH)) {
      LiveTls.of(first).replace(after(step));
    }
    SSLContext peer = SSLContext.getInstance("TLS");
    peer.init(new KeyManager[] {LiveTls.of(material()).keys()}, null, null);
    InetAddress here = InetAddress.getLoopbackAddress();
    try (var listener = new ServerSocket(0, 1, here);
        var out = new Socket(here, listener.getLocalPort());
        var in = listener.accept()) {
      out.setSoTimeout(60_000);
      var caller =
          (SSLSocket)
              client.getSocketFactory().createSocket(out, "a.example", out.getPort(), false);
      var called = (SSLSocket) peer.getSocketFactory().createSocket(in, null, false);
      new Thread(called::getSession).start();
      caller.startHandshake();
      assertThat(caller.getSession().getPeerPrincipal().getName()).contains("kv-0");
    }
  }

  @Test
  void aNodeThatHasMissedAStepKeepsWhatItHas() throws IOException {
    Tls trusting = after(Step.TRUST);
    assertRefused(after(Step.SWITCH), "skips a step");

    node.replace(trusting);
    assertRefused(after(Step.FINISH), "skips a step");
  }

  @Test
  void materialThatNoPeerWouldAcceptIsRefused() throws IOException {
    Tls renewed = material();
    assertRefused(keys.ca().certify("kv-1", "a.example", keys.trustedPem()), "another node");
    assertRefused(keys.ca().certify("kv-0", "b.example", keys.trustedPem()), "or address");
    assertRefused(
        new Tls(renewed.caPem(), renewed.certificatePem(), material().keyPem()), "its key");
    assertRefused(new Tls(renewed.caPem(), renewed.certificatePem(), "half a fi"), "cannot use");
  }

  @Test
  void theStepsComeInOrderAndAChangeCanBeGivenUp() throws IOException {
    String before = keys.trustedPem();
    assertThatIllegalArgumentException().isThrownBy(() -> after(Step.SWITCH));
    after(Step.TRUST);
    assertThatIllegalArgumentException().isThrownBy(() -> after(Step.TRUST));
    after(Step.FINISH);

    assertThat(keys.trustedPem()).isEqualTo(before);
  }

  @Test
  void aCompanysCaTakesOverIfItCanSign() throws IOException {
    CertificateAuthority company = CertificateAuthority.create("company");
    Tls leaf = material();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> trust(company.certificatePem(), leaf.keyPem()))
        .withMessageContaining("is not the RSA or elliptic-curve key");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> trust(leaf.certificatePem(), leaf.keyPem()))
        .withMessageContaining("is no CA's certificate");

    trust(company.certificatePem(), company.keyPem());
    node.replace(material());
    node.replace(after(Step.SWITCH));
    assertThat(node.certificate().getIssuerX500Principal().getName()).endsWith("company");
  }

  @Test
  void aKeyMayFollowTheNameOfItsCurve() throws IOException {
    CertificateAuthority company = CertificateAuthority.create("company");
    String curve = "-----BEGIN EC PARAMETERS-----\nBggqhkjOPQMBBw==\n-----END EC PARAMETERS-----\n";

    trust(company.certificatePem(), curve + company.keyPem());

    assertThat(keys.trustedPem()).contains(company.certificatePem());
  }

  private void trust(String certificatePem, String keyPem) throws IOException {
    var own =
        new OwnCa(
            Files.writeString(dir.resolve("ca.pem"), certificatePem),
            Files.writeString(dir.resolve("ca.key"), keyPem));
    keys = new CaChange(Step.TRUST, own).after(keys, "id");
  }

  private Tls after(Step step) throws IOException {
    keys = new CaChange(step, null).after(keys, "id");
    return material();
  }

  private Tls material() throws IOException {
    return keys.ca().certify("kv-0", "a.example", keys.trustedPem());
  }

  private void assertRefused(Tls material, String why) {
    X509Certificate before = node.certificate();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> node.replace(material))
        .withMessageContaining(why);
    assertThat(node.certificate()).isEqualTo(before);
  }
}
