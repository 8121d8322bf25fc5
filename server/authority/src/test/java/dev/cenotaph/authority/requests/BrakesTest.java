package dev.cenotaph.authority.requests;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.Act;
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
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.authority.state.v1.Hold;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.PolicyChange;
import dev.cenotaph.authority.state.v1.RequestBatch;
import dev.cenotaph.authority.state.v1.TokenChange;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The brakes in the fence state, with a snapshot taken and loaded wherever a test says. */
class BrakesTest {
  private static final long HOUR_MS = 3_600_000;

  private Path dir;
  private FenceMachine machine;
  private long nowMs = 1_000_000;
  private int format = FenceState.FORMAT;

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

  @Test
  void aRequestStartsWhenItsGracePeriodEndsUnlessItIsCancelled() throws IOException {
    set("olga", grace(60));
    long request = erase("olga", "ann", "bo").get(1).getHeldRequest();
    nowMs += 59_999;
    assertThat(erase("olga", "ann").get(0).getBatch()).as("a repeat restarts nothing").isOne();
    control("olga", Control.newBuilder().setCancel(request));
    reload();
    expire();
    assertThat(erased()).isEmpty();

    nowMs++;
    expire();
    assertThat(erased()).containsExactly("ann");
    assertThat(view().controls().brakes().nextDueMs()).isZero();
  }

  @Test
  void requestsBeyondTheLimitOfAnHourWait() throws IOException {
    twoPeople(limit(2));
    erase("olga", "a");
    erase("olga", "a", "b", "b");
    reload();
    nowMs += HOUR_MS;
    erase("olga", "c");
    erase("pia", "d", "e");
    nowMs += 60_000;
    erase("olga", "c", "f");
    expire();
    assertThat(erased()).containsExactly("a", "b", "d", "e", "f");
  }

