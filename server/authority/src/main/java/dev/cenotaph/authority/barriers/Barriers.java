package dev.cenotaph.authority.barriers;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cenotaph.authority.placement.ShardBook;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.authority.service.Replica;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.stores.CopyId;
import dev.cenotaph.authority.witness.RollbackCheck;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.levels.Levels;
import dev.cenotaph.protocol.v1.BarrierReply;
import dev.cenotaph.protocol.v1.BarrierRequest;
import dev.cenotaph.protocol.v1.CopyReply;
import dev.cenotaph.protocol.v1.CopyRound;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.protocol.v1.Standing;
import dev.cenotaph.protocol.v1.SyncedMark;
import dev.cenotaph.protocol.v1.TokenList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * Answers barriers on the caller's thread, from applied state alone, and tells store nodes when the
 * fence log gains an entry for them or their shard changes. Any thread may call.
 */
public final class Barriers {
  /** About a megabyte at most, and short enough to build on a network thread. */
  private static final long MAX_FENCES = 8192;

  /**
   * With more new fences than this, every node is notified without checking owners, since nearly
   * all would own one.
   */
  private static final long MOST_FENCES_SORTED = 256;

  private static final Duration SYNC_WITHIN = Duration.ofSeconds(2);

  private record Listener(CopyId copy, Consumer<BarrierReply> notices) {}

  private final Loop loop;
  private final Replica replica;
  private final RollbackCheck check;
  private final Leases leases;
  private final Runnable reported;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final Presence presence;

  private final CommitMemory commits = new CommitMemory();
  private long announced;
  private ShardBook announcedShards = ShardBook.EMPTY;

  /** {@code reported} is run on the loop when a report may free an acknowledgement. */
  public Barriers(
      Loop loop,
      Replica replica,
      RollbackCheck check,
      Leases leases,
      Presence presence,
      Runnable reported) {
    this.check = check;
    this.presence = presence;
    this.loop = loop;
    this.leases = leases;
    this.reported = Replica.coalesced(loop, reported);
    this.replica = replica;
    replica.watch(loop, this::announce);
  }

  /** Call it before the first barrier. */
  public void keepCommitsIn(CommitFile file) {
    commits.keepIn(file);
  }

  /** See {@link CommitMemory#merge}. Gives every record, once what was merged is synced. */
  public CompletableFuture<CommitRecords> shareCommits(CommitRecords others) {
    CompletableFuture<CommitRecords> shared = new CompletableFuture<>();
    commits.merge(others);
    answerOnceSynced(others, loop.nanos() + SYNC_WITHIN.toNanos(), shared);
    return shared;
  }

  private void answerOnceSynced(
      CommitRecords merged, long until, CompletableFuture<CommitRecords> shared) {
    if (commits.hasSynced(merged)) {
      shared.complete(commits.all());
    } else if (loop.nanos() - until >= 0) {
      shared.completeExceptionally(
          new UnavailableException("A member cannot sync the marks of commits"));
    } else {
      loop.schedule(SYNC_WITHIN.dividedBy(100), () -> answerOnceSynced(merged, until, shared));
    }
  }

  /**
   * Answers on a stream, and later sends a notice there if the request waits for a sync.
   *
   * @param notices must not block
   */
  public Optional<BarrierReply> answer(BarrierRequest request, Consumer<BarrierReply> notices) {
    return answer(request).map(reply -> tellingOfSync(request, reply, notices));
  }

  private BarrierReply tellingOfSync(
      BarrierRequest request, BarrierReply reply, Consumer<BarrierReply> notices) {
    if (!request.getAwaitsSync() || !reply.hasSyncedOnlyTo()) {
      return reply;
    }

    long round = request.getRound();
    commits.tellWhenSynced(
        request.getFrom(),
        request.getCommitted(),
        reply.getSyncedOnlyTo(),
        offset -> {
          SyncedMark.Builder synced = SyncedMark.newBuilder().setRound(round).setOffset(offset);
          notices.accept(BarrierReply.newBuilder().setSynced(synced).build());
        });
    return reply.toBuilder().setWillTellSynced(true).build();
  }

