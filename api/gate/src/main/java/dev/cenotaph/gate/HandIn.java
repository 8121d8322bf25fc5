package dev.cenotaph.gate;

import dev.cenotaph.gate.HubGate.Write;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends refused writes, each under a name that stays the same when the call is repeated. */
final class HandIn {
  private HandIn() {}

  static void send(Collection<Map.Entry<String, Write>> named, Consumer<byte[]> call) {
    List<Write> writes = named.stream().map(Map.Entry::getValue).toList();
    call.accept(
        GateJson.request(writes, named.stream().map(Map.Entry::getKey).toList(), List.of()));
  }
}