  @Test
  void aFileThatWouldPassTheLimitWaitsAsAWhole() {
    twoPeople(limit(3));
    part(2, "a", "b");
    assertThat(approve("pia", 1).getConflict()).contains("not been sent to its end");
    part(0, "c", "d");
    assertThat(erased()).isEmpty();

    approve("pia", 1);
    assertThat(erased()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void anApprovalCoversNoSubjectThatComesLater() {
    twoPeople(limit(3));
    part(9, "a");
    part(8, "b");
    BrakeOrder.Builder approval = BrakeOrder.newBuilder().setApproveBatch(1);
    assertThat(order("pia", approval.setSubjects(1)).hasConflict()).isTrue();
    order("pia", approval.setSubjects(2));
    part(0, "c");
    part(0, "d");
    expire();
    assertThat(erased()).containsExactly("a", "b");

    approve("pia", 2);
    assertThat(erased()).containsExactly("a", "b", "c");
  }

  @Test
  void aBatchThatWasWholeCannotGrowBehindItsApproversBack() {
    twoPeople(limit(0));
    part(0, "a");
    part(1, "a");
    part(0, "b");
    approve("pia", 1);
    assertThat(erased()).containsExactly("a");
  }

  @Test
  void nobodyApprovesTheirOwnRequestEvenWithTokensThatTheyMake() throws IOException {
    twoPeople(limit(1));
    createToken("mask", "olga");
    createToken("veil", "mask");
    erase("olga", "a");
    long request = erase("veil", "b").get(0).getHeldRequest();
    reload();
    for (String own : List.of("olga", "mask", "veil")) {
      assertThat(approve(own, 1).hasConflict()).isTrue();
      assertThat(order(own, BrakeOrder.newBuilder().setApproveRequest(request)).hasConflict())
          .isTrue();
      assertThat(order(own, BrakeOrder.newBuilder().setApproveToken("mask")).hasConflict())
          .isTrue();
    }
    order("pia", BrakeOrder.newBuilder().setApproveToken("mask"));
    assertThat(approve("mask", 1).hasConflict()).as("it made the requester").isTrue();
    assertThat(erased()).containsExactly("a");

    approve("olga", 1);
    assertThat(erased()).containsExactly("a", "b");
  }

  @Test
  void aLoneOperatorMayNameASecondPersonOnce() {
    set("olga", limit(0));
    createToken("pia", "olga");
    erase("olga", "a");
    approve("pia", 1);
    control("olga", Control.newBuilder().setRevokeToken(token("pia")));
    set("olga", grace(0).setApproveAbove(0));
    createToken("mask", "olga");
    erase("olga", "b");
    approve("mask", 2);
    assertThat(erased()).containsExactly("a");
  }

  @Test
  void aRepeatUnderAnotherTicketIsOnRecord() {
    twoPeople(grace(60));
    erase("olga", "ann");
    long events = view().controls().saved().getEvents();
    erase("olga", "ann");
    apply("olga", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));

    assertThat(view().controls().events(Positions.range(events + 1, events + 9)))
        .map(event -> List.of(event.getType(), event.getBy(), event.getDetailsOrThrow("ticket")))
        .containsExactly(List.of("erasure_repeated", "olga", "DSR-1"));
  }

  @Test
  void looseningTakesTwo() throws IOException {
    twoPeople(grace(60).setApproveAbove(5));
    BrakePolicy strict = policy();
    for (PolicyChange.Builder looser :
        List.of(grace(59), limit(6), grace(99).setNoApproval(true))) {
      long proposal = set("olga", looser).getNumber();
      assertThat(set("olga", looser).getNumber()).isEqualTo(proposal).isPositive();
      order("olga", BrakeOrder.newBuilder().setApproveProposal(proposal));
      order("pia", BrakeOrder.newBuilder().setApproveProposal(proposal - 1));
      assertThat(policy()).isEqualTo(strict);
    }
    reload();
    order("pia", BrakeOrder.newBuilder().setApproveProposal(3));
    assertThat(policy()).isEqualTo(BrakePolicy.newBuilder().setGraceS(99).build());

    set("olga", grace(0));
    set("pia", grace(0));
    assertThat(policy()).isEqualTo(Policies.NONE);
  }

  @Test
  void anApprovalDoesNotShortenTheGracePeriodOrCoverTheRestOfTheBatch() {
    twoPeople(grace(60).setApproveAbove(0));
    long request = erase("olga", "a", "b").get(1).getHeldRequest();
    order("pia", BrakeOrder.newBuilder().setApproveRequest(request));
    expire();
    assertThat(erased()).isEmpty();

    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("b");
  }

  @Test
  void theEndOfAHoldMeetsTheBrakes() {
    hold("ann");
    erase("olga", "ann");
    twoPeople(grace(60).setApproveAbove(0));
    control("olga", Control.newBuilder().setLift(1));
    nowMs += 60_000;
    expire();
    assertThat(erased()).isEmpty();

    hold("ann");
    approve("pia", 1);
    expire();
    control("olga", Control.newBuilder().setLift(2));
    expire();
    assertThat(erased()).as("the grace period begins again").isEmpty();

    nowMs += 60_000;
    expire();
    assertThat(erased()).as("one approval is enough").containsExactly("ann");
  }

  @Test
  void oneCommandCancelsAFileOfAnySize() throws IOException {
    set("olga", grace(60));
    part(1, IntStream.range(0, 12_000).mapToObj(i -> "s" + i).toArray(String[]::new));
    Change.Builder late =
        call(EraseRequest.newBuilder(), "s11000").setSeenRevision(view().revision());
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    reload();
    assertThat(part(0, "last").getConflict()).contains("b1 was cancelled by olga");
    assertThat(send("olga", late).getOvertaken()).isTrue();
    assertThat(erase("olga", "s11999").get(0).getBatch()).as("a new decision").isEqualTo(2);

    nowMs += 60_000;
    expire();
    expire();
    assertThat(erased()).containsExactly("s11999");
    assertThat(view().controls().holds().numbers().cancelled().size()).isEqualTo(12_000);
    assertThat(view().controls().brakes().open().isEmpty()).isTrue();
  }

  @Test
  void eachCallPlacesAHoldOfItsOwn() {
    long olgas = hold("ann");
    long pias =
        control("pia", Control.newBuilder().setPlace(Hold.newBuilder().setSubject("ann")))
            .getNumber();
    long renewed = hold("ann");
    erase("olga", "ann");
    lift(olgas);
    lift(pias);
    assertThat(erased()).isEmpty();
    assertThat(events("hold_placed")).map(Event::getBy).containsExactly("olga", "pia", "olga");
    lift(renewed);
    assertThat(erased()).containsExactly("ann");
  }

  @Test
  void aLogOfLevel4KeepsItsOutcomes() {
    machine.close();
    machine = new FenceMachine(dir.resolve("older"), "cluster");
    Io.run(machine::reset);
    format = 4;
    set("olga", grace(60));
    erase("olga", "ann");
    assertThat(List.of(hold("ann"), hold("ann"))).containsExactly(1L, 1L);
    nowMs += 60_000;
    expire();
    erase("pia", "ann");
    set("olga", grace(0));
    set("pia", grace(0));
    lift(1);
    assertThat(erased()).containsExactly("ann");
    assertThat(events("erasure_held")).isEmpty();
    assertThat(events("erasure_repeated")).isEmpty();
    assertThat(LevelledFields.levelNeeded(view().controls().holds().request(1).orElseThrow()))
        .isZero();
  }

  @Test
  void aCancellationStopsARequestThatHasMovedToAnotherBatch() throws IOException {
    twoPeople(limit(0));
    long hold = hold("s5999");
    erase("olga", IntStream.range(0, 6000).mapToObj(i -> "s" + i).toArray(String[]::new));
    order("pia", BrakeOrder.newBuilder().setApproveRequest(6000));
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    reload();
    lift(hold);
    expire();
    assertThat(erased()).isEmpty();
    assertThat(events("erasure_cancelled")).hasSize(6000);
  }

  @Test
  void aRepeatIsOnRecordInEveryBatchWhoseCancellationWouldEndIt() {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    apply("olga", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));
    assertThat(events("erasure_repeated")).hasSize(1);
    lift(hold);
    erase("olga", "ann");
    assertThat(List.of(batch(1).getRepeats(), batch(2).getRepeats())).containsExactly(2L, 2L);
  }

