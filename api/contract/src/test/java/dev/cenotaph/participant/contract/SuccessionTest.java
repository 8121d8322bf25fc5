package dev.cenotaph.participant.contract;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.cenotaph.core.Positions;
import dev.cenotaph.participant.Engine;
import dev.cenotaph.participant.RemoteEngine;
import dev.cenotaph.participant.Target;
import dev.cenotaph.participant.Verifier;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The suite must tell a store that shuts out a late write from one that lets it in. */
class SuccessionTest {
  @Test
  void aStoreThatChecksItsOwnerAtTheCommitPasses() {
    assertThatNoException()
        .isThrownBy(() -> Succession.of(new Server(true)).checkLateWriteCannotFollowTheSweep());
  }

  @Test
  void aStoreThatChecksOnlyAtTheStartOfAWriteFails() {
    assertThatExceptionOfType(AssertionError.class)
        .isThrownBy(() -> Succession.of(new Server(false)).checkLateWriteCannotFollowTheSweep())
        .withMessageContaining("landed after the sweep");
  }

  private static final class Server implements RemoteFixture {
    private final boolean checksAtCommit;
    private final Client first = new Client();
    private int owner;
    private long rows;

    Server(boolean checksAtCommit) {
      this.checksAtCommit = checksAtCommit;
    }

    private final class Client implements RemoteEngine {
      private int number;

      @Override
      public void shutOutEarlierWriters() {
        number = ++owner;
      }

      @Override
      public long[] sweep(List<Target> targets, int limit) {
        long[] removed = {rows};
        rows = 0;
        return removed;
      }

      @Override
      public void commit(Positions progress) {}

      @Override
      public Positions progress() {
        return Positions.NONE;
      }
    }

    @Override
    public LateWrite beginWrite(Row row) {
      return () -> {
        if (checksAtCommit && first.number != owner) {
          throw new IOException("Shut out");
        }
        rows++;
      };
    }

    @Override
    public Engine openSuccessor() {
      return new Client();
    }

    @Override
    public Engine engine() {
      return first;
    }

    @Override
    public Verifier verifier() {
      return targets -> new long[] {rows};
    }

    @Override
    public void write(List<Row> added) {
      rows += added.size();
    }

    @Override
    public void crash() {}

    @Override
    public void backUp() {}

    @Override
    public void restore() {}

    @Override
    public void close() {}
  }
}
