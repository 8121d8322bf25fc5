package dev.cenotaph.authority.rpc;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cenotaph.protocol.v1.NodeAddress;
import dev.cenotaph.protocol.v1.StartRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartAddressesTest {
  @ParameterizedTest
  @CsvSource({"true, https, a.example", "false, http, 127.0.0.2", "false, http, localhost"})
  void whatTheLauncherAndTheBenchLayOutIsAccepted(boolean tls, String scheme, String host) {
    var address =
        NodeAddress.newBuilder()
            .setName("kv-0-standby")
            .setHttp(scheme + "://" + host + ":1")
            .setRpc(host + ":2")
            .setFrames(host + ":3");
    StartRequest request = StartRequest.newBuilder().setNode("kv-0").setAddress(address).build();

    assertThatNoException().isThrownBy(() -> StartAddresses.check(request, tls));
  }

  @ParameterizedTest
  @CsvSource({
    "true,  kv-1, https://a.example:1, a.example:2, only its own address",
    "true,  kv-0, http://a.example:1,  a.example:2, malformed",
    "true,  kv-0, https://a.example:1, a.example,   malformed",
    "false, kv-0, http://127.0.0.1:1,  a.example:2, on loopback",
    "false, kv-0, http://a.example:1,  127.0.0.1:2, on loopback"
  })
  void anAddressThatCouldMisleadCallersIsRefused(
      boolean tls, String name, String http, String rpc, String why) {
    var address = NodeAddress.newBuilder().setName(name).setHttp(http).setRpc(rpc);
    StartRequest request = StartRequest.newBuilder().setNode("kv-0").setAddress(address).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> StartAddresses.check(request, tls))
        .withMessageContaining(why);
  }
}
