package dev.cenotaph.authority.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.fences.PartialCensus;
import dev.cenotaph.authority.placement.Placement;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.WriteOff;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.config.StoreKind;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.Erasure;
import dev.cenotaph.protocol.v1.Incarnation;
import dev.cenotaph.protocol.v1.Observation;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StartReply;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.StoreProgress;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SweepReport;
import dev.cenotaph.protocol.v1.WrittenOffDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A state with one store, "kv", whose copies of shard 0 the tests speak for by node number. */
public abstract class CopiesFixture {
  private final Map<Integer, Long> incarnations = new HashMap<>();
  private final PartialCensus census = new PartialCensus();
  private FenceMachine machine;
  private int shards;
  private int subjects;

  /** The last command's index, which is its time too. */
  public long now;

  /** How far the clock of the member that takes the commands is behind that. */
  public long behindMs;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    machine = new FenceMachine(folder, "test");
    machine.reset();
  }

  @AfterEach
  void close() {
    machine.close();
  }

  static StoreSpec spec(int shards, int copies) {
    return new StoreSpec("kv", StoreKind.KEY_VALUE, shards, null).withCopies(copies, 0);
  }

  /** Starts each copy of shard 0, on a disk whose id is 100 more than its node's number. */
  public void register(int shardCount, int copies) {
    shards = shardCount;
    apply(Change.newBuilder().setRegister(Placement.of(spec(shards, copies))));
    spec(shards, copies).nodesOf(0).forEach(node -> start(onDisk(node, 100 + node)));
  }

  public void raise() {
    apply(Change.newBuilder().setAddCopies(Placement.of(spec(shards, 3))));
  }

  public StartRequest.Builder onDisk(int node, long diskId) {
    return StartRequest.newBuilder()
        .setNode("kv-" + node)
        .setShard(0)
        .setBootId(now + 1)
        .setReplaces(incarnations.getOrDefault(node, 0L))
        .setDiskId(diskId);
  }

  public StartReply start(StartRequest.Builder request) {
    StartReply reply = apply(Change.newBuilder().setStart(request)).getStarted();
    incarnations.put(CopyId.of(request.getNode()).shard(), reply.getIncarnation());
    return reply;
  }

  /** Erases a new subject of shard 0, and gives the erasure's id. */
  public long erase() {
    do {
      subjects++;
    } while (new ShardMap(shards).shardOf(subject()) != 0);
    SubjectChange.Builder change =
        SubjectChange.newBuilder().setSubject(subject()).setExpectedGeneration(1);
    apply(Change.newBuilder().setErase(EraseRequest.newBuilder().addSubjects(change)));
    return read(View::position);
  }

  public String subject() {
    return "s" + subjects;
  }

  /** Has these nodes confirm the whole log, with no row removed. */
  public void confirm(int... nodes) {
    for (int node : nodes) {
      apply(Change.newBuilder().setReceipt(receipt(node).setVerified(all().toMessage())));
    }
  }

  /** Has a node confirm the whole log, and say that it removed rows of the newest erasure. */
  public void swept(int node, long rows) {
    SweepReport.Builder report =
        SweepReport.newBuilder().setPosition(all().last()).setRowsSwept(rows);
    apply(
        Change.newBuilder()
            .setReceipt(receipt(node).setVerified(all().toMessage()).addReports(report)));
  }

  public void purge(int... nodes) {
    for (int node : nodes) {
      Observation.Builder seen = Observation.newBuilder();
      seen.getPurgedBuilder().setPositions(all().toMessage());
      observe(node, seen);
    }
  }

  public void find(int node, long id) {
    Observation.Builder seen = Observation.newBuilder();
    seen.getFoundBuilder().addFindsBuilder().setPosition(id).setRows(1);
    observe(node, seen);
  }

  public void observe(int node, Observation.Builder seen) {
    apply(Change.newBuilder().setReceipt(receipt(node).addObservations(seen.setAtMs(now + 1))));
  }

  public Receipt.Builder receipt(int node) {
    return Receipt.newBuilder()
        .setFrom(
            Incarnation.newBuilder()
                .setNode("kv-" + node)
                .setShard(0)
                .setNumber(incarnations.get(node)))
        .setSequence(now)
        .setCountedFrom(1);
  }

  /** Gives the conflict, or nothing if there was none. */
  public String writeOff(int node) {
    WriteOff.Builder order = WriteOff.newBuilder().setNode("kv-" + node).setReason("Fire");
    return apply(
            Change.newBuilder().setBy("olga").setControl(Control.newBuilder().setWriteOff(order)))
        .getConflict();
  }

  public Erasure erasure(long id) {
    return read(view -> view.erasure(id).orElseThrow());
  }

  public StoreProgress progress(long id) {
    return erasure(id).getStoresOrThrow("kv");
  }

  public Aftermath aftermath(long id) {
    return read(view -> view.aftermath(id).get(0));
  }

  public List<Long> namedDisks(long id) {
    return erasure(id).getWrittenOffDisksList().stream().map(WrittenOffDisk::getDiskId).toList();
  }

  /**
   * The nodes that an erasure waits for. Every way of asking must agree on whether there is any.
   */
  public List<String> waitsFor(long id) {
    Erasure erasure = erasure(id);
    boolean complete = erasure.getPendingNodesCount() == 0;
    assertThat(erasure.getPendingStoresList().isEmpty()).isEqualTo(complete);
    assertThat(complete).isEqualTo(read(view -> view.awaitsNoStore(id, erasure.getSubject())));
    assertThat(census.count(this::look, now).partial())
        .isEqualTo(
            all().stream().filter(each -> erasure(each).getPendingStoresCount() > 0).count());
    return erasure.getPendingNodesList();
  }

  public Positions all() {
    return Positions.range(1, read(View::position));
  }

  public <T> T read(Function<View, T> reader) {
    return look(reader).orElseThrow();
  }

  public <T> Optional<T> look(Function<View, T> reader) {
    return machine.read(reader);
  }

  public Outcome apply(Change.Builder change) {
    Command.Builder command =
        Command.newBuilder().setFormat(FenceState.FORMAT).setAtMs(++now - behindMs);
    return Io.call(
            () ->
                Answer.parseFrom(
                    machine.apply(now, command.addChanges(change).build().toByteString())))
        .getOutcomes(0);
  }
}
