package dev.cenotaph.http;

import dev.cenotaph.protocol.capacity.ClientConnection;
import dev.cenotaph.protocol.capacity.OverloadedException;
import dev.cenotaph.protocol.capacity.ResourcePool;
import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import dev.cenotaph.protocol.capacity.ResourcePool.Size;
import io.javalin.http.Context;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP call, and the threads and memory that it holds in its token's name until it ends. It
 * takes a handler's thread, then memory, then a sender's thread, so calls never wait in a circle.
 */
public final class Exchange {
  private static final String ATTRIBUTE = Exchange.class.getName();

  private final ClientConnection connection;
  private final ReadAhead request;
  private final WriteBehind response;
  private final HangUp hangUp;
  private final Executor threads;
  private final Claim handler;
  private final Claim memory;
  private final Claim sender;
  private final List<Claim> claims;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  Exchange(
      Request request,
      Response response,
      ClientConnection connection,
      String token,
      Admission.Pools pools) {
    this.connection = connection;
    Claim input = pools.capacity().buffers().claim(connection, connection);
    Claim output = pools.capacity().buffers().claim(connection, connection);
    handler = pools.handlers().claim(connection, token);
    memory = pools.capacity().memory().claim(connection, token);
    sender = pools.senders().claim(connection, token);
    claims = List.of(input, output, handler, memory, sender);
    this.request = new ReadAhead(request, connection, input);
    this.response = new WriteBehind(this.request, response, connection, output);
    hangUp = new HangUp(request, this.response::closeAfterwards);
    threads = request.getComponents().getExecutor();
    request.setAttribute(ATTRIBUTE, this);
  }

  public static Exchange of(Context context) {
    return (Exchange) Objects.requireNonNull(context.req().getAttribute(ATTRIBUTE));
  }

  /**
   * For a handler that may hold about this many bytes while it makes an answer. It starts once
   * there is room, and a long one never takes the threads that small calls need.
   */
  public static io.javalin.http.Handler costing(long bytes, io.javalin.http.Handler handler) {
    return costing(exchange -> CompletableFuture.completedFuture(null), bytes, handler);
  }

  static io.javalin.http.Handler costing(
      Function<Exchange, CompletableFuture<Void>> first,
      long bytes,
      io.javalin.http.Handler handler) {
    Size size = Size.ofBytes(bytes);
    return context -> {
      Exchange exchange = of(context);
      context.future(
          () ->
              first
                  .apply(exchange)
                  .thenCompose(ready -> exchange.memory.await(bytes, size))
                  .thenCompose(held -> exchange.sender.await(1, size))
                  .whenCompleteAsync(
                      (held, failure) -> {
                        if (failure == null) {
                          handle(handler, context);
                        }
                      },
                      exchange.threads));
    };
  }

  /** Where the handler holds what its request or its answer costs. */
  public Claim memory() {
    return memory;
  }

  /** Holds one for as long as the call may block a thread on a long answer. */
  public Claim sender() {
    return sender;
  }

  /** Completes once the call may block a thread on a long answer. What follows must not block. */
  public CompletableFuture<Void> awaitSender() {
    return sender.await(1, Size.LARGE);
  }

  /** The server's threads, on which an answer is written. */
  public Executor threads() {
    return threads;
  }

  /**
   * Whether the caller has closed its connection, or the call has ended. Any thread may ask once
   * the body has been read, and it never blocks.
   */
  public boolean callerLeft() {
    return hangUp.happened();
  }

  /** The step runs once the answer has left, or cannot. It must be quick. */
  public void whenEnded(Runnable step) {
    ended.whenComplete((sent, failure) -> step.run());
  }

  /** The call keeps its place until it ends. */
  CompletableFuture<Void> awaitPlaceIn(ResourcePool pool) {
    Claim place = pool.claimLike(memory);
    whenEnded(place::close);
    return place.await(1, Size.SMALL);
  }

  CompletableFuture<Void> ended() {
    return ended;
  }

  void readThenRun(Handler routes) {
    request.gather(
        size -> {
          if (size == Size.SMALL) {
            runInTurn(routes, size);
          } else {
            // This may be one of Jetty's callbacks, and it makes no other until this one returns.
            threads.execute(() -> runInTurn(routes, size));
          }
        });
  }

  void runInTurn(Handler routes, Size size) {
    if (handler.tryHold(1, size)) {
      run(routes);
      return;
    }
    handler
        .await(1, size)
        .whenCompleteAsync(
            (held, failure) -> {
              if (failure instanceof OverloadedException overloaded) {
                refuse(Problems.overloaded(overloaded));
              } else {
                run(routes);
              }
            },
            threads);
  }

  void run(Handler routes) {
    try {
      if (!routes.handle(request, response, ending())) {
        refuse(new Problem(404, null));
      }
    } catch (Exception e) {
      end(e);
    } finally {
      handler.close();
    }
  }

  void refuse(Problem problem) {
    request.consumeAvailable();
    Problems.write(response, problem, ending());
  }

  Request request() {
    return request;
  }

  /** Answers while the handler may still be at work. */
  CompletableFuture<Void> interrupt(Problem problem) {
    return response.answerInstead(problem);
  }

  private Callback ending() {
    return Callback.from(
        () -> response.flush(Callback.from(() -> end(null), this::end)), this::end);
  }

  void release() {
    claims.forEach(Claim::close);
  }

  private void end(@Nullable Throwable failure) {
    hangUp.stopLooking();
    release();
    connection.caughtUp();
    if (failure == null) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(failure);
    }
  }

  private static void handle(io.javalin.http.Handler handler, Context context) {
    try {
      // The token may have been revoked during the wait.
      Routes.recheck(context);
      handler.handle(context);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }
}
