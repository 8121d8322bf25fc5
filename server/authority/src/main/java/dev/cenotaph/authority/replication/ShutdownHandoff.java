package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.Parting;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.protocol.members.Membership;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Hands over the parting of a member that has stopped. {@link StartupGate} says what it is for. */
final class ShutdownHandoff {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private ShutdownHandoff() {}

  /**
   * Blocks briefly. It goes to the first caught-up member that answers, and to no second even if
   * that fails, because each of two could admit a different boot.
   */
  static void leave(MemberConfig memberConfig, Peers peers, Floor floor) {
    Membership members = memberConfig.members();
    AtomicBoolean sent = new AtomicBoolean();
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<?>[] offers =
        memberConfig.others().stream()
            .map(
                member ->
                    peers
                        .poll(member, members, PollRequest.newBuilder())
                        .thenCompose(
                            heir ->
                                heir.getCaughtUp()
                                        && !heir.hasMembers()
                                        && sent.compareAndSet(false, true)
                                    ? peers
                                        .part(
                                            member,
                                            PartRequest.newBuilder()
                                                .setParting(toMessage(floor))
                                                .setBootId(heir.getBootId())
                                                .setStartsSeen(heir.getStartsSeen()))
                                        .handle((done, failure) -> over.complete(null))
                                    : CompletableFuture.completedFuture(false)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.anyOf(over, CompletableFuture.allOf(offers))
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(unheard -> null)
        .join();
  }

  static Parting toMessage(Floor floor) {
    return Parting.newBuilder()
        .setTerm(floor.term())
        .setLastTerm(floor.entry().term())
        .setLastIndex(floor.entry().index())
        .build();
  }

  static Floor floorOf(Parting parting) {
    return new Floor(
        parting.getTerm(), new LogPosition(parting.getLastTerm(), parting.getLastIndex()));
  }
}
