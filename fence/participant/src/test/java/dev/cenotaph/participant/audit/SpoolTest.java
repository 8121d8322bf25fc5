package dev.cenotaph.participant.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
  private static final List<String> SUBJECTS = List.of("ann", "bob", "cyd");

  @TempDir Path folder;

  @Test
  void everyRefusalIsShippedOrItsLossIsReported() throws IOException {
    byte[] whole = filled();
    Random random = new Random(1);
    int reports = 0;
    for (int at = "cenotaph audit spool 1".length(); at < whole.length; at++) {
      byte[] flipped = whole.clone();
      flipped[at] ^= (byte) (1 << random.nextInt(8));
      Files.write(file(), flipped);
      try (Spool spool = open()) {
        List<RefusalBatch> shipped = drain(spool);
        assertThat(shipped).hasSize(SUBJECTS.size());
        assertThat(shipped).filteredOn(batch -> batch.getActionsCount() > 0).hasSizeLessThan(2);
        for (int i = 0; i < shipped.size(); i++) {
          if (shipped.get(i).getActionsCount() == 0) {
            assertThat(shipped.get(i).getRefusals(0).getSubject()).isEqualTo(SUBJECTS.get(i));
          } else {
            assertThat(shipped.get(i).getActions(0).getKind())
                .isEqualTo(NodeAction.Kind.SPOOL_DAMAGED);
            reports++;
          }
        }
      }
      assertThat(file()).hasContent("cenotaph audit spool 1\n");
    }
    assertThat(reports).isGreaterThan(whole.length / 2);
  }

  @Test
  void damageUnderAnOpenSpoolIsKeptAndHasOneIdAcrossRestarts() throws IOException {
    String whole = new String(filled(), StandardCharsets.ISO_8859_1);
    NodeAction report;
    try (Spool spool = open()) {
      Files.writeString(file(), whole.replace("ann", "axn"), StandardCharsets.ISO_8859_1);
      report = spool.oldest().orElseThrow().getActions(0);
    }
    try (Spool spool = open()) {
      assertThat(drain(spool).get(0).getActions(0)).isEqualTo(report);
    }
    assertThat(folder.resolve(report.getDetailsOrThrow("kept_in")))
        .hasSize(Long.parseLong(report.getDetailsOrThrow("damaged_bytes")))
        .content(StandardCharsets.ISO_8859_1)
        .contains("axn");
  }

  private byte[] filled() throws IOException {
    try (Spool spool = open()) {
      for (String subject : SUBJECTS) {
        spool.add(
            RefusalBatch.newBuilder()
                .addRefusals(Refusal.newBuilder().setSubject(subject))
                .build());
      }
    }
    return Files.readAllBytes(file());
  }

  private static List<RefusalBatch> drain(Spool spool) throws IOException {
    List<RefusalBatch> shipped = new ArrayList<>();
    for (var next = spool.oldest(); next.isPresent(); next = spool.oldest()) {
      shipped.add(next.get());
      spool.shipped();
    }
    return shipped;
  }

  private Spool open() {
    var store = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    return new Spool(new FolderDisk(folder), new Identity("test", store, 0), () -> 7);
  }

  private Path file() {
    return folder.resolve("spool");
  }
}
