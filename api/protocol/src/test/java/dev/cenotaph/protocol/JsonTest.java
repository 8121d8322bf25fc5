package dev.cenotaph.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Throwables;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonTest {
  @Test
  void readsAFileSavedWithAByteOrderMark() {
    assertThat(parse("\uFEFF{\"name\": \"a\", \"kind\": \"blob\",\r\n \"shards\": 2}"))
        .isEqualTo(new StoreSpec("a", StoreKind.BLOB, 2, null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name": "a", "kind": "blob", "shards": 1, "shard": 2} | unknown field "shard"
          {"name": "a", "kind": "blob", "shards": 1.5}           | field "shards"
          {"name": "a", "kind": "blob", "shards": 0}             | needs at least one shard
          {"name": 7, "kind": "blob", "shards": 1}               | "name" must be a JSON string
          {"name": "a", "kind": "blub", "shards": 1}             | must be one of ["key-value"
          {"name": "a", "name": "b"}                             | Duplicate field
          {"name":                                               | malformed JSON at line 1
          null                                                   | expected a JSON object
          """)
  void namesTheCause(String json, String cause) {
    assertThatIllegalArgumentException().isThrownBy(() -> parse(json)).withMessageContaining(cause);
  }

  private static StoreSpec parse(String json) {
    return Json.parse(json.getBytes(UTF_8), StoreSpec.class);
  }

  record Settings(Map<String, String> client, StoreSpec store, List<String> hosts, int port) {}

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"swordfish\"",
        "{\"client\": \"swordfish\"}",
        "{\"store\": \"swordfish\"}",
        "{\"store\": {\"kind\": \"swordfish\"}}",
        "{\"hosts\": \"swordfish\"}",
        "{\"port\": \"swordfish\"}"
      })
  void noErrorQuotesAValueOfTheWrongType(String json) {
    Throwable error = catchThrowable(() -> Json.parse(json.getBytes(UTF_8), Settings.class));

    assertThat(error).isInstanceOf(IllegalArgumentException.class);
    assertThat(Throwables.getStackTraceAsString(error)).doesNotContain("sword");
  }

  @Test
  void anErrorDoesNotQuoteASecretThatLacksItsQuotes() {
    assertThatThrownBy(() -> Json.parse("{\"secret\": swordfish}".getBytes(UTF_8), Map.class))
        .hasMessageContaining("line 1")
        .hasMessageNotContaining("sword");
  }
}
