package dev.cenotaph.engines.appendlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.engines.BorrowedSegments;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewSegmentTest {
  @Test
  void oneWhoseHeaderCannotBeWrittenLeavesItsNameFree(@TempDir Path dir) {
    // An interrupt fails the write as a full disk would.
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(
              () ->
                  Segment.create(
                      new Segment.Home(dir, new BorrowedSegments(dir)), new Segment.Name(1, 0), 10))
          .isInstanceOf(IOException.class);
    } finally {
      Thread.interrupted();
    }

    assertThat(dir).isEmptyDirectory();
  }
}
