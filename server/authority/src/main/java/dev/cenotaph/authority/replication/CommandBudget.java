package dev.cenotaph.authority.replication;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Bounds the commands in flight, by size and by number. */
final class CommandBudget {
  private static final int BYTES = 64 << 20;
  static final int COMMANDS = 4096;

  private final Budget bytes =
      new Budget(
          BYTES,
          () ->
              Status.RESOURCE_EXHAUSTED
                  .withDescription("Too many commands are waiting to commit")
                  .asRuntimeException());

  /** Starts the work if the command is valid and there is room for it, until the work ends. */
  CompletableFuture<ByteString> spend(
      ByteString command, Supplier<CompletableFuture<ByteString>> work) {
    if (command.isEmpty() || command.size() > Group.COMMAND_BYTES) {
      return CompletableFuture.failedFuture(
          Status.INVALID_ARGUMENT
              .withDescription("A command must have 1 to " + Group.COMMAND_BYTES + " bytes")
              .asRuntimeException());
    }
    return bytes.spend(Math.max(command.size(), BYTES / COMMANDS), work);
  }
}
