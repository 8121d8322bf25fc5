package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.protocol.Json;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdentifiersTest {
  @ParameterizedTest
  @ValueSource(strings = {"\"\"", "\" \"", "[]", "[\"\", null]"})
  void aBlankAddressIsNoAddress(String json) throws IOException {
    FakeStore directory = new FakeStore();
    directory.address = Json.MAPPER.readTree(json);

    assertThat(Identifiers.fetch(directory::opened, new Erased("ann", 2, 1, 0), List.of("email")))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "gone: ANN.lee@example.com, gone: *",
    "/contacts/ann.lee%40example.com/7, /contacts/*/7",
    "?next=%2Fann%2Elee%2540example.com, ?next=%2F*",
    "ann.lee at example.com, * at example.com",
    "/members/ac22d1dff811ced3068af057a3ed7029, /members/*",
    "id-YW5uLmxlZUBleGFtcGxlLmNvbQ, id-*",
    "joann.leeds-7, joann.leeds-7"
  })
  void aReferenceKeepsNoFormOfTheAddress(String reference, String kept) {
    JsonNode address = Json.MAPPER.valueToTree("Ann.Lee@example.com");

    assertThat(Identifiers.hide(List.of(address), reference)).isEqualTo(kept);
  }
}
