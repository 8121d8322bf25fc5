package dev.cenotaph.authority.service;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Budget;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.state.v1.Answer;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.levels.LevelledFields;
import dev.cenotaph.protocol.levels.Levels;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Commits changes through the fence group. A change goes at once if there is room in flight, and
 * otherwise shares a command with others that arrived meanwhile. Erasures queue apart from the
 * rest, so that a node's start or receipt passes a flood of them. Changes of shards pass both, and
 * have a place in flight of their own, because writes wait for them. Receipts may wait for others
 * ({@link ReceiptPace}).
 */
final class Proposer {
  private static final int COMMANDS_IN_FLIGHT = 2;
  private static final int CHANGE_BYTES = 2 << 20;
  private static final int QUEUE_BYTES = 32 << 20;

  /** So many bytes of receipts cost more to apply than their command does to commit. */
  private static final int WORTHWHILE_BYTES = 16 << 10;

  /**
   * Room for about 4,000 subjects, or 500 calls with one each. A busy leader must apply what every
   * node has in flight before the first of it times out. Otherwise no caller is answered, and the
   * log fills with their retries. They stay in flight until a majority has applied them, or the
   * same would happen when the followers are the slow ones.
   */
  private static final int ERASURE_BYTES_IN_FLIGHT = 160 << 10;

  /** A slow authority gets less, down to this, so that its answers still come in time. */
  private static final int LEAST_ERASURE_BYTES_IN_FLIGHT = 10 << 10;

  /** Erasures that take longer than this halve the room in flight, and quicker ones add to it. */
  private static final Duration SLOW = Duration.ofSeconds(2);

  private static final Duration RETRY = Duration.ofMillis(50);

  private static final int OTHER_BYTES_IN_FLIGHT = 2 << 20;
  private static final int SHARD_BYTES_IN_FLIGHT = 1 << 20;

  /** Charged on top of a change's encoded size, for the objects that hold it. */
  private static final int OVERHEAD_BYTES = 256;

  /**
   * A change that has queued this long is dropped, since its caller has most likely given up and
   * asked again.
   */
  private static final Duration STALE = Duration.ofSeconds(5);

  private record Proposal(Change change, long queuedAtNanos, CompletableFuture<Outcome> outcome) {}

  private record Sent(List<Proposal> batch, long atNanos) {}

  private final Loop loop;
  private final Group group;
  private final IntSupplier level;
  private final LongFunction<CompletableFuture<?>> applied;
  private final Lane erasures = new Lane("erasures", ERASURE_BYTES_IN_FLIGHT);
  private final Lane others = new Lane("changes", OTHER_BYTES_IN_FLIGHT);
  private final Lane shards = new Lane("changes of shards", SHARD_BYTES_IN_FLIGHT);
  private final RandomGenerator markIds;
  private final ReceiptPace pace;
  private int inFlight;
  private long committedMark;

  /**
   * {@code applied} ends once a majority has applied a revision, or fails after a while. {@code
   * level} gives the feature level, to any thread.
   */
  Proposer(Loop loop, Group group, LongFunction<CompletableFuture<?>> applied, IntSupplier level) {
    this.level = level;
    this.applied = applied;
    this.loop = loop;
    this.group = group;
    pace = new ReceiptPace(loop, this::send);
    // Seeded by the clocks, so that a simulation repeats. An id need only differ from a lost one.
    markIds = new SplittableRandom(Long.rotateLeft(loop.epochMillis(), 32) ^ loop.nanos());
  }

  /** Gives the outcome once the change is committed. Any thread may call. */
  CompletableFuture<Outcome> propose(Change change) {
    checkArgument(
        change.getSerializedSize() <= CHANGE_BYTES, "A request is %s bytes at most", CHANGE_BYTES);
    int now = level.getAsInt();
    int needed = now == Levels.NEWEST ? now : LevelledFields.levelNeeded(change);
    if (needed > now) {
      return CompletableFuture.failedFuture(
          new ConflictException(
              "This needs feature level %s, and the cluster is at %s. Run \"cenotaph upgrade\" once every node has the new release"
                  .formatted(needed, now)));
    }
    return laneOf(change).add(change);
  }

  /**
   * Whether changes of some kind wait, and none has lately been committed in time. Any thread may
   * call.
   */
  boolean stalled() {
    return Stream.of(erasures, others, shards).anyMatch(lane -> lane.watch.stalled());
  }

  private Lane laneOf(Change change) {
    return switch (change.getKindCase()) {
      case ERASE -> erasures;
      case CHANGE_SHARD -> shards;
      default -> others;
    };
  }

