package dev.cenotaph.protocol.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FrameChannelTest {
  private final CompletableFuture<Void> firstWaitOver = new CompletableFuture<>();

  @Test
  void awaitingTerminationHasOneDeadline() throws Exception {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var address = HostAndPort.fromParts("127.0.0.1", node.getLocalPort());
      var target = new CallerLink.Target(address, "", null, null, 0);
      var channel = new FrameChannel(new SlowChannel(), NetworkThread.shared()::next, target);
      assertThat(channel.newCall(RowsGrpc.getCountMethod(), CallOptions.DEFAULT)).isNotNull();
      // The connection closes after the deadline, but within a second whole timeout.
      firstWaitOver.thenRunAsync(
          channel::shutdownNow, CompletableFuture.delayedExecutor(700, MILLISECONDS));

      assertThat(channel.awaitTermination(1, SECONDS)).isFalse();
    }
  }

  /** Terminates at the last moment of whatever wait it is given. */
  private final class SlowChannel extends ManagedChannel {
    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
      unit.sleep(timeout);
      firstWaitOver.complete(null);
      return true;
    }

    @Override
    public ManagedChannel shutdown() {
      return this;
    }

    @Override
    public ManagedChannel shutdownNow() {
      return this;
    }

    @Override
    public boolean isShutdown() {
      return false;
    }

    @Override
    public boolean isTerminated() {
      return false;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String authority() {
      return "slow";
    }
  }
}
