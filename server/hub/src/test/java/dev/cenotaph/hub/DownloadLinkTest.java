package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import org.junit.jupiter.api.Test;

class DownloadLinkTest {
  private static final HashFunction SIGNER = Hashing.hmacSha256(new byte[] {1});
  private static final DownloadLink LINK =
      new DownloadLink("files", new Folder("ann", 3), "scan", "tag", 100);

  @Test
  void aLinkHoldsOnlyForItsStoreAndKeyUntilItExpires() {
    String text = LINK.signedBy(SIGNER);

    assertThat(DownloadLink.verified(text, SIGNER, "files", 99)).isEqualTo(LINK);
    assertRefused(text, "files", 100);
    assertRefused(text, "others", 99);
    assertRefused(LINK.signedBy(Hashing.hmacSha256(new byte[] {2})), "files", 99);
    assertRefused(text.substring(0, text.indexOf('.')), "files", 99);
    assertRefused("", "files", 99);
  }

  private static void assertRefused(String text, String store, long nowMs) {
    assertThatThrownBy(() -> DownloadLink.verified(text, SIGNER, store, nowMs))
        .hasMessageContaining("Ask for another");
  }
}
