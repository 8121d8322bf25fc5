package dev.cenotaph.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TestPortsTest {
  @Test
  void aPortIsNotGivenOutAgainThoughNoServerListensOnIt() {
    int port = TestPorts.reserve();

    assertThat(TestPorts.reserveFrom(port)).isNotEqualTo(port);
  }
}
