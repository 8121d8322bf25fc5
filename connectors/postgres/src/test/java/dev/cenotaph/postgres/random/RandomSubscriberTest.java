package dev.cenotaph.postgres.random;

import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.cenotaph.postgres.Subscriber;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A generated history on a publisher, whose subscriber joins late and often lags. */
@SuppressWarnings("NullAway.Init") // Set as the subscription begins.
class RandomSubscriberTest extends RandomHistory {
  private static final int ROUNDS = 4;

  private Subscriber copy;

  static LongStream seeds() {
    return seeds(2);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theSubscriberConfirmsNothingEarlyAndEndsAsTheModelSays(long seed) throws SQLException {
    run(
        seed,
        () -> {
          try (Subscriber started =
              new Subscriber(this, schemaSql.tables(List.of()), schemaSql.entries())) {
            copy = started;
            copy.server.sql("ALTER DATABASE bank SET jit = off");
            writeAndErase();
            sweep();
            copy.subscribe();
            for (int round = 0; round < ROUNDS; round++) {
              round();
            }
          }
        });
  }

  private void round() throws Exception {
    if (random.nextBoolean()) {
      copy.pause();
    }
    int before = erased.size();
    writeAndErase();
    for (Owner owner : erased.subList(before, erased.size())) {
      assertThatIOException()
          .isThrownBy(() -> copy.store.engine().sweep(List.of(Comparison.target(model, owner)), 9))
          .withMessageContaining("Waiting for the subscription");
    }
    sweep();
    reopen();
    copy.catchUp();

    copy.store.engine().grant(() -> Duration.ofMinutes(1));
    Comparison mirror =
        new Comparison(model, copy.connect("app"), copy.connect("postgres"), copy.store);
    mirror.checkVisibility();
    mirror.checkValues();
    for (int subject : liveSubjects()) {
      mirror.checkExport(subject);
    }
    for (Owner owner : erased) {
      mirror.checkWhatIsLeft(owner);
    }
  }

  private void writeAndErase() throws Exception {
    for (int i = 0; i < 15; i++) {
      write();
    }
    erase();
    write();
  }

  @Override
  void advance(int subject) throws Exception {
    super.advance(subject);
    copy.fence(schema.subject(subject), model.generation(subject));
    copy.store.engine().conceal(Duration.ofMinutes(1));
  }
}
