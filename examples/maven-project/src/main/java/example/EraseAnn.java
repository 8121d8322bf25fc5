package example;

import com.google.protobuf.ByteString;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.protocol.config.ClusterFile;
import java.nio.file.Path;

/** Writes a row, erases its subject, and sees the same write refused. Give it a cluster.json. */
public final class EraseAnn {
  private EraseAnn() {}

  public static void main(String[] args) throws Exception {
    ClusterFile cluster = ClusterFile.read(Path.of(args[0]));
    try (var app = new CenotaphClient(cluster, cluster.tokens().writer());
        var operator = new CenotaphClient(cluster, cluster.tokens().operator())) {
      long generation = app.authority().subject("ann").get().getGeneration();
      Write write = Write.put("ann", generation, "invoice-7", ByteString.copyFromUtf8("12.50"));
      expect(Outcome.Accepted.class, app.store("ledger").write(write).get());

      long erasure = operator.authority().erase("ann").get().getErasureId();
      operator.authority().awaitComplete(erasure).get();
      System.out.println("Erasure " + erasure + " is complete");

      expect(Outcome.Erased.class, app.store("ledger").write(write).get());
    }
  }

  private static void expect(Class<? extends Outcome> expected, Outcome outcome) {
    if (!expected.isInstance(outcome)) {
      throw new IllegalStateException("Expected " + expected.getSimpleName() + ", not " + outcome);
    }
    System.out.println("The write: " + expected.getSimpleName());
  }
}
