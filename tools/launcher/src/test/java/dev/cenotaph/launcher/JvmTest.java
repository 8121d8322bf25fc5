package dev.cenotaph.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmTest {
  private Layout layout;

  @BeforeEach
  void layOut(@TempDir Path dir) throws IOException {
    var topology = new Topology(3, List.of(new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null)));
    layout = Layout.create(dir, new Plan(topology, Ports.findFree(topology)));
  }

  @ParameterizedTest
  @CsvSource({"768, 256", "2048, 896", "4096, 1920", "65536, 8192"})
  void aHeapFollowsItsContainersLimit(long limitMib, long heapMib) {
    assertThat(command(new Machine(2, limitMib, true), "")).contains("-Xmx" + heapMib + "m");
  }

  @Test
  void nodesWithNoLimitShareTheMachine() {
    assertThat(command(new Machine(2, 6144, false), "")).contains("-Xmx1024m");
  }

  @Test
  void aLimitThatIsTooLowIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> command(new Machine(2, 512, true), ""))
        .withMessage("ledger-0 needs a memory limit of at least 768 MiB, and has 512 MiB");
  }

  @Test
  void theOtherSizesFollowAnOperatorsHeap() {
    assertThat(command(new Machine(8, 65536, false), "-Xmx1g -Xmx120m"))
        .filteredOn(option -> option.matches("-Xms.*|-XX:.*NewSize.*"))
        .containsExactly("-Xms48m", "-XX:NewSize=24m", "-XX:MaxNewSize=24m");
  }

  @ParameterizedTest
  @CsvSource({"448m, 64", "1g, 102", "8g, 176"})
  void aPrimaryStartsWithAsLargeAYoungGenerationAsItsHeapAllows(String heap, long youngMib) {
    assertThat(command(new Machine(8, 65536, false), "-Xmx" + heap))
        .contains("-XX:NewSize=" + youngMib + "m");
  }

  @Test
  void nodesUseTheClassArchiveOnceItIsThere(@TempDir Path lib) throws IOException {
    Path archive = lib.resolve("classes.jsa");
    String option = "-XX:SharedArchiveFile=" + archive;
    var machine = new Machine(2, 6144, false);
    System.setProperty(Jvm.ARCHIVE_PROPERTY, archive.toString());
    try {
      assertThat(command(machine, "")).doesNotContain(option);
      Files.createFile(archive);
      assertThat(command(machine, "")).contains(option);
    } finally {
      System.clearProperty(Jvm.ARCHIVE_PROPERTY);
    }
  }

  private List<String> command(Machine machine, String options) {
    return Jvm.command(layout, "ledger-0", machine, options, List.of());
  }
}
