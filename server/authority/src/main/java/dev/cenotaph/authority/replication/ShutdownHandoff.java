package dev.cenotaph.authority.replication;

import com.google.common.collect.Sets;
import dev.cenotaph.authority.replication.StartupGate.Floor;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.Parting;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.members.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Hands over the parting of a member that has stopped. {@link StartupGate} says what it is for. */
final class ShutdownHandoff {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private ShutdownHandoff() {}

  /**
   * Blocks briefly. It goes to the first caught-up members that make a majority with this one, and
   * to no others even if that fails, because each of two sets could admit a different boot.
   */
  static void leave(MemberConfig memberConfig, Peers peers, Floor floor, List<Set<String>> voters) {
    long version = memberConfig.members().version();
    heirs(memberConfig, peers, voters)
        .thenCompose(
            heirs ->
                heirs.isEmpty() && memberConfig.members().version() != version
                    ? heirs(memberConfig, peers, voters)
                    : CompletableFuture.completedFuture(heirs))
        .thenCompose(heirs -> send(peers, floor, heirs))
        .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(unheard -> null)
        .join();
  }

  /** Gives none if too few answer. */
  private static CompletableFuture<Map<String, Standing>> heirs(
      MemberConfig memberConfig, Peers peers, List<Set<String>> voters) {
    String self = memberConfig.config().name();
    Membership members = memberConfig.members();
    List<Set<String>> electorates = new ArrayList<>(voters);
    electorates.add(Set.copyOf(members.names()));
    Map<String, Standing> fit = new ConcurrentHashMap<>();
    List<CompletableFuture<Standing>> answers =
        members.othersThan(self).stream()
            .filter(member -> electorates.stream().anyMatch(all -> all.contains(member)))
            .map(
                member ->
                    peers
                        .poll(member, members, PollRequest.newBuilder())
                        .thenApply(
                            answer -> {
                              if (answer.getCaughtUp() && !answer.hasMembers()) {
                                fit.put(member, answer);
                              }
                              return answer;
                            }))
            .toList();
    return Polls.decide(
            answers,
            heard ->
                Optional.of(Map.copyOf(fit))
                    .filter(
                        some ->
                            StartupGate.mostOfEach(
                                electorates.stream(), Sets.union(some.keySet(), Set.of(self)))))
        .thenApply(found -> found.orElse(Map.of()));
  }

  private static CompletableFuture<Void> send(
      Peers peers, Floor floor, Map<String, Standing> heirs) {
    Parting parting = toMessage(new StartupGate.Parting(floor, heirs.keySet()));
    return CompletableFuture.allOf(
        heirs.entrySet().stream()
            .map(
                heir ->
                    peers.part(
                        heir.getKey(),
                        PartRequest.newBuilder()
                            .setParting(parting)
                            .setBootId(heir.getValue().getBootId())
                            .setStartsSeen(heir.getValue().getStartsSeen())))
            .toArray(CompletableFuture<?>[]::new));
  }

  static Parting toMessage(StartupGate.Parting parting) {
    Floor floor = parting.floor();
    return Parting.newBuilder()
        .setTerm(floor.term())
        .setLastTerm(floor.entry().term())
        .setLastIndex(floor.entry().index())
        .addAllHeirs(parting.heirs())
        .build();
  }

  static StartupGate.Parting fromMessage(Parting parting) {
    LogPosition last = new LogPosition(parting.getLastTerm(), parting.getLastIndex());
    return new StartupGate.Parting(
        new Floor(parting.getTerm(), last), Set.copyOf(parting.getHeirsList()));
  }
}
