package dev.cenotaph.service;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.ServiceGate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gate, in this library's terms. Thread-safe. */
final class Hubs {
  static final Duration HASTE = Duration.ofSeconds(1);
  private static final long REST_NANOS = Duration.ofSeconds(10).toNanos();

  private final ServiceGate gate;
  private final Duration haste;
  private final AtomicLong restUntil = new AtomicLong(System.nanoTime());

  Hubs(HubGate gate, Duration haste) {
    this.gate = gate.forService();
    this.haste = haste;
  }

  List<HubGate.Verdict> judge(List<Claim> claims) {
    return asking(() -> gate.judge(writes(claims)));
  }

  HubGate.Reading read(String subject) {
    return asking(() -> gate.read(subject));
  }

  /** Empty if no hub says in time. Then none is asked for a while. */
  Optional<HubGate.Reading> readAtOnce(String subject) {
    if (System.nanoTime() - restUntil.get() < 0) {
      return Optional.empty();
    }
    try {
      return Optional.of(gate.read(subject, haste));
    } catch (GateException e) {
      restUntil.set(System.nanoTime() + REST_NANOS);
      return Optional.empty();
    }
  }

  boolean record(Map<String, Claim> refused) {
    try {
      Map<String, HubGate.Write> named = new LinkedHashMap<>();
      refused.forEach((id, one) -> named.put(id, write(one)));
      gate.record(named);
      return true;
    } catch (GateException e) {
      return false;
    }
  }

  ServiceGate.Vouch vouch(long epoch, long guarded, @Nullable Long needs) {
    return gate.vouch(epoch, guarded, needs);
  }

  private static List<HubGate.Write> writes(List<Claim> claims) {
    return claims.stream().map(Hubs::write).toList();
  }

  private static HubGate.Write write(Claim claim) {
    return new HubGate.Write(claim.subject(), claim.generation());
  }

  private static <T> T asking(Supplier<T> call) {
    try {
      return call.get();
    } catch (GateException e) {
      throw new UnavailableException(String.valueOf(e.getMessage()), e);
    }
  }
}
