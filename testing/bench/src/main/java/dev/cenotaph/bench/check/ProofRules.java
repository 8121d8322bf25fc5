package dev.cenotaph.bench.check;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Audited;
import dev.cenotaph.bench.history.Event.Certified;
import dev.cenotaph.bench.history.Event.Sealed;
import java.util.List;

/** What is signed must verify, and must agree with what clients saw. */
record ProofRules(CheckContext context, Timeline timeline) {
  void check(List<Event> events) {
    for (Event event : events) {
      if (event instanceof Certified certificate && !agrees(certificate, events)) {
        context.report(Violation.CERTIFICATE_WRONG, "authority", certificate);
      } else if (event instanceof Sealed export
          && (!export.valid() || export.refusals() < export.refusalsListed())) {
        context.report(Violation.AUDIT_EXPORT_BROKEN, "authority", export);
      }
    }
  }

  private boolean agrees(Certified certificate, List<Event> events) {
    long whileTombstoned =
        events.stream()
            .filter(
                event ->
                    event instanceof Audited audited
                        && audited.refusal().expected() == certificate.generation())
            .count();
    return certificate.valid()
        && timeline.tombstones().stream()
            .anyMatch(
                seen ->
                    seen.generation == certificate.generation()
                        && (seen.fromSetUp || seen.erasureId == certificate.erasureId()))
        && certificate.storesConfirmed() == context.stores().all().count()
        && certificate.refusedWrites() >= whileTombstoned;
  }
}
