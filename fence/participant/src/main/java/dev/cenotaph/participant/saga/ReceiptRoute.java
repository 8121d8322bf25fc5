package dev.cenotaph.participant.saga;

import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.calls.AuthorityCalls;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.ReceiptReply;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** How receipts reach the authority. Gate loop only. */
public interface ReceiptRoute {
  /** Sends it until it is answered. It is asked for afresh at each attempt. */
  void send(Supplier<Receipt> receipt, Consumer<ReceiptReply> answered);

  /** Each in a call of its own. */
  static ReceiptRoute direct(AuthorityLink link, AuthorityCalls calls) {
    return (receipt, answered) ->
        calls.call(member -> link.confirm(member, receipt.get()), answered);
  }
}
