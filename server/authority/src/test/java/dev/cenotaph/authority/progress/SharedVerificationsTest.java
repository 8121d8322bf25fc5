package dev.cenotaph.authority.progress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.placement.Placement;
import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.core.FileTrees;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.Hosting;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptBatch;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.SubjectChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One state is given each batch of receipts whole, and another the same receipts one by one. */
class SharedVerificationsTest {
  private static final int STORES = 40;

  private final long[] incarnations = new long[STORES];
  private final long[] confirmed = new long[STORES];

  @TempDir Path folder;
  private FenceMachine sharing;
  private FenceMachine apart;
  private long now;
  private long end;

  @BeforeEach
  void host() throws IOException {
    sharing = new FenceMachine(folder.resolve("sharing"), "test");
    apart = new FenceMachine(folder.resolve("apart"), "test");
    sharing.reset();
    apart.reset();
    apply(Change.newBuilder().setRegister(Placement.ofHubs(1)));
    Hosting hosting = Hosting.newBuilder().setKind("service").setLevel("fenced").build();
    for (int store = 0; store < STORES; store++) {
      apply(Change.newBuilder().setRegister(Placement.ofHosted("s" + store, hosting)));
      start(store);
    }
  }

  @AfterEach
  void close() {
    sharing.close();
    apart.close();
  }

  @Test
  void everyStoreKeepsItsOwnEvidence() throws IOException {
    Random random = new Random(1);
    for (int pass = 0; pass < 60; pass++) {
      erase(random.nextInt(15) == 0 ? 62 + random.nextInt(4) : 1 + random.nextInt(2));
      start(random.nextInt(STORES));
      List<Receipt.Builder> receipts = new ArrayList<>();
      for (int store = 0; store < STORES; store++) {
        if (random.nextInt(4) > 0) {
          receipts.add(
              receipt(store)
                  .setVerifiedAtMs(now + random.nextInt(2))
                  .setCountedFrom(random.nextLong(end + 2)));
        }
      }
      confirm(receipts);
      assertAlike(view -> view.erasure(end));
    }
    sharing.restore(snapshot(sharing, "saved"));

    for (long id : random.longs(150, 1, end + 1).toArray()) {
      assertAlike(view -> List.of(view.erasure(id), view.aftermath(id)));
      long sinceMs = random.nextLong(now);
      assertAlike(view -> view.catalog().mayHaveBeenOpen(Positions.range(id, id + 3), sinceMs));
    }
  }

  @Test
  void aPassOverManyStoresIsStoredOnce() throws IOException {
    for (int pass = 0; pass < 200; pass++) {
      erase(1);
      confirm(IntStream.range(0, STORES).mapToObj(this::receipt).toList());
    }

    assertThat(tableBytes(sharing, "one")).isLessThan(tableBytes(apart, "other") / 5);
  }

  @Test
  void aNewErasureIsDescribedInFullThoughOnlyTheStoresThatHaveConfirmedAreRead() {
    erase(1);
    confirm(List.of(receipt(3), receipt(5)));

    assertThat(
            sharing.read(
                view ->
                    view.catalog().describeNew(view.catalog().entries(Positions.of(end)).get(0))))
        .isEqualTo(apart.read(view -> view.erasure(end).orElseThrow()));
  }

  private void assertAlike(Function<View, ?> reader) {
    assertThat(sharing.read(reader)).isEqualTo(apart.read(reader));
  }

  private void start(int store) {
    apply(
        Change.newBuilder()
            .setStart(
                StartRequest.newBuilder()
                    .setNode("s" + store + "-0")
                    .setBootId(now + 1)
                    .setBlind(true)
                    .setReplaces(incarnations[store]++)));
  }

  private void erase(int subjects) {
    EraseRequest.Builder request = EraseRequest.newBuilder();
    for (int i = 0; i < subjects; i++) {
      request.addSubjects(
          SubjectChange.newBuilder().setSubject("c" + ++end).setExpectedGeneration(1));
    }
    apply(Change.newBuilder().setErase(request));
  }

  private Receipt.Builder receipt(int store) {
    Positions fresh = Positions.range(confirmed[store] + 1, end);
    confirmed[store] = end;
    return Receipt.newBuilder()
        .setFrom(
            Incarnation.newBuilder().setNode("s" + store + "-0").setNumber(incarnations[store]))
        .setSequence(now)
        .setVerified(fresh.toMessage());
  }

  private void confirm(List<Receipt.Builder> receipts) {
    ReceiptBatch.Builder batch = ReceiptBatch.newBuilder();
    Command.Builder singly = command();
    for (Receipt.Builder receipt : receipts) {
      batch.addReceipts(receipt);
      singly.addChangesBuilder().setReceipt(receipt);
    }
    Command.Builder whole =
        singly.clone().clearChanges().addChanges(Change.newBuilder().setReceipts(batch));
    apart.apply(now, singly.build().toByteString());
    sharing.apply(now, whole.build().toByteString());
  }

  private void apply(Change.Builder change) {
    Command command = command().addChanges(change).build();
    apart.apply(now, command.toByteString());
    sharing.apply(now, command.toByteString());
  }

  private Command.Builder command() {
    return Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(++now);
  }

  private Path snapshot(FenceMachine machine, String name) throws IOException {
    Path saved = Files.createDirectory(folder.resolve(name));
    machine.snapshot(saved);
    return saved;
  }

  private long tableBytes(FenceMachine machine, String name) throws IOException {
    return FileTrees.walk(snapshot(machine, name)).stream()
        .filter(file -> file.toString().endsWith(".sst"))
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}
