package dev.cenotaph.authority.audit;

import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.v1.Lapse;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Copies each lapse into the audit log. The fence group's record is the durable one, so a crash
 * loses no alarm: the audit group's next leader copies them all again, and each is stored once.
 */
public final class LapseAlarms {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int BATCH = 256;

  private final Loop loop;
  private final StateSource fences;
  private final AuditLog audit;
  private long copied;

  private LapseAlarms(Loop loop, StateSource fences, AuditLog audit) {
    this.loop = loop;
    this.fences = fences;
    this.audit = audit;
  }

  /** The loop may wait for the disk. */
  public static void start(Loop loop, StateSource fences, AuditLog audit) {
    loop.execute(new LapseAlarms(loop, fences, audit)::copy);
  }

  private void copy() {
    List<Action> alarms = audit.leads() ? fences.read(this::next).orElse(List.of()) : List.of();
    if (alarms.isEmpty()) {
      loop.schedule(POLL, this::copy);
      return;
    }
    audit
        .recordAll(alarms)
        .whenCompleteAsync(
            (done, failure) -> {
              copied += failure == null ? alarms.size() : 0;
              loop.schedule(failure == null ? Duration.ZERO : POLL, this::copy);
            },
            loop);
  }

  private List<Action> next(View view) {
    return view.lapses(copied, BATCH).stream().map(lapse -> alarm(view, lapse)).toList();
  }

  private static Action alarm(View view, Lapse lapse) {
    return Action.of("lapse", lapse.getNode())
        .subject(view.fences(lapse.getErasureId() - 1, 1).get(0).getSubject())
        .store(lapse.getStore())
        .with("erasure_id", view.ids().idAt(lapse.getErasureId()))
        .with("found_by", lapse.getFinder().name().toLowerCase(Locale.ROOT))
        .at(lapse.getFoundAtMs())
        .once(lapse.getNumber() + "/" + lapse.getFoundAtMs());
  }
}
