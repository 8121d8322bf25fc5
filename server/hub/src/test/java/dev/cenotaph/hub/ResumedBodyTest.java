package dev.cenotaph.hub;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.hub.connector.ObjectStore.Content;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ResumedBodyTest {
  @Test
  void aDroppedRangeGoesOnWhereItStopped() throws IOException {
    var first = new BufferedInputStream(new ByteArrayInputStream(new byte[] {5, 6}));
    var rest = new Content(206, Map.of(), new ByteArrayInputStream(new byte[] {7, 8}));
    byte[] read = new byte[2];
    try (var body =
        new ResumedBody(
            new Content(206, Map.of("Content-Range", "bytes 5-8/20"), first),
            range -> Optional.of(rest).filter(any -> range.equals("bytes=7-8")))) {
      assertThat(body.read(read)).isEqualTo(2);
      first.close();

      assertThat(body.read(read)).isEqualTo(2);
      assertThat(read).containsExactly(7, 8);
    }
  }
}
