package dev.cenotaph.hub.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.protocol.StoreLevel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConditionProbeTest {
  @ParameterizedTest
  @CsvSource({
    "DROPS_IF_NONE_MATCH, ignores If-None-Match",
    "SIGNS_NO_HEADER, without its If-Match",
    "HANGS_UP_ONCE_AND_SIGNS_NO_HEADER, without its If-Match",
    "DROPS_IF_MATCH, ignores If-Match",
    "MATCHES_A_MISSING_OBJECT, for an object that was deleted",
    "CHECKS_ONLY_AT_THE_START, deleted meanwhile",
    "LISTS_NOTHING, does not at once list"
  })
  void aServerThatBendsAConditionIsRefused(FlawedS3.Flaw flaw, String words) throws Exception {
    try (FlawedS3 flawed = new FlawedS3(flaw)) {
      Bucket bucket =
          BucketFixture.open(TestS3.settings("files", flawed.port()), StoreLevel.FENCED);

      assertThatIOException().isThrownBy(bucket::check).withMessageContaining(words);
      assertThatIOException()
          .isThrownBy(() -> bucket.reserve(new Folder("ann", 1), "file"))
          .withMessageContaining(words);
    }
  }

  @Test
  void theEmptyListingsOfAServerThatIsStoppingAreNoCountOfZero() throws Exception {
    try (FlawedS3 flawed = new FlawedS3(FlawedS3.Flaw.IS_STOPPING)) {
      Bucket bucket =
          BucketFixture.open(TestS3.settings("files", flawed.port()), StoreLevel.COUNTED);

      assertThatIOException().isThrownBy(() -> bucket.count(List.of("ann")));
    }
  }

  @Test
  void aListNeedsNoRightToReadTheVersioning() throws Exception {
    try (FlawedS3 server = new FlawedS3(FlawedS3.Flaw.HIDES_ITS_VERSIONING)) {
      Bucket bucket =
          BucketFixture.open(TestS3.settings("files", server.port()), StoreLevel.COUNTED);

      assertThat(bucket.names(new Folder("ann", 1), "").items()).isEmpty();
    }
  }
}
