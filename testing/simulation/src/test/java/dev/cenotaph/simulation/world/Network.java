package dev.cenotaph.simulation.world;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.cenotaph.authority.service.ConflictException;
import dev.cenotaph.authority.service.UnavailableException;
import dev.cenotaph.participant.GateClosedException;
import dev.cenotaph.store.replication.NotPrimaryException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Loses, delays, doubles and reorders messages. A request may reach a process that started after it
 * was sent. A reply reaches only the process that asked.
 */
public final class Network {
  /** No answer, or a refusal that asks the caller to try again. */
  public static final class Unanswered extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Unanswered(String why) {
      super(why, null, false, false);
    }
  }

  private record Link(String from, String to) {}

  private static final List<Class<?>> EXPECTED_FAILURES =
      List.of(
          Unanswered.class,
          UnavailableException.class,
          ConflictException.class,
          GateClosedException.class,
          NotPrimaryException.class);

  private final World world;
  private final Multiset<Link> cuts = HashMultiset.create();
  private final Map<Link, Long> lastInOrderAt = new HashMap<>();

  Network(World world) {
    this.world = world;
  }

  /** Drops what one host sends to another, but not the other way, for a time. */
  public void cut(String from, String to, Duration time) {
    Link link = new Link(from, to);
    cuts.add(link);
    world.after(time, () -> cuts.remove(link));
  }

  public void separate(String one, String other, Duration time) {
    cut(one, other, time);
    cut(other, one, time);
  }

  public void heal() {
    cuts.clear();
  }

  public <T extends Endpoint> void send(SimLoop from, Address<T> to, Consumer<T> message) {
    send(from, to, false, message);
  }

  /** As on a connection: only a fault lets a message overtake an earlier one. */
  public <T extends Endpoint> void sendInOrder(SimLoop from, Address<T> to, Consumer<T> message) {
    send(from, to, true, message);
  }

  private <T extends Endpoint> void send(
      SimLoop from, Address<T> to, boolean inOrder, Consumer<T> message) {
    carry(
        from,
        to.host(),
        inOrder,
        () -> {
          T listener = to.listener().get();
          if (listener != null) {
            listener.inbox().arrive(() -> message.accept(listener));
          }
        });
  }

  public void reply(SimLoop from, SimLoop to, Runnable message) {
    carry(from, to.process().host(), false, () -> to.arrive(message));
  }

  /** A request and its answer, which completes on the caller's loop. */
  public <T extends Endpoint, R> CompletableFuture<R> call(
      SimLoop from, Address<T> to, Duration deadline, Function<T, CompletionStage<R>> handler) {
    CompletableFuture<R> answer = withDeadline(from, deadline);
    send(
        from,
        to,
        server ->
            handler
                .apply(server)
                .whenComplete(
                    (result, error) -> {
                      checkExpected(error);
                      reply(server.inbox(), from, () -> settle(answer, result, error));
                    }));
    return answer;
  }

  /** A future that fails unless it is completed in time. */
  public static <R> CompletableFuture<R> withDeadline(SimLoop loop, Duration deadline) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    loop.schedule(deadline, () -> answer.completeExceptionally(new Unanswered("Timed out")));
    return answer;
  }

  private static <R> void settle(CompletableFuture<R> answer, R result, Throwable error) {
    if (error == null) {
      answer.complete(result);
    } else {
      answer.completeExceptionally(error);
    }
  }

  private void checkExpected(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause != null && !EXPECTED_FAILURES.contains(cause.getClass())) {
      world.fail(Promise.NO_CRASH, "A call failed with " + cause, cause);
    }
  }

  private void carry(SimLoop from, String to, boolean inOrder, Runnable arrival) {
    Weather weather = world.weather();
    if (!cuts.isEmpty() && cuts.contains(new Link(from.process().host(), to))) {
      return;
    }
    if (world.chance(weather.loss())) {
      world.count("fault: message lost");
      return;
    }
    if (world.chance(weather.doubling())) {
      world.count("fault: message doubled");
      world.after(world.between(0.1, 4000), arrival);
    }
    if (world.chance(weather.lateness())) {
      world.count("fault: message late");
      world.after(world.between(5, 4000), arrival);
    } else {
      long at = world.now() + world.random().nextInt(50_000, 1_500_000);
      world.at(
          inOrder ? lastInOrderAt.merge(new Link(from.process().host(), to), at, Math::max) : at,
          arrival);
    }
  }
}
