package dev.cenotaph.store.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.store.RepairReport;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperatorRoutesTest {
  @Test
  void aRepairsReportHasOnlyTheFieldsThatTheLastReleasesCommandReads() throws IOException {
    var report =
        new RepairReport(
            null, List.of(), List.of(), 9, null, List.of(new RepairReport.Stretch(5, 9)));

    ObjectNode json = new OperatorRoutes.Repaired(0, report, null).toJson();

    assertThat(json.get("repair").fieldNames())
        .toIterable()
        .containsOnly("kept", "others", "absent", "recorded_offset", "set_aside");
    assertThat(json.at("/from_log/0/after").asLong()).isEqualTo(5);
    assertThat(Json.MAPPER.treeToValue(json.get("repair"), RepairReport.class).fromLog()).isEmpty();
  }
}
