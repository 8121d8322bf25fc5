package dev.cenotaph.authority.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.config.ClusterIds;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.v1.Mark;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A deployed authority with empty disks hears from a store node with empty disks. */
class FoundingTest extends AuthorityFixture {
  @TempDir Path folder;

  @Test
  void aNewClusterServesByItself() {
    String id = ClusterIds.create(loop.epochMillis());
    loop.stepTimeOfDay(Duration.ofHours(23));

    assertThat(lookUpIn(id)).isCompleted();
  }

  @Test
  void bundlesThatAreInstalledAgainLaterFoundNoSecondAuthority() {
    String id = ClusterIds.create(loop.epochMillis());
    loop.stepTimeOfDay(Duration.ofHours(25));

    assertThatThrownBy(() -> answer(lookUpIn(id))).hasMessageContaining(Founding.WAITING);
  }

  @Test
  void norDoThoseOfAnEarlierRelease() {
    assertThatThrownBy(() -> answer(lookUpIn(UUID.randomUUID().toString())))
        .hasMessageContaining(Founding.WAITING);
  }

  @Test
  void norDoBundlesThatAreInstalledAgainOnTheFirstDay() {
    String id = ClusterIds.create(loop.epochMillis());
    assertThat(lookUpIn(id)).isCompleted();
    folder = folder.resolve("second");

    CompletableFuture<?> again = lookUpIn(id);

    KnownBug.expectedToFail("quorum-1", () -> assertThat(again).isCompletedExceptionally());
  }

  private CompletableFuture<?> lookUpIn(String id) {
    NodeSpec member =
        new NodeSpec("authority-0", null, 0, "https://a.example", "", List.of(), "", "");
    ClusterMap deployed = new ClusterMap(id, MAP.stores(), List.of(member));
    cluster.close();
    cluster = new MemoryCluster(deployed, 3, loop, folder);
    loop.pass(Duration.ofSeconds(1));
    cluster.vouch(Mark.getDefaultInstance(), "search-0");
    CompletableFuture<?> lookUp = node(0).operations().subject("bo");
    loop.pass(Duration.ofSeconds(6));
    return lookUp;
  }
}