  /**
   * Answers a node's round, as if each of its copies had asked alone. Those in good standing with
   * no lease share one answer, and each of the others gets its own.
   *
   * @param notices for each seat
   */
  public List<BarrierReply> answerEach(
      BarrierRequest round, LongFunction<Consumer<BarrierReply>> notices) {
    BarrierRequest common = round.toBuilder().clearCopies().clearRound().build();
    checkRange(round);
    round.getCopiesList().forEach(copy -> checkRange(copy.getOwn()));

    List<CopyRound> apart = new ArrayList<>();
    List<BarrierReply> answers = new ArrayList<>(1);
    boolean mayShare = check.cleared() && isPlain(common);
    replica
        .read(view -> sharedAnswer(view, round, mayShare, apart, notices))
        .filter(shared -> shared.getCopiesCount() > 0)
        .ifPresent(answers::add);

    for (CopyRound copy : apart) {
      answer(common.toBuilder().mergeFrom(copy.getOwn()).build(), notices.apply(copy.getSeat()))
          .map(own -> CopyReply.newBuilder().setSeat(copy.getSeat()).setOwn(own))
          .map(own -> BarrierReply.newBuilder().setRound(round.getRound()).addCopies(own).build())
          .ifPresent(answers::add);
    }
    return answers;
  }

  private static boolean isPlain(BarrierRequest request) {
    return request.getLease().getLengthMs() == 0
        && !request.getLease().getStarting()
        && !request.getWantsClock();
  }

  /** Adds the copies that cannot share it to {@code apart}. */
  private BarrierReply sharedAnswer(
      View view,
      BarrierRequest round,
      boolean mayShare,
      List<CopyRound> apart,
      LongFunction<Consumer<BarrierReply>> notices) {
    BarrierReply.Builder shared = BarrierReply.newBuilder();
    for (CopyRound copy : round.getCopiesList()) {
      BarrierRequest own = copy.getOwn();
      if (mayShare && standing(view, own) == Standing.CURRENT && !mayHoldLease(view, own)) {
        BarrierReply part = addOwnPart(BarrierReply.newBuilder(), view, own).build();
        shared.addCopies(
            CopyReply.newBuilder()
                .setSeat(copy.getSeat())
                .setOwn(tellingOfSync(own, part, notices.apply(copy.getSeat()))));
      } else {
        apart.add(copy);
      }
    }

    if (shared.getCopiesCount() > 0) {
      addCommonPart(shared, view, round).setRound(round.getRound()).setStanding(Standing.CURRENT);
    }
    return shared.build();
  }

  private static boolean mayHoldLease(View view, BarrierRequest request) {
    return !view.longestLeasesMs().isEmpty()
        && view.longestLeasesMs().containsKey(CopyId.of(request.getFrom()).name());
  }

  private static void checkRange(BarrierRequest request) {
    checkArgument(request.getRound() != 0, "A barrier's round starts at 1");
    checkArgument(request.getPosition() >= 0, "A barrier's position is out of range");
    Leases.checkLength(request.getLease().getLengthMs());
  }

  /** Empty if this node must stay silent. */
  public Optional<BarrierReply> answer(BarrierRequest request) {
    checkRange(request);

    if (!replica.group().caughtUp()) {
      return Optional.empty();
    }
    if (request.getLease().getStarting()
        && !replica.read(view -> view.hasStarted(request.getFrom())).orElse(false)) {
      return Optional.empty();
    }
    View before = replica.read(view -> view).orElse(null);
    if (before == null) {
      return Optional.empty();
    }
    if (!check.cleared()) {
      return Optional.of(before)
          .filter(view -> view.controls().holds().rollback().isPresent())
          .map(view -> reply(view, request));
    }
    // The report of a node that must start again does not count towards any lease.
    if (!before.recoveredSince(request.getFrom())
        && leases.report(request)
        && leases.holdingBack()) {
      reported.run();
    }
    if (standing(before, request) != Standing.CURRENT) {
      // No round passes on such an answer, so it grants no lease.
      return replica.read(view -> reply(view, request)).filter(Barriers::turnsAway);
    }
    leases.grant(request, replica);
    return request.getWantsClock()
        ? timedReply(request)
        : replica.read(view -> reply(view, request));
  }

  private Optional<BarrierReply> timedReply(BarrierRequest request) {
    long askedAtMs = loop.epochMillis();
    return replica
        .read(view -> reply(view, request))
        .map(
            reply ->
                reply.toBuilder()
                    .setAskedAtMs(askedAtMs)
                    .setAnsweredAtMs(loop.epochMillis())
                    .build());
  }

  /** A node with no mark, such as one on an empty disk, cannot tell that fences are missing. */
  private static Standing standing(View view, BarrierRequest request) {
    Standing own = view.standing(request.getFrom());
    return own == Standing.CURRENT && view.controls().holds().rollback().isPresent()
        ? Standing.ROLLED_BACK
        : own;
  }

  private static boolean turnsAway(BarrierReply reply) {
    return reply.getStanding() != Standing.CURRENT;
  }

