package dev.cenotaph.service;

import dev.cenotaph.gate.GateException;
import dev.cenotaph.gate.HubGate;
import dev.cenotaph.gate.ServiceGate;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The gate, in this library's terms. Thread-safe. */
final class Hubs {
  static final Duration HASTE = Duration.ofSeconds(1);
  private static final Duration ONE_ROUND = Duration.ofSeconds(10);

  /** Enough to give up on a hub that hangs, and to ask another. */
  private static final int HASTES_FOR_A_VERDICT = 5;

  /** Calls that hold a connection. When one has failed, the others fail at once for a while. */
  private static final class Hurried {
    private static final long REST_NANOS = Duration.ofSeconds(10).toNanos();

    private volatile long restUntil = System.nanoTime();

    <T> Optional<T> attempt(Supplier<T> call) {
      if (System.nanoTime() - restUntil < 0) {
        return Optional.empty();
      }
      try {
        return Optional.of(call.get());
      } catch (GateException e) {
        restUntil = System.nanoTime() + REST_NANOS;
        return Optional.empty();
      }
    }

    void resume() {
      restUntil = System.nanoTime();
    }
  }

  private final ServiceGate gate;
  private final Duration haste;
  private final Hurried reads = new Hurried();
  private final Hurried verdicts = new Hurried();
  private final Hurried records = new Hurried();

  Hubs(HubGate gate, Duration haste) {
    this.gate = gate.forService();
    this.haste = haste;
  }

  List<HubGate.Verdict> judge(List<Claim> claims) {
    return asking(() -> gate.judge(writes(claims)));
  }

  /** For a local fence, whose other writes must go on while the hubs are down. */
  List<HubGate.Verdict> judgeSoon(List<Claim> claims) {
    return verdicts
        .attempt(() -> gate.judge(writes(claims), haste.multipliedBy(HASTES_FOR_A_VERDICT)))
        .orElseThrow(
            () ->
                new UnavailableException(
                    "A reopened subject's first write needs a hub, and none gives a verdict"));
  }

  HubGate.Reading read(String subject) {
    return asking(() -> gate.read(subject));
  }

  Optional<HubGate.Reading> readAtOnce(String subject) {
    return reads.attempt(() -> gate.read(subject, haste));
  }

  boolean recordAtOnce(Map<String, Claim> refused) {
    return records.attempt(() -> send(refused, haste)).isPresent();
  }

  boolean record(Map<String, Claim> refused) {
    try {
      return send(refused, ONE_ROUND);
    } catch (GateException e) {
      return false;
    }
  }

  ServiceGate.Vouch vouch(long epoch, long guarded, @Nullable Long needs) {
    ServiceGate.Vouch word = gate.vouch(epoch, guarded, needs, ONE_ROUND);
    List.of(reads, verdicts, records).forEach(Hurried::resume);
    return word;
  }

  private boolean send(Map<String, Claim> refused, Duration within) {
    Map<String, HubGate.Write> named = new LinkedHashMap<>();
    refused.forEach((id, one) -> named.put(id, write(one)));
    gate.record(named, within);
    return true;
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
