package dev.cenotaph.simulation.retention;

import dev.cenotaph.authority.state.v1.Alert;
import dev.cenotaph.protocol.v1.Account;
import dev.cenotaph.protocol.v1.Aftermath;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A {@link Bank} in calm weather, for tests that tell one story each. */
abstract class Scenario {
  /** How an erasure stands. It is partial in the first two. */
  enum Stage {
    PENDING,
    RETAINED,
    COMPLETE
  }

  final World world = new World(1, null);
  final Bank bank = new Bank(world);
  final Books books = bank.books;

  @BeforeEach
  void awaitServing() {
    world.runUntil(bank::serving, Duration.ofSeconds(30));
  }

  void pass(int seconds) {
    world.pass(Duration.ofSeconds(seconds));
  }

  long inSeconds(int seconds) {
    return books.nowMs() + 1000L * seconds;
  }

  Stage stage(long id) {
    return bank.read(
        view ->
            view.erasure(id).orElseThrow().getPendingStoresCount() > 0
                ? Stage.PENDING
                : view.catalog().isRetained(id) ? Stage.RETAINED : Stage.COMPLETE);
  }

  Aftermath aftermath(long id) {
    return bank.read(view -> view.aftermath(id).get(0));
  }

  Account account(long id) {
    return aftermath(id).getAccount();
  }

  String lastError(long id) {
    return bank.read(
        view -> view.erasure(id).orElseThrow().getStoresOrThrow(Bank.STORE).getLastError());
  }

  List<Alert> alerts() {
    return bank.read(view -> view.controls().saved().getAlertsList());
  }
}
