package dev.cenotaph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.AwaitReply;
import dev.cenotaph.protocol.v1.AwaitRequest;
import dev.cenotaph.protocol.v1.CheckSubjectsReply;
import dev.cenotaph.protocol.v1.CheckSubjectsRequest;
import dev.cenotaph.protocol.v1.EraseReply;
import dev.cenotaph.protocol.v1.EraseRequest;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.ErasuresGrpc;
import dev.cenotaph.protocol.v1.RefusalBatch;
import dev.cenotaph.protocol.v1.RefusalsRequest;
import dev.cenotaph.protocol.v1.RevisionReply;
import dev.cenotaph.protocol.v1.RevisionRequest;
import dev.cenotaph.protocol.v1.SubjectChange;
import dev.cenotaph.protocol.v1.SubjectRequest;
import dev.cenotaph.protocol.v1.SubjectState;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class AuthorityClientTest {
  private final FakeCluster cluster = new FakeCluster();
  private final Map<String, Long> generations = new ConcurrentHashMap<>();
  private final Set<Long> complete = ConcurrentHashMap.newKeySet();
  private final AtomicInteger awaitCalls = new AtomicInteger();
  private final List<Member> members = List.of(new Member(), new Member(), new Member());
  private final Queue<SubjectChange> reopenings = new ConcurrentLinkedQueue<>();
  private volatile long revision;
  private AuthorityClient authority;

  @BeforeEach
  void start() throws IOException {
    cluster.authority(members);
    authority = cluster.client(ClientOptions.DEFAULT).authority();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void deadAndPausedNodesArePassedOver() throws Exception {
    cluster.kill("authority-0");
    members.get(1).paused = true;

    assertThat(authority.erase("ann").get().getGeneration()).isEqualTo(2);
    assertThat(authority.subject("ann").get().getErased()).isTrue();
    List<RefusalBatch> refusals = new ArrayList<>();
    authority.refusals("", refusals::add);
    assertThat(refusals).hasSize(1);
  }

  @Test
  void aCopyDelayedOnAPausedNodeCannotEraseAReopenedSubject() throws Exception {
    members.get(0).paused = true;
    authority.erase("ann").get();
    authority.reopen("ann").get();
    await().until(() -> !members.get(0).held.isEmpty());

    assertThat(members.get(0).held.remove().get()).isInstanceOf(EraseReply.class);

    assertThat(generations).containsEntry("ann", 3L);
  }

  @Test
  void everySendingOfAChangeNamesOneCallAndOnlyTheClientRaisesItsRevision() throws Exception {
    generations.put("ann", 2L);
    revision = 7;
    members.get(0).paused = true;

    assertThat(authority.reopen("ann", 2).get().getGeneration()).isEqualTo(3);

    assertThat(reopenings).allMatch(SubjectChange::hasSeenRevision);
    assertThat(reopenings).extracting(SubjectChange::getSeenRevision).containsOnly(0L, 7L);
    assertThat(reopenings)
        .extracting(SubjectChange::getCallId)
        .doesNotContain(0L)
        .containsOnly(reopenings.element().getCallId());
  }

  @Test
  void aLargeListIsErasedInOrderWhateverTheGenerations() throws Exception {
    List<String> subjects = IntStream.range(0, 25_000).mapToObj(i -> "s" + i).toList();
    generations.putAll(Map.of("s7", 3L, "s10001", 5L, "s24999", 4L));

    List<EraseResult> results =
        authority
            .eraseAllAt(subjects, subject -> generations.getOrDefault(subject, 1L), "", null)
            .get();

    assertThat(results).noneMatch(result -> result.getErasureId() == 0);
    assertThat(Lists.transform(results, EraseResult::getGeneration))
        .isEqualTo(Lists.transform(subjects, generations::get));
    assertThat(generations).containsAllEntriesOf(Map.of("s7", 4L, "s10001", 6L, "s24999", 4L));
  }

  @Test
  void anAddressInALaterPartStopsTheFirst() {
    List<String> subjects =
        IntStream.rangeClosed(0, 10_000)
            .mapToObj(i -> i < 10_000 ? "s" + i : "ann@example.com")
            .toList();

    assertThatThrownBy(() -> authority.eraseAll(subjects).get())
        .hasMessageContaining("e-mail address");
    assertThat(generations).isEmpty();
  }

  @Test
  void noCallEndsAGenerationThatItDoesNotName() {
    generations.putAll(Map.of("ann", 4L, "bo", 3L));

    assertThatThrownBy(() -> authority.reopen("ann").get())
        .hasMessageContaining("FAILED_PRECONDITION");
    assertThatThrownBy(() -> authority.erase("bo", 0)).isInstanceOf(IllegalArgumentException.class);

    assertThat(generations).isEqualTo(Map.of("ann", 4L, "bo", 3L));
  }

  @Test
  void aRepeatThatNamesNoGenerationFailsRatherThanEraseAReopenedSubject() throws Exception {
    generations.put("ann", 3L);

    assertThatThrownBy(() -> authority.erase("ann").get())
        .hasCauseInstanceOf(ReopenedException.class);
    assertThatThrownBy(() -> authority.eraseAll(List.of("ann", "bo")).get())
        .cause()
        .isInstanceOfSatisfying(
            ReopenedException.class,
            spared ->
                assertThat(spared.results())
                    .extracting(EraseResult::getGeneration)
                    .containsExactly(3L, 2L));

    assertThat(generations).isEqualTo(Map.of("ann", 3L, "bo", 2L));
    assertThat(authority.erase("ann", 3).get().getGeneration()).isEqualTo(4);
  }

  @Test
  void theCallersExpectedGenerationIsNeverReplaced() throws Exception {
    generations.put("ann", 3L);
    assertThat(authority.erase("ann", 1).get().getErasureId()).isZero();
    assertThat(generations).containsEntry("ann", 3L);
  }

  @Test
  void reopeningTwiceSucceedsButReopeningALiveSubjectFails() throws Exception {
    generations.put("ann", 2L);
    assertThat(authority.reopen("ann", 2).get().getGeneration()).isEqualTo(3);
    assertThat(authority.reopen("ann", 2).get().getGeneration()).isEqualTo(3);
    assertThat(authority.reopen("ann").get().getGeneration()).isEqualTo(3);
    assertThatThrownBy(() -> authority.reopen("bo").get())
        .hasMessageContaining("FAILED_PRECONDITION");
  }

  @Test
  void manyWaitsShareCallsAndEndOnlyForCompleteErasures() throws Exception {
    CompletableFuture<Void> stuck = authority.awaitComplete(1);
    List<Long> ids = LongStream.rangeClosed(2, 30_000).boxed().toList();
    CompletableFuture<List<Void>> rest = Futures.all(ids, authority::awaitComplete);
    await().until(() -> awaitCalls.get() > 0);
    cluster.kill("authority-0");
    complete.addAll(ids);

    rest.get();

    assertThat(stuck).isNotDone();
    assertThat(awaitCalls.get()).isLessThan(ids.size() / 10);
    complete.add(1L);
    stuck.get();
  }

  @Test
  void withNoNodeAnsweringTheCallFailsAsUnavailable() {
    members.forEach(member -> member.paused = true);
    AuthorityClient impatient =
        cluster.client(ClientOptions.DEFAULT.withDeadline(Duration.ofMillis(500))).authority();
    assertThatThrownBy(() -> impatient.erase("ann").get())
        .hasMessageContaining("UNAVAILABLE: No authority node answered");
  }

  @Test
  void aCallThatTimesOutGivesTheLastReasonThatANodeGave() {
    members.forEach(member -> member.paused = true);
    members.get(0).excuses.add("in force, but not confirmed");
    AuthorityClient impatient =
        cluster.client(ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(5))).authority();
    assertThatThrownBy(() -> impatient.erase("ann").get()).hasMessageContaining("in force");
  }

  @Test
  void thatAChangeIsInForceOutweighsLaterFailures() {
    members.forEach(member -> member.paused = true);
    members.get(0).excuses.addAll(List.of("[unconfirmed] It is in force", "It is starting"));
    AuthorityClient impatient =
        cluster.client(ClientOptions.DEFAULT.withDeadline(Duration.ofSeconds(5))).authority();
    assertThatThrownBy(() -> impatient.erase("ann").get())
        .hasRootCauseMessage("UNAVAILABLE: authority-0: [unconfirmed] It is in force");
  }

  @Test
  void aBadTokenOrIdIsNotRetried() {
    AuthorityClient stranger = cluster.client("wrong", ClientOptions.DEFAULT).authority();
    assertThatThrownBy(() -> stranger.erase("ann").get()).hasMessageContaining("UNAUTHENTICATED");
    assertThatThrownBy(() -> stranger.awaitComplete(1).get())
        .hasMessageContaining("UNAUTHENTICATED");
    assertThatThrownBy(() -> authority.eraseAll(List.of("ann", "b c")))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(generations).isEmpty();
  }

  /** One node over the shared state. While paused it keeps the calls that it is sent. */
  private final class Member extends ErasuresGrpc.ErasuresImplBase {
    private final Queue<Supplier<?>> held = new ConcurrentLinkedQueue<>();
    private final Queue<String> excuses = new ConcurrentLinkedQueue<>();
    private volatile boolean paused;

    @Override
    public void erase(EraseRequest request, StreamObserver<EraseReply> replies) {
      serve(
          replies,
          () ->
              EraseReply.newBuilder()
                  .addAllResults(request.getSubjectsList().stream().map(this::eraseOne).toList())
                  .build());
    }

    @Override
    public void checkSubjects(
        CheckSubjectsRequest request, StreamObserver<CheckSubjectsReply> replies) {
      replies.onError(
          Status.FAILED_PRECONDITION.withDescription("An e-mail address").asException());
    }

    @Override
    public void getRevision(RevisionRequest request, StreamObserver<RevisionReply> replies) {
      serve(replies, () -> RevisionReply.newBuilder().setRevision(revision).build());
    }

    @Override
    public void reopen(SubjectChange change, StreamObserver<SubjectState> replies) {
      reopenings.add(change);
      if (!paused && change.getSeenRevision() < revision) {
        replies.onError(Status.ABORTED.asException());
        return;
      }
      serve(
          replies,
          () -> {
            long from = change.getExpectedGeneration();
            boolean reopened =
                Generations.isTombstone(from)
                    && generations.replace(change.getSubject(), from, from + 1);
            return reopened ? state(change.getSubject()) : null;
          });
    }

    @Override
    public void getSubject(SubjectRequest request, StreamObserver<SubjectState> replies) {
      serve(replies, () -> state(request.getSubject()));
    }

    @Override
    public void awaitComplete(AwaitRequest request, StreamObserver<AwaitReply> replies) {
      awaitCalls.incrementAndGet();
      List<Long> done = request.getIdsList().stream().filter(complete::contains).toList();
      AwaitReply reply = AwaitReply.newBuilder().addAllComplete(done).build();
      CompletableFuture.delayedExecutor(request.getWaitMs(), TimeUnit.MILLISECONDS)
          .execute(() -> serve(replies, () -> reply));
    }

    @Override
    public void listRefusals(RefusalsRequest request, StreamObserver<RefusalBatch> replies) {
      serve(replies, RefusalBatch::getDefaultInstance);
    }

    private EraseResult eraseOne(SubjectChange change) {
      SubjectState now = state(change.getSubject());
      long expected = change.getExpectedGeneration();
      if (!now.getErased() && (expected == 0 || expected == now.getGeneration())) {
        generations.put(change.getSubject(), now.getGeneration() + 1);
        now = state(change.getSubject());
      }
      return EraseResult.newBuilder()
          .setErasureId(now.getErased() ? 1 : 0)
          .setGeneration(now.getGeneration())
          .build();
    }

    private SubjectState state(String subject) {
      long generation = generations.getOrDefault(subject, Generations.FIRST);
      return SubjectState.newBuilder()
          .setGeneration(generation)
          .setErased(Generations.isTombstone(generation))
          .build();
    }

    private <T> void serve(StreamObserver<T> replies, Supplier<T> work) {
      String excuse = excuses.poll();
      if (excuse != null) {
        replies.onError(Status.UNAVAILABLE.withDescription(excuse).asException());
        return;
      }
      if (paused) {
        held.add(work);
        return;
      }
      T reply = work.get();
      if (reply == null) {
        replies.onError(Status.FAILED_PRECONDITION.asException());
      } else {
        FakeRows.answer(replies, reply);
      }
    }
  }
}