  @Test
  void cancellingOneOperatorsRequestLeavesAnothers() throws IOException {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    apply("pia", call(EraseRequest.newBuilder().setTicket("DSR-1"), "ann"));
    reload();
    order("olga", BrakeOrder.newBuilder().setCancelBatch(1));
    lift(hold);
    nowMs += 60_000;
    expire();
    assertThat(view().history("ann")).map(Act::by).containsExactly("pia");
    assertThat(events("erasure_delayed"))
        .map(event -> event.getBy() + " " + event.getDetailsOrDefault("ticket", ""))
        .containsExactly("olga ", "pia DSR-1");
    assertThat(List.of(batch(1).getShared(), batch(2).getShared())).containsExactly(1L, 1L);
  }

  @Test
  void theFirstRequestToStartAnswersTheOthers() {
    twoPeople(limit(2));
    long hold = hold("held");
    erase("olga", "ann", "held", "cy");
    erase("pia", "ann", "held");
    lift(hold);
    approve("pia", 1);
    assertThat(erased()).containsExactly("ann", "held", "cy");
    assertThat(events("erasure_joined")).map(Event::getBy).containsExactly("olga", "olga");
    assertThat(view().controls().holds().numbers().waiting().isEmpty()).isTrue();
  }

  /** The model knows of each request when it was made, and whether it has been cancelled. */
  @Test
  void twoOperatorsRequestsInAnyOrderEraseOnceAndOnlyWhileOneStands() throws IOException {
    twoPeople(grace(10).setApproveAbove(40));
    Random random = new Random(43);
    Map<String, Long> holds = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      nowMs += random.nextInt(1000);
      String subject = "s" + (step / 20 + random.nextInt(3));
      String by = random.nextBoolean() ? "olga" : "pia";
      long number = view().controls().holds().requestsOf(subject).last() - random.nextInt(2);
      long batch = view().controls().holds().request(number).map(HeldRequest::getBatch).orElse(0L);
      switch (random.nextInt(9)) {
        case 0, 1 -> erase(by, subject, "s" + (step / 20 + random.nextInt(3)));
        case 2 -> holds.computeIfAbsent(subject, this::hold);
        case 3 -> lift(requireNonNullElse(holds.remove(subject), 0L));
        case 4 -> approve(by, batch);
        case 5 -> order(by, BrakeOrder.newBuilder().setApproveRequest(number));
        case 6 ->
            control(
                by,
                random.nextBoolean()
                    ? Control.newBuilder().setCancel(number)
                    : Control.newBuilder()
                        .setBrakes(BrakeOrder.newBuilder().setCancelBatch(batch)));
        default -> expire();
      }
      holds.values().removeIf(refused -> refused == 0);
      assertThat(erased()).noneMatch(holds::containsKey);
      if (step % 400 == 0) {
        reload();
      }
    }
    holds.values().forEach(this::lift);
    view().controls().brakes().unapproved().stream().forEach(batch -> approve("third", batch));
    nowMs += 10_000;
    expire();

