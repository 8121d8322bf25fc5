package dev.cenotaph.intake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.intake.SubjectFile.Entry;
import dev.cenotaph.intake.SubjectFile.Hints;
import dev.cenotaph.intake.SubjectFile.Remark;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a file cannot say about itself, and the one confirmation that answers it. */
class QuestionsTest {
  private static SubjectFile read(String text, @Nullable String confirmation) {
    return SubjectFile.parse(text.getBytes(UTF_8), 99, Hints.NONE.confirming(confirmation));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cus-7\ncus-3318\ncus-1042\n",
        "10434\n10435\n10436\n10437\n",
        "subject\r\ncus-7\r\ncus-1042\r\n",
        "name,subject id,date\nBo,10436,2027-01-02\nCy,10437,2027-01-03\n"
      })
  void noCutOfAFileGivesAnIdThatTheWholeLacks(String whole) {
    String confirmation = read(whole, null).confirmation();
    var meant = read(whole, confirmation).entries();
    assertThat(meant).hasSizeGreaterThan(1);

    for (int length = 0; length < whole.length(); length++) {
      String cut = whole.substring(0, length);
      assertThat(read(cut, confirmation).entries()).as(cut).isSubsetOf(meant);
    }
  }

  @Test
  void oneConfirmationAnswersEveryQuestion() {
    String text = "ticket,subject,name\nT-1,cus-1,Ann\nT-2,cus-2,Bo";
    SubjectFile asked = read(text, null);

    assertThat(asked.entries()).isEmpty();
    assertThat(asked.flaws()).extracting(Remark::line).containsExactly(1, 1, 3);
    assertThat(read(text, asked.confirmation()).entries())
        .extracting(Entry::subject)
        .containsExactly("cus-1", "cus-2");
  }

  @Test
  void aConfirmationFitsOnlyTheColumnsAndValuesThatWereShown() {
    String confirmation = read("Status,subject\nok,cus-1\n", null).confirmation();

    assertThat(read("Status,subject\nok,cus-2\nOK,cus-3\n", confirmation).entries()).hasSize(2);
    assertThat(read("Status,subject\nok,cus-2\nno,cus-3\n", confirmation).entries()).isEmpty();
    assertThat(read("Status,subject,Review\nok,cus-2,ok\n", confirmation).entries()).isEmpty();
  }

  @Test
  void noConfirmationPassesABadLine() {
    SubjectFile file = read("ticket,subject\nT-1,cus 1", null);

    assertThat(file.confirmation()).isNull();
    assertThat(file.flaws()).extracting(Remark::line).containsExactly(2);
  }
}
