package dev.cenotaph.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubjectFileTest {
  @TempDir Path dir;

  private List<String> read(String text) throws IOException {
    return SubjectFile.read(Files.writeString(dir.resolve("ids"), text));
  }

  @Test
  void idsStayText() throws IOException {
    assertThat(read("007\r\n\r\n ../x \na,b\nsubject-1"))
        .containsExactly("007", "../x", "a,b", "subject-1");
  }

  @Test
  void badLinesAreNamed() {
    assertThatThrownBy(() -> read("a\nb c\nd\né\n")).hasMessageContainingAll("line 2", "line 4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"subject\na", "ticket,Subject\n1,a", "title\n\"subject\";x\na;b"})
  void aHeadingIsNeverTakenForASubject(String csv) {
    assertThatThrownBy(() -> read(csv)).hasMessageContaining("heading");
  }
}
