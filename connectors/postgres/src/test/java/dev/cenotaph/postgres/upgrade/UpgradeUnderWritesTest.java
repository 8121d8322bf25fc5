package dev.cenotaph.postgres.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.cenotaph.postgres.attach.Attachment;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Apps write under the old fence until the last step, and the stamps are as if they had written
 * first.
 */
class UpgradeUnderWritesTest extends OldShop {
  private static final List<String> WRITES =
      List.of(
          "UPDATE orders SET person = 'bob' WHERE id = 2",
          "INSERT INTO orders VALUES (7, 'ann'); INSERT INTO lines VALUES (7, 7); INSERT INTO tickets VALUES (7, 7)",
          "UPDATE lines SET id = 0, order_id = 7 WHERE id = 3",
          "INSERT INTO holders VALUES (7, 1, 'ann')",
          "INSERT INTO mails VALUES (8, 'f@x')",
          "INSERT INTO people VALUES ('flo', 'f@x', 2)",
          "UPDATE people SET email = 'a@x' WHERE id = 'flo'",
          "SELECT cenotaph.carry('dee', 3); INSERT INTO visits (id, person) VALUES (7, 'dee')",
          "SELECT cenotaph.carry('dee', 3); INSERT INTO profiles (id, person) VALUES (7, 'dee')");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Following writes to public.lines",
        "Stamping the rows of public.bills",
        "Stamping the rows that apps have written",
        "Replacing the fence"
      })
  void atAnyStep(String step) throws Exception {
    load(3);
    WRITES.forEach(this::underTheOldFence);
    upgrade();
    List<String> ifWrittenFirst = rows();
    load(3);

    upgradeWith(step, () -> WRITES.forEach(this::underTheOldFence));

    assertThat(rows()).isEqualTo(ifWrittenFirst);
    assertThat(stamps("lines")).isEqualTo("0{1:ann} 1{1:bob} 2{1:bob} 5{1:eve} 7{1:ann}");
    assertThat(stamps("bills")).startsWith("1{1:ann,1:bob,1:cy} 2{1:ann,1:bob}");
    assertThat(stamps("mails")).startsWith("1{1:flo}").endsWith("8{1:flo}");
  }

  /** A crash of the server loses the queued keys. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onceItIsPreparedOnlyACrashHasEveryRowStampedAgain(boolean crash) throws Exception {
    load(3);
    WRITES.forEach(this::underTheOldFence);
    upgrade();
    List<String> ifWrittenFirst = rows();
    load(3);
    new Attachment(config).prepare();
    WRITES.forEach(this::underTheOldFence);
    if (crash) {
      server.kill();
      server.boot();
    }

    assertThat(new Attachment(config).plan().contains("Stamping the rows of public.lines"))
        .isEqualTo(crash);
    upgrade();

    assertThat(rows()).isEqualTo(ifWrittenFirst);
  }

  /** The old agent ends a debt by a record of its own, and need not write the row. */
  @Test
  void aChangeToTheOldAgentsRecordsReachesTheStamps() throws Exception {
    load(3);

    upgradeWith(
        "Replacing the fence",
        () ->
            underTheOldFence(
                "DELETE FROM cenotaph.key WHERE subject = 'cy' AND kind ~ '^(shared|owed)'"));

    assertThat(stamps("bills")).startsWith("1{1:bob} ");
  }

  @Test
  void aRowThatHasNoOwnerAtTheLastStepStopsItUntilItsParentComes() throws Exception {
    load(3);

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                upgradeWith(
                    "Replacing the fence",
                    () -> underTheOldFence("INSERT INTO mails VALUES (8, 'f@x')")))
        .withMessageContainingAll("public.mails", "cannot tell");
    underTheOldFence("INSERT INTO people VALUES ('flo', 'f@x')");
    upgrade();

    assertThat(stamps("mails")).endsWith("8{1:flo}");
  }

  private void upgradeWith(String step, Runnable writes) throws Exception {
    List<String> met = new ArrayList<>();
    new Attachment(
            config,
            line -> {
              if (line.contains("] " + step) && met.add(line)) {
                writes.run();
              }
            })
        .attach();
    assertThat(met).hasSize(1);
    reopen();
  }
}
