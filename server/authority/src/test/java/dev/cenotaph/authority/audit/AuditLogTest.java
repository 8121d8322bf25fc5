package dev.cenotaph.authority.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.storage.RocksTable;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.ErasuresGrpc;
import dev.cenotaph.protocol.v1.Reason;
import dev.cenotaph.protocol.v1.Refusal;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import io.grpc.BindableService;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class AuditLogTest {
  @TempDir Path folder;
  private AuditMachine machine;
  private LocalGroup group;
  private AuditLog log;

  @BeforeEach
  void open() throws IOException {
    machine = new AuditMachine(folder.resolve("work"));
    group = new LocalGroup(machine);
    log =
        new AuditLog(
            machine,
            group,
            ForkJoinPool.commonPool(),
            () -> CompletableFuture.completedFuture(null));
  }

  @AfterEach
  void close() {
    machine.close();
  }

  @Test
  void anEventIsStoredOnceHoweverItIsRetriedSplitOrReordered() {
    Random random = new Random(7);
    Set<String> sent = new HashSet<>();
    for (int i = 0; i < 300; i++) {
      int first = 1 + random.nextInt(3000);
      int length = random.nextInt(400);
      long[] sequences =
          random.nextBoolean()
              ? LongStream.range(first, first + length).toArray()
              : random.longs(length, first, first + 200).toArray();
      RefusalBatch batch = batch("n-" + random.nextInt(2), random.nextInt(2) - 1, sequences);
      log.record(batch).join();
      batch
          .getRefusalsList()
          .forEach(refusal -> sent.add(identity(AuditEvent.of(0, batch, refusal))));
    }

    List<AuditEvent> all = pages("", 333);
    assertThat(all.stream().map(AuditLogTest::identity).sorted())
        .containsExactlyElementsOf(new TreeSet<>(sent));
    assertThat(Lists.transform(all, AuditEvent::position))
        .isEqualTo(LongStream.rangeClosed(1, sent.size()).boxed().toList());
    // "s1" is the start of other subjects' ids.
    for (String subject : List.of("s0", "s1", "s12", "nobody")) {
      assertThat(pages(subject, 50))
          .isEqualTo(all.stream().filter(e -> e.refusal().getSubject().equals(subject)).toList());
    }
  }

  @Test
  void aSnapshotHoldsTheEventsAndWhatHasBeenSeen() throws IOException {
    log.record(batch("n-0", 1, 1, 2, 5)).join();
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    machine.snapshot(snapshot);
    log.record(batch("n-0", 1, 9)).join();

    for (int restores = 0; restores < 2; restores++) {
      machine.restore(snapshot);
      log.record(batch("n-0", 1, 2, 3, 9)).join();
      assertThat(pages("", 10))
          .extracting(event -> event.refusal().getSequence())
          .containsExactly(1L, 2L, 5L, 3L, 9L);
    }
    machine.reset();
    assertThat(pages("", 10)).isEmpty();
  }

  @Test
  void batchesThatWaitShareACommand() {
    group.hold();
    List<CompletableFuture<Void>> stored =
        IntStream.rangeClosed(1, 500).mapToObj(i -> log.record(batch("n-0", 1, i))).toList();
    assertThat(stored).noneMatch(CompletableFuture::isDone);

    group.release();

    assertThat(stored).allSatisfy(future -> assertThat(future).isCompleted());
    assertThat(group.commands()).isEqualTo(Recorder.COMMANDS_IN_FLIGHT + 1);
    assertThat(pages("", 1000)).hasSize(500);
  }

  @Test
  void theWaitIsBoundedAndAnOutageFailsAllWhoWait() {
    RefusalBatch large = batch("n-0", 1, LongStream.rangeClosed(1, 50_000).toArray());
    int fit = Recorder.COMMANDS_IN_FLIGHT + Recorder.MAX_WAITING_BYTES / large.getSerializedSize();
    group.hold();
    List<CompletableFuture<Void>> stored =
        Stream.generate(() -> log.record(large)).limit(fit).toList();
    assertThat(stored).noneMatch(CompletableFuture::isDone);
    assertThat(log.record(large)).isCompletedExceptionally();

    group.setDown(true);
    group.release();

    assertThat(stored).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThatThrownBy(log.list("", 0, 1)::join).hasCauseInstanceOf(UnavailableException.class);
    group.setDown(false);
    log.record(batch("n-0", 1, 1)).join();
    assertThat(pages("", 10)).hasSize(1);
  }

  @Test
  void aBadBatchNeverReachesTheGroup() {
    RefusalBatch.Builder badSubject = batch("n-0", 1, 1).toBuilder();
    badSubject.getRefusalsBuilder(0).setSubject("a\0b");
    for (RefusalBatch bad :
        List.of(batch("n-0", 1, 0), batch("n-0", 1, -1), batch("", 1, 1), badSubject.build())) {
      assertThatThrownBy(() -> log.record(bad)).isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(group.commands()).isZero();
  }

  @Test
  void anUnknownFormatIsAClearError() throws IOException {
    assertThatThrownBy(() -> machine.apply(1, ByteString.copyFrom(new byte[] {3})))
        .hasMessageContaining("formats 1 to 2, not 3");
    try (RocksTable table = RocksTable.empty(folder.resolve("later"))) {
      table.put(new byte[] {'h'}, new byte[] {0, 0, 0, 3});
      assertThatThrownBy(() -> new AuditState(table)).hasMessageContaining("formats 1 to 2, not 3");
    }
  }

  @Test
  void theStreamCarriesEveryEventPastItsFlowControlWindow() throws Exception {
    int events = 50 * RefusalStream.PAGE_EVENTS;
    log.record(batch("n-0", 1, LongStream.rangeClosed(1, events).toArray())).join();
    BindableService service =
        new ErasuresGrpc.ErasuresImplBase() {
          @Override
          public void listRefusals(RefusalsRequest request, StreamObserver<RefusalBatch> replies) {
            log.streamRefusals(request, replies);
          }
        };
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(service)
            .build()
            .start();
    ManagedChannel channel = Channels.client("127.0.0.1:" + server.getPort(), "", null);
    try {
      List<Long> sequences = new ArrayList<>();
      ErasuresGrpc.newBlockingStub(channel)
          .listRefusals(RefusalsRequest.getDefaultInstance())
          .forEachRemaining(
              batch -> batch.getRefusalsList().forEach(one -> sequences.add(one.getSequence())));
      assertThat(sequences).isEqualTo(LongStream.rangeClosed(1, events).boxed().toList());
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private List<AuditEvent> pages(String subject, int limit) {
    List<AuditEvent> all = new ArrayList<>();
    List<AuditEvent> page;
    do {
      page = log.list(subject, all.isEmpty() ? 0 : Iterables.getLast(all).position(), limit).join();
      all.addAll(page);
    } while (page.size() == limit);
    return all;
  }

  private static String identity(AuditEvent event) {
    return event.node() + "/" + event.bootId() + "/" + event.refusal().getSequence();
  }

  private static RefusalBatch batch(String node, long bootId, long... sequences) {
    RefusalBatch.Builder batch =
        RefusalBatch.newBuilder().setNode(node).setStore("n").setBootId(bootId);
    for (long sequence : sequences) {
      batch.addRefusals(
          Refusal.newBuilder()
              .setSequence(sequence)
              .setSubject("s" + Math.floorMod(sequence, 23))
              .setReason(Reason.ERASED)
              .setExpectedGeneration(2)
              .setObservedGeneration(1));
    }
    return batch.build();
  }
}