    HoldBook book = view().controls().holds();
    List<HeldRequest> stood =
        book.numbers().allRequests().minus(book.numbers().cancelled()).stream()
            .mapToObj(number -> book.request(number).orElseThrow())
            .toList();
    assertThat(events("erasure_joined")).hasSizeGreaterThan(10);
    assertThat(erased())
        .containsExactlyInAnyOrderElementsOf(
            stood.stream().map(HeldRequest::getSubject).distinct().toList());
    for (String subject : erased()) {
      Act erasure = view().history(subject).get(0);
      assertThat(stood)
          .anyMatch(
              request ->
                  request.getErasureId() == erasure.position()
                      && request.getBy().equals(erasure.by())
                      && request.getAtMs() <= erasure.atMs() - 10_000);
    }
    assertThat(book.numbers().waiting().plus(view().controls().brakes().open()))
        .isEqualTo(Positions.NONE);
  }

  @Test
  void aWaitingRequestsFirstHoldIsAnnounced() {
    set("olga", grace(60));
    erase("olga", "ann");
    hold("ann");
    hold("ann");
    assertThat(events("erasure_held")).map(Event::getSubject).containsExactly("ann");
  }

  @Test
  void aHeldRequestKeepsItsGracePeriodWhenThePolicyIsLoosened() throws IOException {
    twoPeople(grace(60));
    long hold = hold("ann");
    erase("olga", "ann");
    nowMs += 60_000;
    expire();
    set("olga", grace(0));
    set("pia", grace(0));
    reload();
    lift(hold);
    nowMs += 59_999;
    expire();
    assertThat(erased()).isEmpty();
    nowMs++;
    expire();
    assertThat(erased()).containsExactly("ann");
  }

  @Test
  void erasedSubjectsInAFilesLaterPartsDoNotCount() throws IOException {
    erase("olga", "x", "y", "z");
    twoPeople(limit(2));
    part(4, "a");
    part(2, "b", "x");
    expire();
    assertThat(erased()).hasSize(3);
    reload();
    part(0, "y", "z");
    expire();
    erase("olga", "over");
    assertThat(erased()).containsExactly("x", "y", "z", "a", "b");
  }

  @Test
  void aFileWhoseLastPartPassesTheLimitWaitsAsAWhole() {
    erase("olga", "x");
    twoPeople(limit(2));
    part(3, "a");
    part(1, "b", "x");
    part(0, "c");
    part(0, "x");
    expire();
    assertThat(erased()).containsExactly("x");
  }

  @Test
  void whoeverRevokesEveryOtherOperatorNeedsAnApproval() throws IOException {
    twoPeople(grace(60));
    long hold = hold("held");
    erase("olga", "held");
    nowMs += 60_000;
    expire();
    erase("olga", "before");
    createToken("mask", "olga");
    revoke("pia", "mask");
    reload();
    erase("mask", "after");
    lift(hold);
    nowMs += 60_000;
    expire();
    approve("mask", 2);
    expire();
    assertThat(erased()).isEmpty();

    approve("newly-configured", 2);
    erase("olga", "later");
    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("before", "later");
  }

  @Test
  void aRevocationThatLocksNobodyOutNeedsNoApproval() {
    createToken("leaver", "olga");
    twoPeople(grace(60));
    erase("olga", "ann");
    revoke("leaver", "olga");
    revoke("pia", "pia");
    nowMs += 60_000;
    expire();
    assertThat(erased()).containsExactly("ann");
  }

  /**
   * The model knows only, of each subject, when it was last asked for afresh and what spares it.
   */
  @Test
  void noOrderOfCommandsErasesEarlyOrLosesARequest() throws IOException {
    twoPeople(grace(10).setApproveAbove(0));
    Random random = new Random(41);
    Map<String, Long> askedAtMs = new TreeMap<>();
    Map<String, Long> holds = new TreeMap<>();
    for (int step = 0; step < 2000; step++) {
      nowMs += random.nextInt(2000);
      String subject = "s" + (step / 20 + random.nextInt(4));
      String other = "s" + (step / 20 + random.nextInt(4));
      List<String> before = erased();
      long number = view().controls().holds().requestsOf(subject).last();
      long batch = view().controls().holds().request(number).map(HeldRequest::getBatch).orElse(0L);
      long events = view().controls().saved().getEvents();
      switch (random.nextInt(9)) {
        case 0, 1 -> {
          erase("olga", subject, other);
          List.of(subject, other).forEach(asked -> askedAtMs.putIfAbsent(asked, nowMs));
        }
        case 2 -> holds.computeIfAbsent(subject, this::hold);
        case 3 ->
            control(
                "olga",
                Control.newBuilder().setLift(requireNonNullElse(holds.remove(subject), 0L)));
        case 4 -> approve("pia", batch);
        case 5 -> order("pia", BrakeOrder.newBuilder().setApproveRequest(number));
        case 6 ->
            control(
                "pia",
                random.nextBoolean()
                    ? Control.newBuilder().setCancel(number)
                    : Control.newBuilder()
                        .setBrakes(BrakeOrder.newBuilder().setCancelBatch(batch)));
        default -> expire();
      }
      view().controls().events(Positions.range(events + 1, Integer.MAX_VALUE)).stream()
          .filter(event -> event.getType().equals("erasure_cancelled"))
          .forEach(event -> askedAtMs.remove(event.getSubject()));
      for (String fresh : erased().subList(before.size(), erased().size())) {
        assertThat(askedAtMs.get(fresh)).as(fresh).isLessThanOrEqualTo(nowMs - 10_000);
        assertThat(holds).doesNotContainKey(fresh);
      }
      if (step % 400 == 0) {
        reload();
      }
    }
    assertThat(erased()).hasSizeGreaterThan(10);
    holds.values().forEach(hold -> control("olga", Control.newBuilder().setLift(hold)));
    view().controls().brakes().unapproved().stream().forEach(batch -> approve("pia", batch));
    nowMs += 10_000;
    expire();
    assertThat(erased()).containsExactlyInAnyOrderElementsOf(askedAtMs.keySet());
    assertThat(view().controls().brakes().braked().plus(view().controls().brakes().open()))
        .isEqualTo(Positions.NONE);
  }

  private static PolicyChange.Builder grace(int seconds) {
    return PolicyChange.newBuilder().setGraceS(seconds);
  }

  private static PolicyChange.Builder limit(long subjects) {
    return PolicyChange.newBuilder().setApproveAbove(subjects);
  }

  private static TokenChange.Builder token(String name) {
    return TokenChange.newBuilder()
        .setToken(Token.newBuilder().setName(name).setRole("OPERATOR").setSha256(name));
  }

  private void twoPeople(PolicyChange.Builder policy) {
    createToken("pia", "olga");
    set("olga", policy);
  }

  private void createToken(String name, String by) {
    control(by, Control.newBuilder().setCreateToken(token(name)));
  }

  private Outcome set(String by, PolicyChange.Builder change) {
    return order(by, BrakeOrder.newBuilder().setSet(change));
  }

  private Outcome approve(String by, long batch) {
    return order(by, BrakeOrder.newBuilder().setApproveBatch(batch));
  }

  private long hold(String subject) {
    return control("olga", Control.newBuilder().setPlace(Hold.newBuilder().setSubject(subject)))
        .getNumber();
  }

  private void lift(long hold) {
    control("olga", Control.newBuilder().setLift(hold));
  }

  private void revoke(String name, String by) {
    control(by, Control.newBuilder().setRevokeToken(token(name)));
  }

  private RequestBatch batch(long number) {
    return view().controls().brakes().batch(number).orElseThrow();
  }

  private List<Event> events(String type) {
    return view().controls().events(Positions.range(1, Integer.MAX_VALUE)).stream()
        .filter(event -> event.getType().equals(type))
        .toList();
  }

  private void expire() {
    control("expiry", Control.newBuilder().setExpire(true));
  }

  private List<EraseResult> erase(String by, String... subjects) {
    return apply(by, call(EraseRequest.newBuilder(), subjects)).getErased().getResultsList();
  }

  private Outcome part(int toFollow, String... subjects) {
    return apply(
        "olga",
        call(
            EraseRequest.newBuilder().setBatchKey("file").setSubjectsToFollow(toFollow), subjects));
  }

  private static Change.Builder call(EraseRequest.Builder request, String... subjects) {
    Stream.of(subjects)
        .forEach(
            subject -> request.addSubjectsBuilder().setSubject(subject).setExpectedGeneration(1));
    return Change.newBuilder().setErase(request);
  }

  private Outcome order(String by, BrakeOrder.Builder order) {
    return control(by, Control.newBuilder().setBrakes(order));
  }

  private Outcome control(String by, Control.Builder control) {
    return apply(by, Change.newBuilder().setControl(control));
  }

  private Outcome apply(String by, Change.Builder change) {
    return send(by, change.setSeenRevision(view().revision()));
  }

  private Outcome send(String by, Change.Builder change) {
    change.setBy(by).getCallBuilder().setId(UUID.randomUUID().toString());
    Command command =
        Command.newBuilder().setFormat(format).setAtMs(nowMs).addChanges(change).build();
    return Io.call(() -> Answer.parseFrom(machine.apply(0, command.toByteString()))).getOutcomes(0);
  }

  private void reload() throws IOException {
    Path snapshot = Files.createTempDirectory(dir, "snapshot");
    machine.snapshot(snapshot);
    machine.restore(snapshot);
  }

  private View view() {
    return machine.read(view -> view).orElseThrow();
  }

  private BrakePolicy policy() {
    return view().controls().brakes().policy().getInForce();
  }

  private List<String> erased() {
    return view().fences(0, Integer.MAX_VALUE).stream().map(Fence::getSubject).toList();
  }
}
