package dev.cenotaph.store.api;

import static com.google.common.base.Preconditions.checkArgument;
import static java.lang.Integer.toUnsignedLong;

import com.google.protobuf.ByteString;
import dev.cenotaph.engines.RowEngine;
import dev.cenotaph.engines.Value;
import dev.cenotaph.engines.WorkBudget;
import dev.cenotaph.participant.ReadFilter;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.v1.ListRequest;
import dev.cenotaph.protocol.v1.ReadManyReply;
import dev.cenotaph.protocol.v1.ReadManyReply.Answer;
import dev.cenotaph.protocol.v1.ReadManyRequest;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.store.MisdirectedException;
import dev.cenotaph.store.Store;
import dev.cenotaph.store.api.BoundedReads.Read;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * Gets and lists that share one passage of the gate, one step of a reading thread and one reply.
 * Whatever is large, slow, wrong or for another shard is left unanswered. Its caller then asks for
 * it alone, so it costs the others nothing and gets its own error.
 */
record SharedReads(Requests requests, Store copy, ReadManyRequest request)
    implements Store.Query<ReadManyReply> {
  /** The reply ends with the answer that passes this. */
  private static final int REPLY_BYTES = 512 << 10;

  /** Finding where a read begins costs about as much as visiting this many rows. */
  private static final int SEEK_ROWS = 4;

  private static final Answer UNANSWERED = Answer.getDefaultInstance();

  static Read<ReadManyReply> of(Requests requests, ReadManyRequest request) {
    checkArgument(
        request.getReadsCount() > 0 && request.getReadsCount() <= Limits.PAGE_ROWS,
        "One call makes from 1 to %s reads",
        Limits.PAGE_ROWS);
    ReadManyRequest.Read first = request.getReads(0);
    String subject = first.hasList() ? first.getList().getSubject() : first.getGet().getSubject();
    Store copy = requests.router().bySubject(subject);
    return new Read<>(copy, new SharedReads(requests, copy, request));
  }

  @Override
  public ReadManyReply run(RowEngine engine, ReadFilter filter, WorkBudget budget) {
    ReadManyReply.Builder reply = ReadManyReply.newBuilder();
    int bytes = 0;
    for (int i = 0; i < request.getReadsCount() && bytes < REPLY_BYTES; i++) {
      budget.spendUpTo(SEEK_ROWS);
      Answer answer = answer(request.getReads(i), engine, filter, budget);
      if (budget.isSpent()) {
        // The page may have been cut short by what the others spent.
        break;
      }
      bytes += answer.getSerializedSize();
      reply.addAnswers(answer);
    }
    return reply.build();
  }

  private Answer answer(
      ReadManyRequest.Read asked, RowEngine engine, ReadFilter filter, WorkBudget budget) {
    try {
      if (asked.hasList()) {
        ListRequest list = asked.getList();
        Read<RowPage> read =
            Messages.page(
                requests.list(
                    list.getSubject(), list.getCursor(), toUnsignedLong(list.getLimit())));
        return isOwn(read) ? answerOf(read.query().run(engine, filter, budget)) : UNANSWERED;
      }
      Read<Optional<OpenRow>> read =
          requests.get(asked.getGet().getSubject(), asked.getGet().getKey());
      return isOwn(read) ? answerOf(read.query().run(engine, filter, budget)) : UNANSWERED;
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | MisdirectedException
        | WorkBudget.Overrun e) {
      return UNANSWERED;
    }
  }

  private boolean isOwn(Read<?> read) {
    return read.copy().equals(copy);
  }

  private static Answer answerOf(RowPage page) {
    return Answer.newBuilder().setPage(page).build();
  }

  private static Answer answerOf(Optional<OpenRow> found) throws IOException {
    if (found.isEmpty()) {
      return answerOf(RowPage.getDefaultInstance());
    }
    try (OpenRow open = found.get()) {
      Value value = open.row().value();
      if (value.size() > GetCall.PIECE_BYTES) {
        return UNANSWERED;
      }
      ByteString bytes =
          value instanceof Value.InMemory memory
              ? memory.bytes()
              : ByteString.readFrom(open.value());
      return answerOf(
          RowPage.newBuilder().addRows(Messages.head(open.row()).setValue(bytes)).build());
    }
  }
}
