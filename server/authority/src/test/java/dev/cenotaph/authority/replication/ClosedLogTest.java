package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.collect.Iterables;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a member that has stopped tells its heir about the end of its log. */
class ClosedLogTest {
  @TempDir Path root;

  @Test
  void itNamesAnEntryThatExistsThoughAnElectionHasRaisedTheTerm() throws Exception {
    MemberConfig config;
    try (Cluster cluster = new Cluster(root, 3).startAll()) {
      cluster.commit(0, "first");
      cluster.commit(0, "second");
      cluster.read(0);
      config = cluster.fenceConfig(0);
    }
    RatisServer server =
        RatisServer.start(
            config,
            new ListMachine(),
            new StartupGate(config.config().name(), config::members),
            new AppliedIndex());
    LogPosition end = server.last();
    try (server) {
      server.followFrom(end.term() + 5);
    }

    assertThat(server.term()).isEqualTo(end.term() + 5);
    assertThat(server.boundOfLog(config.folder())).isEqualTo(end);

    Path last = Iterables.getLast(new RaftLogFiles(config.folder()).list()).getPath();
    byte[] damaged = Files.readAllBytes(last);
    damaged[0] ^= 1;
    Files.write(last, damaged);
    assertThatIOException().isThrownBy(() -> server.boundOfLog(config.folder()));

    Files.delete(last);
    assertThat(server.boundOfLog(config.folder()).reaches(end)).isTrue();
  }
}
