package dev.cenotaph.authority.recovery;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.replication.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.ObjLongConsumer;

/** Gives a machine a log's commands up to a count, and reports each with its number, from 1. */
final class FirstCommands implements Machine {
  private final Machine machine;
  private final long most;
  private final ObjLongConsumer<ByteString> applied;
  private long count;

  FirstCommands(Machine machine, long most, ObjLongConsumer<ByteString> applied) {
    this.machine = machine;
    this.most = most;
    this.applied = applied;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    if (count == most) {
      return ByteString.EMPTY;
    }
    ByteString answer = machine.apply(index, command);
    applied.accept(command, ++count);
    return answer;
  }

  @Override
  public void snapshot(Path folder) throws IOException {
    machine.snapshot(folder);
  }

  @Override
  public void restore(Path folder) throws IOException {
    machine.restore(folder);
  }

  @Override
  public void reset() throws IOException {
    machine.reset();
  }
}
