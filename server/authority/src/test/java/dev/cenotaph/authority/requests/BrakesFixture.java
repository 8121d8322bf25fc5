package dev.cenotaph.authority.requests;

import dev.cenotaph.authority.state.FenceMachine;
import dev.cenotaph.authority.state.FenceState;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.BrakeOrder;
import dev.cenotaph.authority.state.v1.BrakePolicy;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The brakes in the fence state, with a snapshot taken and loaded wherever a test says. */
abstract class BrakesFixture {
  static final long HOUR_MS = 3_600_000;

  Path dir;
  FenceMachine machine;
  long nowMs = 1_000_000;
  int format = FenceState.FORMAT;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    dir = folder;
    machine = new FenceMachine(dir.resolve("state"), "cluster");
    machine.reset();
    createToken("olga", "configuration");
  }

  @AfterEach
  void close() {
    machine.close();
  }

  static PolicyChange.Builder grace(int seconds) {
    return PolicyChange.newBuilder().setGraceS(seconds);
  }

  static PolicyChange.Builder limit(long subjects) {
    return PolicyChange.newBuilder().setApproveAbove(subjects);
  }

  static TokenChange.Builder token(String name) {
    return TokenChange.newBuilder()
        .setToken(Token.newBuilder().setName(name).setRole("OPERATOR").setSha256(name));
  }

  void twoPeople(PolicyChange.Builder policy) {
    createToken("pia", "olga");
    set("olga", policy);
  }

  void createToken(String name, String by) {
    control(by, Control.newBuilder().setCreateToken(token(name)));
  }

  Outcome set(String by, PolicyChange.Builder change) {
    return order(by, BrakeOrder.newBuilder().setSet(change));
  }

  Outcome approve(String by, long batch) {
    return order(by, BrakeOrder.newBuilder().setApproveBatch(batch));
  }

  long hold(String subject) {
    return control("olga", Control.newBuilder().setPlace(Hold.newBuilder().setSubject(subject)))
        .getNumber();
  }

  void lift(long hold) {
    control("olga", Control.newBuilder().setLift(hold));
  }

  void revoke(String name, String by) {
    control(by, Control.newBuilder().setRevokeToken(token(name)));
  }

  RequestBatch batch(long number) {
    return view().controls().brakes().batch(number).orElseThrow();
  }

  List<Event> events(String type) {
    return view().controls().events(Positions.range(1, Integer.MAX_VALUE)).stream()
        .filter(event -> event.getType().equals(type))
        .toList();
  }

  void expire() {
    control("expiry", Control.newBuilder().setExpire(true));
  }

  List<EraseResult> erase(String by, String... subjects) {
    return apply(by, call(EraseRequest.newBuilder(), subjects)).getErased().getResultsList();
  }

  Outcome part(int toFollow, String... subjects) {
    return apply(
        "olga",
        call(
            EraseRequest.newBuilder().setBatchKey("file").setSubjectsToFollow(toFollow), subjects));
  }

  static Change.Builder call(EraseRequest.Builder request, String... subjects) {
    Stream.of(subjects)
        .forEach(
            subject -> request.addSubjectsBuilder().setSubject(subject).setExpectedGeneration(1));
    return Change.newBuilder().setErase(request);
  }

  Outcome order(String by, BrakeOrder.Builder order) {
    return control(by, Control.newBuilder().setBrakes(order));
  }

  Outcome control(String by, Control.Builder control) {
    return apply(by, Change.newBuilder().setControl(control));
  }

  Outcome apply(String by, Change.Builder change) {
    return send(by, change.setSeenRevision(view().revision()));
  }

  Outcome send(String by, Change.Builder change) {
    change.setBy(by).getCallBuilder().setId(UUID.randomUUID().toString());
    Command command =
        Command.newBuilder().setFormat(format).setAtMs(nowMs).addChanges(change).build();
    return Io.call(() -> Answer.parseFrom(machine.apply(0, command.toByteString()))).getOutcomes(0);
  }

  void reload() throws IOException {
    Path snapshot = Files.createTempDirectory(dir, "snapshot");
    machine.snapshot(snapshot);
    machine.restore(snapshot);
  }

  View view() {
    return machine.read(view -> view).orElseThrow();
  }

  BrakePolicy policy() {
    return view().controls().brakes().policy().getInForce();
  }

  List<String> erased() {
    return view().fences(0, Integer.MAX_VALUE).stream().map(Fence::getSubject).toList();
  }
}