  private void send() {
    loop.checkOnLoop();
    others.dropStale();
    erasures.dropStale();
    shards.dropStale();
    List<Proposal> batch = new ArrayList<>();
    if (inFlight <= COMMANDS_IN_FLIGHT) {
      shards.fill(batch);
    }
    if (batch.isEmpty()
        && inFlight < COMMANDS_IN_FLIGHT
        && (!hasOnlyFewReceipts() || pace.allows())) {
      others.fill(batch);
      erasures.fill(batch);
    }
    if (batch.isEmpty()) {
      return;
    }
    Command.Builder command =
        Command.newBuilder()
            .setFormat(level.getAsInt())
            .setAtMs(loop.epochMillis())
            .setCommittedMark(committedMark)
            .setMarkId(markIds.nextLong() | 1);
    batch.forEach(proposal -> command.addChanges(proposal.change));
    inFlight++;
    Sent sent = new Sent(batch, loop.nanos());
    group
        .submit(command.build().toByteString())
        .whenComplete((answer, failure) -> loop.execute(() -> finish(sent, answer, failure)));
  }

  private boolean hasOnlyFewReceipts() {
    int bytes = 0;
    for (Proposal next : others.queue) {
      bytes += cost(next.change);
      if (!next.change.hasReceipt() || bytes >= WORTHWHILE_BYTES) {
        return false;
      }
    }
    return bytes > 0 && erasures.queue.isEmpty();
  }

  private void finish(Sent sent, ByteString encoded, @Nullable Throwable failure) {
    List<Proposal> batch = sent.batch;
    inFlight--;
    shards.release(batch);
    others.release(batch);
    if (failure != null) {
      // The leader may still have the command, and a retry would only queue behind it.
      releaseErasures(sent, group::catchUp);
      UnavailableException unknown =
          UnavailableException.noMajority("The authority could not confirm the change", failure);
      batch.forEach(proposal -> proposal.outcome.completeExceptionally(unknown));
      return;
    }
    Answer answer = Io.call(() -> Answer.parseFrom(encoded));
    committedMark = Math.max(committedMark, answer.getOutcomes(0).getMark());
    for (int i = 0; i < batch.size(); i++) {
      batch.get(i).outcome.complete(answer.getOutcomes(i));
    }
    releaseErasures(sent, () -> applied.apply(answer.getOutcomes(0).getRevision()));
  }

  /** Erasures keep their room until they are out of the way, however long that takes. */
  private void releaseErasures(Sent sent, Supplier<CompletableFuture<?>> outOfTheWay) {
    if (erasures.share(sent.batch) == 0) {
      return;
    }
    outOfTheWay
        .get()
        .whenComplete(
            (done, late) -> {
              if (late == null) {
                loop.execute(() -> paceErasures(sent));
              } else {
                loop.schedule(
                    RETRY,
                    () -> {
                      erasures.dropStale();
                      releaseErasures(sent, outOfTheWay);
                    });
              }
            });
  }

  private void paceErasures(Sent sent) {
    boolean slow = loop.nanos() - sent.atNanos > SLOW.toNanos();
    erasures.resize(
        Ints.constrainToRange(
            slow ? erasures.size / 2 : erasures.size + LEAST_ERASURE_BYTES_IN_FLIGHT,
            LEAST_ERASURE_BYTES_IN_FLIGHT,
            ERASURE_BYTES_IN_FLIGHT));
    erasures.release(sent.batch);
  }

  private static int cost(Change change) {
    return change.getSerializedSize() + OVERHEAD_BYTES;
  }

  /** A queue with its own limits on what waits and on what is in flight. */
  private final class Lane {
    private final Queue<Proposal> queue = new ArrayDeque<>();
    private final StallWatch watch = new StallWatch(() -> loop.nanos(), STALE);
    private final Budget budget;

    /** The bytes that may yet be put in flight. The last change may overshoot. */
    private int room;

    private int size;

    Lane(String what, int bytesInFlight) {
      budget = new Budget(QUEUE_BYTES, () -> UnavailableException.tooMany(what));
      resize(bytesInFlight);
    }

    void resize(int bytesInFlight) {
      room += bytesInFlight - size;
      size = bytesInFlight;
    }

    CompletableFuture<Outcome> add(Change change) {
      return budget.spend(
          cost(change),
          () -> {
            Proposal proposal = new Proposal(change, loop.nanos(), new CompletableFuture<>());
            watch.follow(proposal.outcome);
            loop.execute(
                () -> {
                  queue.add(proposal);
                  send();
                });
            return proposal.outcome;
          });
    }

    /** The bytes of a batch that came from this lane. */
    int share(List<Proposal> batch) {
      return batch.stream()
          .map(Proposal::change)
          .filter(change -> equals(laneOf(change)))
          .mapToInt(Proposer::cost)
          .sum();
    }

    void release(List<Proposal> batch) {
      room += share(batch);
      send();
    }

    void dropStale() {
      while (!queue.isEmpty() && loop.nanos() - queue.element().queuedAtNanos > STALE.toNanos()) {
        queue
            .remove()
            .outcome
            .completeExceptionally(
                UnavailableException.noMajority("The authority is not committing in time"));
      }
    }

    void fill(List<Proposal> batch) {
      while (!queue.isEmpty() && room > 0) {
        Proposal next = queue.remove();
        batch.add(next);
        room -= cost(next.change);
      }
    }
  }
}
