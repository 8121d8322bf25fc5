package dev.cenotaph.authority.progress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.CopiesFixture;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.core.KnownBug;
import dev.cenotaph.protocol.v1.Receipt;
import dev.cenotaph.protocol.v1.StartReply;
import org.junit.jupiter.api.Test;

/** What a recovery does to the time of an erasure's first answer. */
class FirstDatesTest extends CopiesFixture {
  private void recover() {
    apply(Change.newBuilder().setRecover(Recover.newBuilder().setRevision(1000 * now)));
  }

  private void confirmAfterRecovery(int node) {
    StartReply started = start(onDisk(node, 100 + node).setProgress(all().toMessage()));
    Receipt.Builder receipt = receipt(node).setVerified(all().toMessage());
    receipt.getFromBuilder().setEra(started.getEra());
    apply(Change.newBuilder().setReceipt(receipt));
  }

  @Test
  void aConfirmationThatItHasDoubtedAnswersNothingUntilItIsMadeAgain() {
    register(1, 3);
    long answered = erase();
    confirm(0, 1, 2);
    long answeredAtMs = now;
    long open = erase();
    confirm(0);
    recover();
    confirmAfterRecovery(1);
    recover();
    confirmAfterRecovery(1);
    confirmAfterRecovery(2);

    assertThat(waitsFor(open)).containsExactly("kv-0");
    assertThat(erasure(open).getFirstAnsweredAtMs()).isZero();
    assertThat(erasure(open).getFirstCompletedAtMs()).isZero();

    confirmAfterRecovery(0);
    long lastAtMs = now;
    recover();
    assertThat(erasure(open).getFirstAnsweredAtMs()).isEqualTo(lastAtMs);
    assertThat(erasure(open).getFirstCompletedAtMs()).isEqualTo(lastAtMs);
    assertThat(erasure(answered).getFirstAnsweredAtMs()).isEqualTo(answeredAtMs);
  }

  @Test
  void confirmationsThatItHasLostDoNotPostdateTheFirstAnswer() {
    register(1, 3);
    // The backup ends here. Each node then swept and confirmed, as its progress says at its start.
    long id = erase();
    recover();
    long recoveredAtMs = now;
    for (int node = 0; node < 3; node++) {
      confirmAfterRecovery(node);
    }
    assertThat(waitsFor(id)).isEmpty();

    long firstAtMs = erasure(id).getFirstAnsweredAtMs();
    KnownBug.expectedToFail("L24", () -> assertThat(firstAtMs).isLessThan(recoveredAtMs));
  }
}
