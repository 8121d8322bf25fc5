package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.recovery.SurvivingTokensTest.Uncalled;
import dev.cenotaph.protocol.v1.FenceCopyReply;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.TokenList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every disk is lost, after recoveries that took the numbers far ahead of the clock. */
class NextEraTest {
  private static final long REACHED = 1L << 52;

  @Test
  void itIsAboveAStoresMarkAndTokenList() {
    assertThat(after(marked(REACHED))).isGreaterThan(REACHED);
    TokenList.Builder tokens = TokenList.newBuilder().setVersion(REACHED);
    assertThat(after(FenceCopyReply.newBuilder().setTokenList(tokens))).isGreaterThan(REACHED);
  }

  @Test
  void aStoreCannotMakeItOverflow() {
    assertThat(after(marked(Long.MAX_VALUE))).isBetween(1L, REACHED);
  }

  private static FenceCopyReply.Builder marked(long number) {
    return FenceCopyReply.newBuilder().setMark(Mark.newBuilder().setNumber(number));
  }

  private static long after(FenceCopyReply.Builder status) {
    StoreCopy store = new StoreCopy("ledger-0", new Uncalled(), status.build());
    return AuthorityRecovery.nextEra(List.of(), List.of(store), List.of());
  }
}
