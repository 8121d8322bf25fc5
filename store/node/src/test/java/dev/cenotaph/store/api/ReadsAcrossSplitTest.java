package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.CountEachRequest;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.RowsGrpc;
import dev.cenotaph.protocol.v1.ScanRequest;
import dev.cenotaph.protocol.v1.TakeRequest;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only shard is split after a call has been routed to it, and "ann" goes to the child. */
class ReadsAcrossSplitTest {
  private ApiFixture node;
  private RowsGrpc.RowsBlockingStub rows;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    node = new ApiFixture(folder, StoreKind.QUEUE, 1);
    node.store.beforeRead = () -> node.store.splits = 1;
    rows = RowsGrpc.newBlockingStub(node.channel(Role.WRITER));
  }

  @AfterEach
  void stop() throws Exception {
    node.close();
  }

  @Test
  void theParentNeverSaysThatTheChildsSubjectHasNoRows() {
    assertThatThrownBy(() -> rows.list(ListRequest.newBuilder().setSubject("ann").build()))
        .hasMessageStartingWith("ABORTED");
    assertThatThrownBy(
            () ->
                rows.get(GetRequest.newBuilder().setSubject("ann").setKey("job").build()).hasNext())
        .hasMessageStartingWith("ABORTED");
    assertThatThrownBy(() -> rows.count(CountRequest.newBuilder().setSubject("ann").build()))
        .hasMessageStartingWith("ABORTED");
  }

  @Test
  void norWhenACountNamesTheShard() {
    var count = CountEachRequest.newBuilder().setShard(0).setOnPrimary(true).addSubjects("ann");
    assertThatThrownBy(() -> rows.countEach(count.build()))
        .hasMessageContaining("Shard 0 does not have");
  }

  @Test
  void aScanMustNameTheNewModulus() {
    assertThatThrownBy(() -> rows.scan(ScanRequest.newBuilder().setModulus(1).build()))
        .hasMessageContaining("has the modulus 2");
    assertThatThrownBy(() -> rows.scan(ScanRequest.getDefaultInstance()))
        .hasMessageContaining("has been split");
    assertThat(rows.scan(ScanRequest.newBuilder().setModulus(2).build()).getNext()).isEmpty();
  }

  @Test
  void anAckOrATakeByTheOldModulusMustBeMadeAgain() {
    assertThatThrownBy(() -> rows.ack(AckRequest.newBuilder().setModulus(1).addJobIds(1).build()))
        .hasMessageStartingWith("ABORTED");
    assertThatThrownBy(() -> rows.take(TakeRequest.newBuilder().setModulus(1).build()))
        .hasMessageStartingWith("ABORTED");
  }
}
