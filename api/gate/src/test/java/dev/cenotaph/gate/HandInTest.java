package dev.cenotaph.gate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HandInTest {
  @Test
  void aHubThatTakesNoIdsStillGetsTheRefusals() {
    List<String> taken = new ArrayList<>();

    HandIn.send(
        Map.of("first", new HubGate.Write("ann", 1)).entrySet(),
        body -> {
          String text = new String(body, UTF_8);
          if (text.contains("\"id\"")) {
            throw new GateException(400, "Unknown field");
          }
          taken.add(text);
        });

    assertThat(taken)
        .containsExactly("{\"writes\":[{\"subject\":\"ann\",\"generation\":1}],\"reads\":[]}");
  }
}
