package dev.cenotaph.authority.service;

import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.members.Membership;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Finds out how far a majority of the authority has come, by some figure that only rises. A peer
 * holds a question until it can say yes, so any number of waiters cost one round trip.
 *
 * <p>An answer stays true for good: a node that restarts says nothing until it has caught up again.
 */
final class Majority {
  private static final Duration RETRY = Duration.ofMillis(50);

  private static final class Member {
    final Peer peer;
    final NavigableSet<Long> asked = new TreeSet<>();
    long reached = -1;

    Member(Peer peer) {
      this.peer = peer;
    }
  }

  private final Loop loop;
  private final MemberLinks links;
  private final Map<String, Member> others = new LinkedHashMap<>();
  private final BiFunction<Peer, Long, CompletableFuture<Long>> question;
  private final Watermark here;
  private final Watermark majority;
  private long listVersion = -1;
  private boolean countsItself;
  private long appliedHere = -1;

  /** {@code majority} is advanced only from here. */
  Majority(
      Loop loop,
      MemberLinks links,
      BiFunction<Peer, Long, CompletableFuture<Long>> question,
      Watermark majority) {
    this.loop = loop;
    this.question = question;
    this.majority = majority;
    this.links = links;
    here = new Watermark(loop, "This authority node is behind");
  }

  /** Completes once a majority has reached the figure. Any thread may call. */
  CompletableFuture<Long> await(long figure) {
    return figure <= majority.value()
        ? CompletableFuture.completedFuture(figure)
        : onLoop(() -> majority.await(figure));
  }

  /** This node's answer to a peer's question. Any thread may call. */
  CompletableFuture<Long> awaitHere(long figure) {
    return onLoop(() -> here.await(figure));
  }

  /**
   * Takes in this node's own progress. Only for the loop.
   *
   * @param applied how far the state goes that has these members. Nothing beyond is confirmed,
   *     since it may have been committed under a list that has none of them.
   */
  void reachedHere(long figure, long applied, Membership members) {
    if (members.version() != listVersion) {
      listVersion = members.version();
      List<String> names = members.names();
      countsItself = names.contains(links.self());
      others.keySet().retainAll(names);
      names.stream()
          .filter(name -> !name.equals(links.self()))
          .forEach(name -> others.putIfAbsent(name, new Member(links.peer(name))));
    }
    appliedHere = applied;
    here.advance(figure);
    count();
  }

  private void count() {
    long[] reached =
        LongStream.concat(
                countsItself ? LongStream.of(here.value()) : LongStream.empty(),
                others.values().stream().mapToLong(other -> other.reached))
            .sorted()
            .toArray();
    if (reached.length > 0) {
      majority.advance(Math.min(appliedHere, reached[(reached.length - 1) / 2]));
    }
    others.values().forEach(this::ask);
  }

  private CompletableFuture<Long> onLoop(Supplier<CompletableFuture<Long>> await) {
    return CompletableFuture.supplyAsync(
            () -> {
              CompletableFuture<Long> reached = await.get();
              count();
              return reached;
            },
            loop)
        .thenCompose(reached -> reached);
  }

  /** A question that is held back must not delay a lower one, which may be answered at once. */
  private void ask(Member other) {
    Long figure = majority.lowestAwaitedAbove(other.reached);
    if (figure == null || other.asked.floor(figure) != null) {
      return;
    }
    other.asked.add(figure);
    question
        .apply(other.peer, figure)
        .whenComplete(
            (reached, failure) -> {
              if (failure == null) {
                loop.execute(() -> heard(other, figure, reached));
              } else {
                loop.schedule(RETRY, () -> heard(other, figure, -1));
              }
            });
  }

  private void heard(Member other, long asked, long reached) {
    other.asked.remove(asked);
    other.reached = Math.max(other.reached, reached);
    count();
  }
}
