package dev.cenotaph.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;

class InspectionTextTest {
  @Test
  void anErrorDoesNotHideWhatAStoreWaitsFor() {
    ObjectNode progress = JsonNodeFactory.instance.objectNode().putNull("last_error");
    assertThat(InspectionText.whyPending(progress)).isEmpty();

    progress.put("last_error", "1 row was found").put("waiting_for", "the tag audit to go");
    assertThat(InspectionText.whyPending(progress))
        .isEqualTo("1 row was found; waiting for the tag audit to go");
  }
}
