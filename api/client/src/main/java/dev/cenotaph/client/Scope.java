package dev.cenotaph.client;

import com.google.common.base.Throwables;
import dev.cenotaph.protocol.ShardMap;
import dev.cenotaph.protocol.v1.AckRequest;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.ReadManyRequest;
import dev.cenotaph.protocol.v1.ScanRequest;
import dev.cenotaph.protocol.v1.SearchRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tells whether a request that set out for one shard is still that shard's to answer. */
record Scope(int shard, Supplier<ShardMap> table) {
  /** The request must be planned again by the newest table. */
  static final class SplitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    SplitException() {
      super("The shard has been split", null, false, false);
    }
  }

  /** Makes a request, and makes it afresh each time that a split overtakes it. */
  static <T> CompletableFuture<T> acrossSplits(Supplier<CompletableFuture<T>> request) {
    return unlessSplit(request.get(), () -> acrossSplits(request));
  }

  static <T> CompletableFuture<T> unlessSplit(
      CompletableFuture<T> first, Supplier<CompletableFuture<T>> instead) {
    // Composing would wrap the failure, which callers' callbacks get bare.
    CompletableFuture<T> result = new CompletableFuture<>();
    BiConsumer<T, @Nullable Throwable> end =
        (value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        };
    first.whenComplete(
        (value, failure) -> {
          if (failure != null && Throwables.getRootCause(failure) instanceof SplitException) {
            first.exceptionallyCompose(split -> instead.get()).whenComplete(end);
          } else {
            end.accept(value, failure);
          }
        });
    return result;
  }

  boolean owns(String subject) {
    return table.get().shardOf(subject) == shard;
  }

  boolean covers(Object request) {
    if (request instanceof GetRequest get) {
      return owns(get.getSubject());
    } else if (request instanceof ListRequest list) {
      return owns(list.getSubject());
    } else if (request instanceof CountRequest count) {
      return owns(count.getSubject());
    } else if (request instanceof ReadManyRequest many) {
      ReadManyRequest.Read first = many.getReads(0);
      return covers(first.hasList() ? first.getList() : first.getGet());
    } else if (request instanceof ScanRequest scan) {
      return ownsAll(scan.getShard(), scan.getModulus());
    } else if (request instanceof SearchRequest search) {
      return ownsAll(search.getShard(), search.getModulus());
    } else if (request instanceof AckRequest ack) {
      return ack.getModulus() == 0 || ownsAll(ack.getShard(), ack.getModulus());
    }
    return true;
  }

  private boolean ownsAll(int residue, int modulus) {
    ShardMap now = table.get();
    return now.ownerOf(residue) == shard && now.modulus(shard) <= modulus;
  }
}
