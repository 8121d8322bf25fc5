package dev.cenotaph.agent;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.cenotaph.participant.StoreFaultException;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.v1.CatchUpReply;
import dev.cenotaph.protocol.v1.CatchUpRequest;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.CountRequest;
import dev.cenotaph.protocol.v1.GetRequest;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.Row;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.RowsGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The part of the Rows service that previews, exports and the barrier need. Apps read and write the
 * store itself, under its own access rules, so only the authority may read rows here.
 */
final class AgentService extends RowsGrpc.RowsImplBase {
  private final GatedReads reads;

  AgentService(GatedReads reads) {
    this.reads = reads;
  }

  @Override
  public void list(ListRequest request, StreamObserver<RowPage> client) {
    Callers.require(Role.NODE);
    answer(
        client,
        reads.list(request.getSubject(), request.getCursor(), request.getLimit()),
        List::of);
  }

  @Override
  public void get(GetRequest request, StreamObserver<Row> client) {
    Callers.require(Role.NODE);
    answer(
        client,
        reads.get(request.getSubject(), request.getKey()),
        row -> row.map(AgentService::pieces).orElse(List.of()));
  }

  @Override
  public void count(CountRequest request, StreamObserver<CountReply> client) {
    if (request.getPreview()) {
      Callers.require(Role.NODE);
      answer(client, reads.preview(request.getSubject()), List::of);
      return;
    }
    Callers.require(Role.values());
    answer(
        client,
        reads.count(request.getSubject()),
        rows -> List.of(CountReply.newBuilder().setRows(rows).build()));
  }

  @Override
  public void catchUp(CatchUpRequest request, StreamObserver<CatchUpReply> client) {
    Callers.require(Role.WRITER);
    answer(
        client,
        reads.barrier(),
        position -> List.of(CatchUpReply.newBuilder().setPosition(position).build()));
  }

  private static List<Row> pieces(Row row) {
    ByteString value = row.getValue();
    List<Row> pieces = new ArrayList<>();
    for (int at = 0; at == 0 || at < value.size(); at += Limits.VALUE_BYTES) {
      ByteString piece = value.substring(at, Math.min(value.size(), at + Limits.VALUE_BYTES));
      pieces.add((at == 0 ? row.toBuilder() : Row.newBuilder()).setValue(piece).build());
    }
    return pieces;
  }

  private static <T, R> void answer(
      StreamObserver<R> client, CompletableFuture<T> result, Function<T, List<R>> messages) {
    result
        .thenApply(messages)
        .whenComplete(
            (replies, failure) -> {
              if (failure == null) {
                replies.forEach(client::onNext);
                client.onCompleted();
              } else {
                Throwable cause = Throwables.getRootCause(failure);
                Status status =
                    cause instanceof IllegalArgumentException
                        ? Status.INVALID_ARGUMENT
                        : cause instanceof StoreFaultException
                            ? Status.FAILED_PRECONDITION
                            : Status.UNAVAILABLE;
                client.onError(status.withDescription(cause.getMessage()).asRuntimeException());
              }
            });
  }
}
