package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.config.StoreKind;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The node stores a write, and the token is revoked before the first reply leaves. */
@Timeout(60)
class RevokedTokenTest {
  private final FakeCluster cluster = new FakeCluster();
  private StoreClient documents;

  @BeforeEach
  void start() throws IOException {
    cluster.store("documents", StoreKind.BLOB, new FakeRows()).script =
        write -> {
          cluster.revokeToken();
          write.accept();
        };
    documents = cluster.client(ClientOptions.DEFAULT).store("documents");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theWriteIsUnknownAndTheNextIsInvalid() throws Exception {
    Write write = Write.put("ann", 1, "k", ByteString.EMPTY);

    assertThat(documents.tryWrite(write).get()).isInstanceOf(Outcome.Unknown.class);
    assertThat(documents.tryWrite(write).get()).isInstanceOf(Outcome.Invalid.class);
  }

  @Test
  void theUploadIsUnknownAndTheNextIsInvalid() throws Exception {
    assertThat(upload()).isInstanceOf(Outcome.Unknown.class);
    assertThat(upload()).isInstanceOf(Outcome.Invalid.class);
  }

  private Outcome upload() throws Exception {
    return documents.upload("ann", 1, "k", InputStream.nullInputStream());
  }
}
