package dev.cenotaph.participant.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.cenotaph.core.FolderDisk;
import dev.cenotaph.core.ManualLoop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.NodeAction;
import dev.cenotaph.protocol.v1.RecordReply;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The authority here fails every batch that has a subject whose id begins with "bad". */
class SpoolShipperTest {
  @TempDir Path folder;
  private final ManualLoop loop = new ManualLoop();
  private final List<String> audited = new ArrayList<>();
  private final List<NodeAction> actions = new ArrayList<>();
  private Status failure = Status.INVALID_ARGUMENT.withDescription("No such id");
  private Spool spool;
  private SpoolShipper shipper;
  private long sequence;

  @BeforeEach
  void open() {
    var store = new StoreSpec("ledger", StoreKind.KEY_VALUE, 1, null);
    spool = new Spool(new FolderDisk(folder), new Identity("test", store, 0), () -> 7);
    AuthorityLink link =
        Reflection.newProxy(
            AuthorityLink.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "members" -> 3;
                  case "follow" -> null;
                  default -> record((RefusalBatch) arguments[1]);
                });
    shipper =
        new SpoolShipper(spool, new Worker(loop, loop), link, new AuthorityCalls(loop, link, 0));
  }

  @AfterEach
  void close() {
    spool.close();
  }

  @Test
  void eventsThatTheAuthorityRejectsAreKeptAndReportedAndHoldUpNoOther() throws IOException {
    save("ann", "bad-1", "bob", "cyd", "bad-2");
    save("dee");
    loop.pass(Duration.ofMinutes(1));

    assertThat(audited).containsExactly("ann", "bob", "cyd", "dee");
    assertThat(shipper.bytes()).isZero();
    assertThat(actions).hasSize(1);
    assertThat(actions.get(0).getDetailsMap()).containsEntry("rejected_because", "No such id");
    byte[] kept = Files.readAllBytes(folder.resolve(actions.get(0).getDetailsOrThrow("kept_in")));
    assertThat(RefusalBatch.parseFrom(kept).getRefusalsList())
        .extracting(Refusal::getSubject)
        .containsExactly("bad-1", "bad-2");
  }

  @Test
  void anEventTooLargeToSendHoldsUpNoOther() {
    failure = Status.RESOURCE_EXHAUSTED;
    save("bad" + "x".repeat(9 << 20), "ann");
    loop.pass(Duration.ofMinutes(1));

    assertThat(audited).containsExactly("ann");
    assertThat(actions).hasSize(1);
  }

  @Test
  void anyOtherFailureSetsNothingAside() {
    failure = Status.PERMISSION_DENIED;
    save("bad-1");
    loop.pass(Duration.ofMinutes(1));

    assertThat(actions).isEmpty();
    assertThat(shipper.bytes()).isPositive();
  }

  private void save(String... subjects) {
    RefusalBatch.Builder batch = RefusalBatch.newBuilder();
    for (String subject : subjects) {
      batch.addRefusalsBuilder().setSubject(subject).setSequence(++sequence);
    }
    spool.add(batch.build());
    shipper.ship();
  }

  private CompletableFuture<RecordReply> record(RefusalBatch batch) {
    List<String> subjects = batch.getRefusalsList().stream().map(Refusal::getSubject).toList();
    if (subjects.stream().anyMatch(subject -> subject.startsWith("bad"))) {
      return CompletableFuture.failedFuture(failure.asRuntimeException());
    }
    audited.addAll(subjects);
    actions.addAll(batch.getActionsList());
    return CompletableFuture.completedFuture(RecordReply.getDefaultInstance());
  }
}
