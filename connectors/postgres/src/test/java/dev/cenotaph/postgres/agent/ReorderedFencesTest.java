package dev.cenotaph.postgres.agent;

import static dev.cenotaph.postgres.TestServer.sql;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.cenotaph.postgres.AttachedBank;
import dev.cenotaph.protocol.v1.Fence;
import dev.cenotaph.protocol.v1.LogHead;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery has given the database's fences other places in the log, and their own to others. */
class ReorderedFencesTest extends AttachedBank {
  private static final List<Fence> RECOVERED =
      List.of(of("ann", 2), of("cy", 2), of("zoe", 2), of("di", 2), of("zoe", 3), of("eve", 2));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void thoseThatItHadStayAndTheOthersFollowThem(int atOnce) throws Exception {
    fence("zoe", 2);
    fence("zoe", 3);
    fence("di", 2);

    install(0, atOnce);
    claim();
    if (atOnce < RECOVERED.size()) {
      assertThat(store.engine().installed().getHash()).isEmpty();
    }
    for (int after = 0; after < RECOVERED.size(); after += atOnce) {
      install(after, after + atOnce);
    }
    open();

    assertThat(store.engine().installed()).isEqualTo(head(6));
    assertThat(
            server.sql(
                "SELECT concat_ws(' ', subject, generation) || ' at ' || position"
                    + " FROM cenotaph.fence WHERE position > 0 ORDER BY position"))
        .containsExactly("zoe 3 at 2", "di 2 at 3", "ann 2 at 4", "cy 2 at 5", "eve 2 at 6");
    assertThat(sql(app, "SELECT DISTINCT customer FROM notes")).containsExactly("bo");
    assertThat(sweep("ann", 10_000)).isPositive();
    assertThat(left("ann")).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "1, position > 4",
    "2, position > 4",
    "6, position > 4",
    "6, position > 2",
    "2, 'position IN (2, 6)'"
  })
  void theNewestAreInstalledAgainAfterSomeoneDeletedThem(int atOnce, String deleted)
      throws Exception {
    fence("zoe", 2);
    fence("zoe", 3);
    fence("di", 2);
    install(0, 6);
    server.sql("DELETE FROM cenotaph_private.fence WHERE " + deleted);
    claim();
    assertThat(store.engine().installed().getPosition()).isZero();

    for (int after = 0; after < RECOVERED.size(); after += atOnce) {
      install(after, after + atOnce);
    }
    open();

    assertThat(store.engine().installed()).isEqualTo(head(6));
    assertThat(server.sql("SELECT max(position) FROM cenotaph.fence")).containsExactly("6");
    assertThat(server.sql("SELECT subject || generation FROM cenotaph.fence WHERE position > 0"))
        .containsExactlyInAnyOrder("zoe3", "di2", "ann2", "cy2", "eve2");
    assertThat(sweep("ann", 10_000)).isPositive();
  }

  @Test
  void aSweepSparesTheRowsOfAReopeningThatTheAuthorityHasForgotten() throws Exception {
    erase("bo");
    fence("bo", 3);
    sql(app, "INSERT INTO notes VALUES ('bo', 'new', 3)");

    fence("bo", 2);

    assertThat(sweep("bo", 99)).isZero();
    assertThat(server.sql("SELECT body FROM notes")).contains("new");
  }

  private void install(int after, int through) throws IOException {
    store.engine().install(RECOVERED.subList(after, through), head(through));
  }

  private static LogHead head(int position) {
    ByteString hash = ByteString.copyFromUtf8("recovered " + position);
    return LogHead.newBuilder().setPosition(position).setHash(hash).build();
  }

  private static Fence of(String subject, long generation) {
    return Fence.newBuilder().setSubject(subject).setGeneration(generation).build();
  }
}
