package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.Positions;
import dev.cenotaph.core.ThreadLoop;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.HostedStore;
import dev.cenotaph.protocol.v1.Hosting;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ann was reopened before the store joined, and Bo after. */
class ReopenedSubjectsTest {
  private final FakeStore store = new FakeStore();
  private final HostedStore.Builder listed =
      HostedStore.newBuilder().setHosting(Hosting.newBuilder().setLevel("fenced").setJoinedAt(2));
  @AutoClose private final ThreadLoop loop = new ThreadLoop("reads");
  @AutoClose private FenceLog fences;

  @BeforeEach
  void reopen(@TempDir Path folder) {
    fences = new FenceLog(new FolderDisk(folder), "test");
    List.of("ann", "ann", "bo", "bo").forEach(this::advance);
  }

  private void advance(String subject) {
    long next = fences.generation(subject) + 1;
    fences.append(List.of(Fence.newBuilder().setSubject(subject).setGeneration(next).build()));
  }

  private UndatedRows undated() {
    return new UndatedRows(fences, listed.build());
  }

  private StoreReads reads() {
    return new StoreReads(
        StoreLevel.FENCED, store::opened, fences, undated()::possible, name -> loop);
  }

  @ParameterizedTest
  @ValueSource(strings = {"counted", "attested"})
  void inAWeakerStoreOnlyAWriterThatSparesRowsMayWrite(String level) {
    assertThat(undated().possible("bo")).isFalse();
    assertThat(undated().holdBack("bo", UndatedRows.Writer.DELETES)).isFalse();

    listed.getHostingBuilder().setLevel(level);

    assertThat(undated().possible("bo")).isTrue();
    assertThat(undated().failReads("bo")).isTrue();
    assertThat(undated().holdBack("bo", UndatedRows.Writer.DELETES)).isTrue();
    assertThat(undated().holdBack("bo", UndatedRows.Writer.SPARES)).isFalse();
    assertThat(undated().possible("never-erased")).isFalse();
  }

  @Test
  void anExportFailsOnRestoredRowsThatWereCalledNew() {
    listed.getDirectivesBuilder().setNewRows(Positions.of(1).toMessage());
    store.rows.put("ann", 3L);
    assertThatThrownBy(reads().list("ann", "")::join).hasMessageContaining("old or new");

    store.guards.put("ann", 3L);
    assertThat(reads().list("ann", "").join().getRowsCount()).isEqualTo(3);
  }

  @Test
  void anErasedGenerationsAddressFindsNobodyAndReachesNoVendor() throws StoreFailure {
    store.rows.put("bo", 1L);
    Erased again = new Erased("bo", 4, 5, 0);
    assertThat(reads().resolve("email", "old@example.com").join()).isEmpty();
    assertThatThrownBy(() -> Identifiers.fetch(store::opened, again, List.of("email")))
        .hasMessageContaining("has lost");

    store.guards.put("bo", 3L);
    assertThat(reads().resolve("email", "new@example.com").join()).containsExactly("bo");
    assertThat(Identifiers.fetch(store::opened, again, List.of("email"))).containsKey("email");
  }

  @Test
  void aPreviewGivesTheDateOfKeptRows() {
    store.kept.put("cy", List.of(new ReadableStore.Kept("ledger", 2, "Tax law", 5, 9)));
    assertThat(reads().preview("cy").join().getPreview().getTables(0).getKeptUntilMs())
        .isEqualTo(9);
  }

  @Test
  void anAnswerOfOldLetsNoWriterDeleteRestoredRows() {
    listed.getDirectivesBuilder().setOldRows(Positions.of(1).toMessage());

    assertThat(undated().possible("ann")).isTrue();
    assertThat(undated().holdBack("ann", UndatedRows.Writer.DELETES)).isTrue();
    assertThat(undated().holdBack("ann", UndatedRows.Writer.SPARES)).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"COUNTED", "ATTESTED"})
  void aWeakerStoreExportsNoRowOfAReopenedSubject(StoreLevel level) {
    var reads = new StoreReads(level, store::opened, fences, subject -> true, name -> loop);
    store.rows.put("cy", 2L);
    assertThat(reads.list("cy", "").join().getRowsCount()).isEqualTo(2);
    advance("cy");
    store.rows.remove("cy");
    advance("cy");
    assertThat(reads.list("cy", "").join().getRowsCount()).isZero();

    store.rows.put("cy", 2L);

    assertThatThrownBy(reads.list("cy", "")::join)
        .hasRootCauseInstanceOf(NoExport.class)
        .hasMessageContaining("cannot tell erased rows");
  }
}
