package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.engines.Change;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.protocol.config.Grant;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.Token;
import dev.cenotaph.protocol.v1.TokenList;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Acks that must finish no job. */
class AckerTest {
  private ApiFixture queue;

  @BeforeEach
  void startWithOneJob(@TempDir Path folder) throws Exception {
    queue = new ApiFixture(folder, StoreKind.QUEUE, 1);
    queue.store.apply(new Change.Put(1, "ann", 1, "job", Value.EMPTY));
  }

  @AfterEach
  void theJobIsStillThere() throws Exception {
    queue.store.readFailure = null;
    try (ApiFixture open = queue) {
      assertThat(open.store.count(List.of("ann"), () -> true).get()).containsExactly(1);
    }
  }

  @Test
  void aClosedGateStopsAnAck() throws Exception {
    queue.store.readFailure = new GateClosedException(GateClosedException.Kind.UNVERIFIED, "shut");

    assertThat(ackOverHttp()).isEqualTo(503);
    assertThatThrownBy(this::ackOverGrpc).hasMessageStartingWith("UNAVAILABLE");
  }

  @Test
  void soDoesARevocationThatItsBarrierBrings() throws Exception {
    queue.store.beforeRead = this::revoke;

    assertThat(ackOverHttp()).isEqualTo(401);
  }

  @Test
  void andOverGrpcToo() {
    queue.store.beforeRead = this::revoke;

    assertThatThrownBy(this::ackOverGrpc).hasMessageStartingWith("UNAUTHENTICATED");
  }

  private void revoke() {
    Grant writer = Grant.of("x", Role.WRITER, Role.WRITER.name());
    Token.Builder token =
        Token.newBuilder()
            .setName(writer.name())
            .setRole("WRITER")
            .setSha256(writer.tokenSha256())
            .setRevokedIn(1);
    queue.node.grants().learn(TokenList.newBuilder().setVersion(1).addTokens(token).build());
  }

  private void ackOverGrpc() {
    RowsGrpc.newBlockingStub(queue.channel(Role.WRITER))
        .ack(AckRequest.newBuilder().addJobIds(1).build());
  }

  private int ackOverHttp() throws Exception {
    HttpRequest ack =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + queue.http.port() + "/v1/jobs/1/ack"))
            .header("Authorization", "Bearer WRITER")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    return HttpClient.newHttpClient()
        .send(ack, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
