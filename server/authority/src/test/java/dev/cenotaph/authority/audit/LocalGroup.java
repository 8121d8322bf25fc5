package dev.cenotaph.authority.audit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Group;
import dev.cenotaph.authority.replication.Machine;
import io.grpc.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A group of one, which applies each command as it is submitted unless told to hold it. */
public final class LocalGroup implements Group {
  private final Machine machine;
  private final Queue<Runnable> held = new ArrayDeque<>();
  private final List<ByteString> sent = new ArrayList<>();
  private long index;
  private boolean holding;
  private volatile boolean down;
  private volatile Runnable catchingUp = () -> {};

  public LocalGroup(Machine machine) throws IOException {
    this.machine = machine;
    machine.reset();
  }

  public void setDown(boolean value) {
    down = value;
  }

  public void whenCatchingUp(Runnable step) {
    catchingUp = step;
  }

  public synchronized void hold() {
    holding = true;
  }

  public synchronized void release() {
    holding = false;
    while (!held.isEmpty()) {
      held.remove().run();
    }
  }

  /** Whether any command had this text, and so would have put it in a real group's log. */
  public synchronized boolean wasSent(String text) {
    return sent.stream().anyMatch(command -> command.toString(ISO_8859_1).contains(text));
  }

  public synchronized long commands() {
    return index;
  }

  @Override
  public synchronized CompletableFuture<ByteString> submit(ByteString command) {
    sent.add(command);
    Executor when = holding ? held::add : Runnable::run;
    return CompletableFuture.runAsync(() -> {}, when)
        .thenCompose(turn -> catchUp())
        .thenApply(up -> machine.apply(++index, command));
  }

  @Override
  public CompletableFuture<Void> catchUp() {
    catchingUp.run();
    return down
        ? CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException())
        : CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean caughtUp() {
    return true;
  }

  @Override
  public boolean leads() {
    return true;
  }
}
