package dev.cenotaph.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.AwaitReply;
import dev.cenotaph.protocol.v1.AwaitRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Waits for any number of erasures with few calls. A new id is asked about at once, so that its
 * completion is seen without delay. Ids that outlast one wait are then asked about together.
 */
final class Completions {
  private static final int MAX_NEW_POLLS = 32;
  private static final int NEW_WAIT_MS = 500;
  private static final int OLD_WAIT_MS = 100;

  private final NodeGroup authority;
  private final MethodDescriptor<AwaitRequest, AwaitReply> method;
  private final Lane newIds = new Lane(MAX_NEW_POLLS, NEW_WAIT_MS);
  private final Lane oldIds = new Lane(1, OLD_WAIT_MS);

  Completions(NodeGroup authority, MethodDescriptor<AwaitRequest, AwaitReply> method) {
    this.method = method;
    this.authority = authority;
  }

  CompletableFuture<Void> await(long id) {
    checkArgument(id > 0 && id < Long.MAX_VALUE, "An erasure's id is a positive number");
    Waiter waiter = new Waiter(id, new CompletableFuture<>());
    newIds.add(List.of(waiter));
    return waiter.complete();
  }

  private record Waiter(long id, CompletableFuture<Void> complete) {}

  private final class Lane {
    private final int maxPolls;
    private final int waitMs;
    private final List<Waiter> waiting = new ArrayList<>();
    private int polls;
    private boolean scheduled;

    Lane(int maxPolls, int waitMs) {
      this.maxPolls = maxPolls;
      this.waitMs = waitMs;
    }

    synchronized void add(List<Waiter> waiters) {
      waiting.addAll(waiters);
      if (!scheduled && !waiting.isEmpty() && polls < maxPolls) {
        scheduled = true;
        // The pause lets a caller's loop over many ids end up in one call.
        authority.after(Duration.ofMillis(1), this::pollWaiting);
      }
    }

    private void pollWaiting() {
      List<List<Waiter>> calls;
      synchronized (this) {
        scheduled = false;
        List<Waiter> wanted = waiting.stream().filter(w -> !w.complete().isDone()).toList();
        waiting.clear();
        calls = Lists.partition(wanted, Limits.SUBJECTS_PER_CALL);
        polls += calls.size();
      }
      for (List<Waiter> waiters : calls) {
        poll(waiters);
      }
    }

    private synchronized void pollEnded() {
      polls--;
      add(List.of());
    }

    private void poll(List<Waiter> waiters) {
      AwaitRequest.Builder request = AwaitRequest.newBuilder().setWaitMs(waitMs);
      waiters.forEach(waiter -> request.addIds(waiter.id()));
      authority
          .call(method, request.build(), Duration.ofMillis(waitMs))
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  answered(waiters, new HashSet<>(reply.getCompleteList()));
                } else {
                  failed(waiters, failure);
                }
                pollEnded();
              });
    }

    private void answered(List<Waiter> waiters, Set<Long> complete) {
      List<Waiter> left = new ArrayList<>();
      for (Waiter waiter : waiters) {
        if (complete.contains(waiter.id())) {
          waiter.complete().complete(null);
        } else {
          left.add(waiter);
        }
      }
      (complete.isEmpty() ? oldIds : this).add(left);
    }

    private void failed(List<Waiter> waiters, Throwable failure) {
      if (Futures.transientFailure(failure) && !authority.closed()) {
        oldIds.add(waiters);
      } else {
        waiters.forEach(waiter -> waiter.complete().completeExceptionally(failure));
      }
    }
  }
}
