package dev.cenotaph.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class DirectoryLookupTest {
  @Test
  void aSecondAddressThatAPipeBringsLateIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readAlone("ann@example.com\n", "bob@example.com\n"))
        .withMessage("Give one email at a time");
  }

  @Test
  void blankLinesAreNoAddress() {
    assertThatCode(() -> readAlone("ann@example.com\r\n", "\r\n")).doesNotThrowAnyException();
  }

  /** Nothing is available between the two parts. */
  private static void readAlone(String first, String later) throws IOException {
    InputStream pipe =
        new SequenceInputStream(
            new ByteArrayInputStream(first.getBytes(UTF_8)),
            new ByteArrayInputStream(later.getBytes(UTF_8)));
    DirectoryLookup.readAlone("email", pipe, false, new PrintWriter(Writer.nullWriter()));
  }
}
