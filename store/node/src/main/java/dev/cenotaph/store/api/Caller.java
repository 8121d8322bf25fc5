package dev.cenotaph.store.api;

import dev.cenotaph.http.Exchange;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.rpc.CallCosts;
import io.javalin.http.Context;
import java.util.function.BooleanSupplier;

/**
 * Whoever a read is for.
 *
 * @param memory where the answer is charged
 * @param waits says whether anyone is still there to take the answer
 */
record Caller(Claim memory, BooleanSupplier waits) {
  static Caller of(Context httpCall) {
    Exchange exchange = Exchange.of(httpCall);
    return new Caller(exchange.memory(), () -> !exchange.callerLeft());
  }

  /** Its claim closes when the call is cancelled or its deadline passes. */
  static Caller ofRpc() {
    Claim claim = CallCosts.claim();
    return new Caller(claim, claim::isOpen);
  }
}
