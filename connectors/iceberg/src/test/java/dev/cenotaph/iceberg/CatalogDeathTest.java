package dev.cenotaph.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Job;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The catalog dies in a hub's commit, between writing the metadata file and pointing to it. */
class CatalogDeathTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noRowIsLostAndTheOwnersAnswerLetsARoundClean(int dying, @TempDir Path folder)
      throws Exception {
    try (TestLake lake = new TestLake(folder)) {
      Twins pay = new Twins(lake, "pay");
      pay.append("ann", "bo", "cy", "di");
      lake.fence("ann");
      AtomicInteger commits = new AtomicInteger();
      lake.catalog.meddler =
          (commit, handler) -> {
            if (commit && commits.incrementAndGet() == dying) {
              lake.catalog.beforeSwap.set(CatalogDeathTest::die);
            }
            return handler.call();
          };

      assertThat(lake.hub().round().clean()).isEqualTo(FencePoint.START);
      assertThat(commits).hasValue(dying);
      pay.assertNoLoss();

      Job.Report report = lake.hub().round();
      assertThat(report.faults()).singleElement().asString().contains("other state");
      assertThat(report.clean()).isEqualTo(FencePoint.START);
      pay.giveUpAsAdvised(report);

      pay.assertClean(lake.hub().round());
      assertThat(pay.filesWith("ann")).isEmpty();
    }
  }

  private static void die() {
    throw new IllegalStateException("The catalog has died");
  }
}
