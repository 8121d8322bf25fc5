package dev.cenotaph.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdsTest {
  @Test
  void pathSyntaxIsJustText() {
    assertThat(new String[] {"../x", "a/b%", "..", "~".repeat(128)})
        .allMatch(id -> Ids.flaw(id) == null);
  }

  @Test
  void namesWhatIsWrong() {
    assertThat(Ids.flaw("")).contains("not 0");
    assertThat(Ids.flaw("x".repeat(129))).contains("not 129");
    assertThat(Ids.flaw("a b")).contains("character 2 is U+0020");
    assertThat(Ids.flaw("café")).contains("character 4 is U+00E9");
  }

  @Test
  void shardsByTheStandardCrc() {
    assertThat(new ShardMap(1000).shardOf("123456789")).isEqualTo((int) (0xcbf43926L % 1000));
  }
}
