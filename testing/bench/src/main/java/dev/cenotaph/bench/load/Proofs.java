package dev.cenotaph.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Certified;
import dev.cenotaph.bench.history.Event.Sealed;
import dev.cenotaph.bench.load.ErasureTraffic.Erasure;
import dev.cenotaph.bench.workload.Names;
import dev.cenotaph.proof.DocumentType;
import dev.cenotaph.proof.ExportCheck;
import dev.cenotaph.proof.KeyRing;
import dev.cenotaph.proof.NotProvenException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Verifies a sample of certificates and the whole audit export, and records what they say. */
public record Proofs(Run run, Operator operator, Consumer<String> log) {
  private static final int SAMPLE = 100;
  private static final int AT_ONCE = 8;

  /** Call it after the audit log has been read, so that the proofs cover all that it held. */
  public void collect(List<Erasure> erasures, long auditEvents) throws InterruptedException {
    List<Erasure> complete = erasures.stream().filter(e -> e.completeUs != Event.NEVER).toList();
    int sample = Math.min(SAMPLE, complete.size());
    Throttle throttle = new Throttle(run.tasks, AT_ONCE);
    for (int i = 0; i < sample; i++) {
      int subject = complete.get(i * (complete.size() / sample)).target.subject();
      throttle.submit(
          () -> insist("fetch a certificate", () -> run.history.add(certificate(subject))));
    }
    run.tasks.await(insist("export the audit trail", () -> run.history.add(export(auditEvents))));
    throttle.drain();
  }

  private Certified certificate(int subject) throws IOException {
    String name = run.names.subject(subject);
    byte[] document = operator.firstCertificate(name);
    try {
      JsonNode says = keys().verify(document, DocumentType.CERTIFICATE);
      return new Certified(
          subject,
          says.path("subject").asText().equals(name),
          says.path("generation").asLong(),
          says.path("erasure_id").asLong(),
          says.path("stores").valueStream().filter(store -> store.hasNonNull("verified")).count(),
          says.at("/refused_writes/counted_all").asBoolean()
              ? says.at("/refused_writes/count").asLong()
              : Long.MAX_VALUE);
    } catch (NotProvenException e) {
      log.accept("The certificate of " + name + " is rejected: " + e.getMessage());
      return new Certified(subject, false, 0, 0, 0, 0);
    }
  }

  private Sealed export(long auditEvents) throws IOException {
    KeyRing keys = keys();
    try (InputStream export = operator.auditExport()) {
      JsonNode positions = ExportCheck.verify(export, keys, null).positions();
      return new Sealed(Names.FOREIGN, true, positions.path("refusals").asLong(), auditEvents);
    } catch (NotProvenException e) {
      log.accept("The audit export is rejected: " + e.getMessage());
      return new Sealed(Names.FOREIGN, false, 0, auditEvents);
    }
  }

  private KeyRing keys() throws IOException {
    return KeyRing.fromPem(operator.publicKey());
  }

  private CompletableFuture<Void> insist(String what, Tasks.Task task) {
    return run.tasks.insist(what, () -> run.tasks.attempt(task));
  }
}