  /** Sends a copy's notices to a consumer, which must not block, until the result is run. */
  public Runnable listen(CopyId copy, Consumer<BarrierReply> notices) {
    Listener listener = new Listener(copy, notices);
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  /** Notifies store nodes of new fences. Call it only on the loop. */
  public void announce() {
    loop.checkOnLoop();
    replica.read(View::shards).ifPresent(this::announceShards);
    long position = replica.read(View::position).orElse(0L);
    if (position > announced) {
      Predicate<CopyId> concerned = replica.read(this::concerned).orElse(copy -> true);
      announced = position;
      BarrierReply notice = BarrierReply.newBuilder().setApplied(position).build();
      for (Listener listener : listeners) {
        if (concerned.test(listener.copy)) {
          listener.notices.accept(notice);
        }
      }
    }
  }

  private void announceShards(ShardBook now) {
    ShardBook before = announcedShards;
    announcedShards = now;
    if (now.equals(before)) {
      return;
    }
    BarrierReply notice = BarrierReply.newBuilder().setShardsChanged(true).build();
    for (Listener listener : listeners) {
      if (now.state(listener.copy).getVersion() > before.state(listener.copy).getVersion()) {
        listener.notices.accept(notice);
      }
    }
  }

  /**
   * The copies that new fences wait for: the subjects' owners, to sweep, and lease holders, to
   * report them. Others fetch them with their next barrier.
   */
  private Predicate<CopyId> concerned(View view) {
    if (view.position() - announced > MOST_FENCES_SORTED) {
      return copy -> true;
    }
    Set<CopyId> owners = view.owners(view.fences(announced, MOST_FENCES_SORTED));
    return copy -> owners.contains(copy) || view.longestLeasesMs().containsKey(copy.name());
  }

  private BarrierReply reply(View view, BarrierRequest request) {
    Standing standing = standing(view, request);
    if (standing == Standing.UNREGISTERED) {
      // A retired store has no need to know who is erased.
      return BarrierReply.newBuilder().setRound(request.getRound()).setStanding(standing).build();
    }
    BarrierReply.Builder reply = BarrierReply.newBuilder().setStanding(standing);
    return addOwnPart(addCommonPart(reply, view, request), view, request).build();
  }

  /** What is the same for all the copies of a node that hold the same fences and orders. */
  private BarrierReply.Builder addCommonPart(
      BarrierReply.Builder reply, View view, BarrierRequest request) {
    long after = request.getPosition();
    List<Fence> fences =
        view.fences(after, Math.min(MAX_FENCES, Integer.toUnsignedLong(request.getMaxFences())));
    Directives directives = view.directives(request.getFrom().getNode());
    if (directives.getVersion() > request.getDirectivesVersion()) {
      reply.setDirectives(directives);
    }
    TokenList tokens = view.controls().saved().getTokenList();
    if (tokens.getVersion() > request.getTokensVersion()) {
      reply.setTokens(tokens);
    }
    MemberList members = view.controls().saved().getMembers();
    if (members.getVersion() > request.getMembersVersion()) {
      reply.setMembers(members);
    }

    return reply
        .setApplied(view.position())
        .addAllFences(fences)
        .setThrough(fences.isEmpty() ? view.head() : view.headAt(after + fences.size()));
  }

  /** The copy's shard and its marks. */
  private BarrierReply.Builder addOwnPart(
      BarrierReply.Builder reply, View view, BarrierRequest request) {
    CopyId copy = CopyId.of(request.getFrom());
    ShardState shard = view.shards().state(copy);
    if (shard.getVersion() > request.getShardVersion()) {
      reply.setShard(shard);
    }
    if (view.standing(request.getFrom()) == Standing.CURRENT) {
      if (view.bootId(copy) != 0) {
        presence.asked(copy);
      }
      if (request.getReportedLostCount() > 0) {
        commits.forget(request.getFrom(), request.getReportedLostList());
      }
      if (request.getWantsCommitted()) {
        commits.newest(request.getFrom()).ifPresent(reply::setCommittedBefore);
        reply.addAllCommitsHeard(commits.ofShard(request.getFrom()));
      }
      reply.setKeepsWritten(view.controls().level() >= Levels.OF_0_6);
      if (request.hasCommitted()) {
        commits.note(request.getFrom(), request.getCommitted());
        commits
            .syncedOnlyTo(request.getFrom(), request.getCommitted())
            .ifPresent(reply::setSyncedOnlyTo);
      }
    }
    return reply.setRound(request.getRound());
  }
}
