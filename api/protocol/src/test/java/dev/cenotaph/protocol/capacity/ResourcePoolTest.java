package dev.cenotaph.protocol.capacity;

import static dev.cenotaph.protocol.capacity.ResourcePool.Size.LARGE;
import static dev.cenotaph.protocol.capacity.ResourcePool.Size.SMALL;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cenotaph.protocol.capacity.ResourcePool.Claim;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ResourcePoolTest {
  private final ConnectionTable table = new ConnectionTable(1000);
  private final ResourcePool pool = new ResourcePool("memory", 800, 16);

  @Test
  void oneOwnerLeavesRoomForOthersAndLargeCallsForSmallOnes() {
    assertThat(fill("ann")).hasSize(3);
    assertThat(fill("bob")).hasSize(3);
    assertThat(fill("cy")).isEmpty();
    assertThat(claim("ann").tryHold(1, SMALL)).isTrue();
  }

  @Test
  void anOwnersSmallCallsLeaveRoomForAnothersLargeOne() {
    while (claim("ann").tryHold(1, SMALL)) {}
    assertThat(claim("bob").tryHold(100, LARGE)).isTrue();
  }

  @Test
  void anOwnersSmallCallsDoNotStarveItsLargeOne() throws Exception {
    Claim small = claim("ann");
    assertThat(small.tryHold(1, SMALL)).isTrue();
    while (claim("ann").tryHold(1, SMALL)) {}
    CompletableFuture<Void> large = claim("ann").await(100, LARGE);

    while (!large.isDone()) {
      Thread.sleep(20);
      small.close();
      small = claim("ann");
      small.tryHold(1, SMALL);
    }

    assertThat(large).isCompleted();
  }

  @Test
  void theOwnerWhoHoldsLeastGoesFirst() throws Exception {
    fill("ann");
    List<Claim> bobs = fill("bob");
    CompletableFuture<Void> bob = claim("bob").await(100, LARGE);
    CompletableFuture<Void> cy = claim("cy").await(100, LARGE);
    CompletableFuture<Void> bobAgain = claim("bob").await(100, LARGE);

    bobs.get(0).close();

    cy.get(30, SECONDS);
    assertThat(List.of(bob, bobAgain)).noneMatch(CompletableFuture::isDone);
    assertThat(pool.held()).isEqualTo(600);
  }

  @Test
  void oneOwnerCannotFillTheQueue() {
    fill("ann");
    fill("bob");
    for (int i = 0; i < 8; i++) {
      assertThat(claim("ann").await(100, LARGE)).isNotDone();
    }
    assertThatThrownBy(claim("ann").await(100, LARGE)::join)
        .hasCauseInstanceOf(OverloadedException.class);
    assertThat(claim("bob").await(100, LARGE)).isNotDone();
  }

  @Test
  void aCallThatEndsWhileItWaitsGetsNothing() {
    List<Claim> held = fill("ann");
    Claim gone = claim("ann");
    CompletableFuture<Void> turn = gone.await(100, LARGE);
    gone.close();
    held.forEach(Claim::close);
    gone.hold(100);
    assertThatThrownBy(turn::join).hasCauseInstanceOf(OverloadedException.class);
    assertThat(pool.held()).isZero();
  }

  @Test
  void onlyACallerThatKeepsTheNodeWaitingIsCutAndNeverANode() throws Exception {
    CompletableFuture<Void> working = holdUntilCut(table.accept(null), false);
    ClientConnection node = table.accept(null);
    node.trust();
    CompletableFuture<Void> nodeCut = holdUntilCut(node, true);
    CompletableFuture<Void> stalled = holdUntilCut(table.accept(null), true);

    claim("ann").await(100, LARGE).get(30, SECONDS);

    stalled.get(30, SECONDS);
    assertThat(List.of(working, nodeCut)).noneMatch(CompletableFuture::isDone);
    assertThat(pool.cuts()).isOne();
  }

  @Test
  void farOverTheLimitTheLargestHolderIsCutWithoutWaiting() throws Exception {
    ClientConnection large = table.accept(null);
    CompletableFuture<Void> cut = new CompletableFuture<>();
    large.closeWith(() -> cut.complete(null));
    pool.claim(large, large).buffer(1000);
    claim("ann").buffer(300);
    assertThat(pool.cuts()).isOne();
    cut.get(30, SECONDS);
  }

  private CompletableFuture<Void> holdUntilCut(ClientConnection connection, boolean waits) {
    Claim claim = pool.claim(connection, "ann");
    claim.hold(100);
    claim.waitForCaller(waits);
    CompletableFuture<Void> cut = new CompletableFuture<>();
    connection.closeWith(() -> cut.complete(null));
    return cut.thenRun(claim::close);
  }

  private Claim claim(String owner) {
    return pool.claim(table.accept(null), owner);
  }

  private List<Claim> fill(String owner) {
    List<Claim> held = new ArrayList<>();
    for (Claim next = claim(owner); next.tryHold(100, LARGE); next = claim(owner)) {
      held.add(next);
    }
    return held;
  }
}
