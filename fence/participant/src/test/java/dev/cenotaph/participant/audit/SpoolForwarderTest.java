package dev.cenotaph.participant.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.SpoolPeers;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolForwarderTest implements SpoolPeers {
  private final ManualLoop loop = new ManualLoop();
  private final Set<String> down = new HashSet<>();
  private final Set<String> frozen = new HashSet<>();
  private final List<String> kept = new ArrayList<>();
  private final List<String> answered = new ArrayList<>();
  private Spool spool;
  private SpoolForwarder forwarder;

  @BeforeEach
  void open(@TempDir Path folder) {
    var store = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    spool = new Spool(new FolderDisk(folder), new Identity("test", store, 0), () -> 7);
    forwarder = new SpoolForwarder(spool, loop, this);
  }

  @AfterEach
  void close() {
    spool.close();
  }

  @Test
  void anAnswerWaitsUntilSomePeerHasItsRefusal() {
    frozen.add("ledger-1");
    refuse("ann");
    loop.pass(Duration.ofMillis(100));
    refuse("bob");
    assertThat(answered).isEmpty();

    loop.pass(Duration.ofMillis(200));
    assertThat(answered).containsExactly("ann after 1 kept", "bob after 2 kept");
    assertThat(kept).containsExactly("ledger-2 ann", "ledger-2 bob");
  }

  @Test
  void withNoPeerTheAnswerGoesAndTheCopyFollowsLater() {
    down.addAll(names());
    refuse("ann");
    loop.pass(Duration.ofSeconds(1));
    assertThat(answered).containsExactly("ann after 0 kept");

    down.remove("ledger-1");
    loop.pass(Duration.ofSeconds(1));
    assertThat(kept).containsExactly("ledger-1 ann");
  }

  @Test
  void neitherShippedRefusalsNorAPeersAreSent() throws IOException {
    down.addAll(names());
    refuse("ann");
    while (spool.oldest().isPresent()) {
      spool.shipped();
    }
    loop.pass(Duration.ofSeconds(1));
    down.clear();
    spool.keep(batch("bob").setNode("ledger-1").build());
    refuse("cyd");
    loop.pass(Duration.ofSeconds(1));

    assertThat(kept).singleElement().asString().endsWith("cyd");
  }

  @Test
  void anotherNodesEventThatThisOneAnswersWithKeepsItsNameAndIsSentToo() throws IOException {
    spool.add(batch("ann").setNode("ledger-2").build());
    forwarder.forward();
    loop.pass(Duration.ofSeconds(1));

    assertThat(spool.oldest().orElseThrow().getNode()).isEqualTo("ledger-2");
    assertThat(spool.ownRefusalsAfter(0).batches())
        .extracting(RefusalBatch::getNode)
        .containsExactly("ledger-2");
    assertThat(kept).containsExactly("ledger-1 ann");
  }

  private void refuse(String subject) {
    spool.add(batch(subject).build());
    forwarder.afterCopy(() -> answered.add(subject + " after " + kept.size() + " kept"));
  }

  private static RefusalBatch.Builder batch(String subject) {
    return RefusalBatch.newBuilder().addRefusals(Refusal.newBuilder().setSubject(subject));
  }

  @Override
  public List<String> names() {
    return List.of("ledger-1", "ledger-2");
  }

  @Override
  public CompletionStage<?> keep(String name, List<RefusalBatch> batches) {
    if (frozen.contains(name)) {
      return new CompletableFuture<>();
    }
    if (down.contains(name)) {
      return CompletableFuture.failedFuture(new IOException("down"));
    }
    batches.forEach(
        batch -> batch.getRefusalsList().forEach(one -> kept.add(name + " " + one.getSubject())));
    return CompletableFuture.completedFuture(null);
  }
}
