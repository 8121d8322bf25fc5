package dev.cenotaph.authority.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.protocol.v1.Directives;
import dev.cenotaph.protocol.v1.StartRequest;
import dev.cenotaph.protocol.v1.WrittenOffDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that joined in commands which a recovery lacks. */
class ForgottenDisksTest {
  @TempDir Path dir;

  @Test
  void aDiskThatCameAndWentAfterTheBackupIsNamed() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      now.register("ledger");
      now.apply(startOn(101, now.view()));
      Timeline old = now.copy();
      now.apply(startOn(102, now.view())).erase("ann");
      now.apply(startOn(103, now.view()));
      assertThat(namedDisks(now.view())).contains(102L);

      Image recovered = found.backup(old).store("ledger-0", now).recover().state();
      recovered.apply(startOn(103, recovered.view()));
      List<Long> named = namedDisks(recovered.view());

      assertThat(named).containsExactly(101L, 102L);
      assertThat(withUnlistedDisks(recovered)).isEmpty();
    }
  }

  @Test
  void oneThatWasStillInUseIsNamedOnceItsNodeStartsOnAnotherEvenAfterASecondRecovery()
      throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      Survivors.Result first =
          found.backup(backUpAndChangeDisks(now)).store("ledger-0", now).recover();
      assertThat(namedDisks(first.state().view())).doesNotContain(102L);
      found.stores.clear();

      Image recovered = found.disk("a", first).recover().state();
      recovered.apply(startOn(103, recovered.view()));
      recovered.apply(startOn(104, recovered.view()));

      assertThat(namedDisks(recovered.view())).containsExactly(101L, 102L, 103L);
    }
  }

  @Test
  void oneThatIsInUseIsNotNamed() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      Image recovered =
          found.backup(backUpAndChangeDisks(now)).store("ledger-0", now).recover().state();

      recovered.apply(startOn(102, recovered.view()));

      assertThat(namedDisks(recovered.view())).containsExactly(101L);
    }
  }

  @Test
  void aStoreWhoseNodesRememberNoneIsSaidToHaveUnlistedDisks() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      Image recovered =
          found.backup(backUpAndChangeDisks(now)).store("notes-0", now).recover().state();
      recovered.apply(startOn(103, recovered.view()));
      assertThat(namedDisks(recovered.view())).doesNotContain(102L);
      assertThat(withUnlistedDisks(recovered)).containsExactly("ledger");
    }
  }

  @Test
  void aStoreOfManyCopiesForgetsNone() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      Timeline old = backUpAndChangeDisks(now);
      startOnNewDisks(now, 1000, 300);

      Image recovered = found.backup(old).store("ledger-0", now).recover().state();
      recovered.apply(startOn(1299, recovered.view()));

      assertThat(namedDisks(recovered.view())).hasSize(301).contains(102L);
      assertThat(withUnlistedDisks(recovered)).isEmpty();
    }
  }

  @Test
  void aStoreWhoseNodeMayHaveDroppedADiskIsSaidToHaveUnlistedDisks() throws IOException {
    try (Timeline now = new Timeline(dir);
        Survivors found = new Survivors(dir)) {
      Timeline old = backUpAndChangeDisks(now);
      startOnNewDisks(now, 1000, 300);
      Directives cut = now.view().directives("ledger-0").toBuilder().clearDisksWhole().build();
      found.backup(old).store("ledger-0", now).stores.set(0, now.store("ledger-0", cut));

      assertThat(withUnlistedDisks(found.recover().state())).containsExactly("ledger");
    }
  }

  private static void startOnNewDisks(Timeline history, long first, int count) {
    LongStream.range(first, first + count)
        .forEach(disk -> history.apply(startOn(disk, history.view())));
  }

  private static Timeline backUpAndChangeDisks(Timeline now) throws IOException {
    now.register("ledger");
    now.apply(startOn(101, now.view()));
    Timeline old = now.copy();
    now.apply(startOn(102, now.view())).erase("ann");
    return old;
  }

  private static Change.Builder startOn(long disk, View view) {
    return Change.newBuilder()
        .setStart(
            StartRequest.newBuilder()
                .setNode("ledger-0")
                .setBootId(disk)
                .setDiskId(disk)
                .setReplaces(view.stores().get(0).nodes().get(0).incarnation()));
  }

  private static List<String> withUnlistedDisks(Image state) {
    return state.view().controls().saved().getStoresWithUnlistedDisksList();
  }

  private static List<Long> namedDisks(View view) {
    return view.erasure(1).orElseThrow().getWrittenOffDisksList().stream()
        .map(WrittenOffDisk::getDiskId)
        .toList();
  }
}
