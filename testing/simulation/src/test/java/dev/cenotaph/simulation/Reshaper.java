package dev.cenotaph.simulation;

import dev.cenotaph.authority.state.v1.MemberChange;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.function.Predicate;

/** An operator who changes the authority's members. Removed members go on running. */
final class Reshaper {
  private static final Duration RETRY = Duration.ofMillis(150);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Simulation run;
  private final World world;
  private final Authorities authorities;
  private AuthorityHost newcomer;
  private boolean stopped;

  Reshaper(Simulation run) {
    this.run = run;
    world = run.world();
    authorities = run.cluster().authorities();
    authorities.expectChanges();
  }

  /** Keeps asking for random changes, mostly replacing the oldest member. */
  void start() {
    if (stopped) {
      return;
    }
    world.after(RETRY, this::start);
    Membership now = authorities.members();
    if (now.list().hasJoining() && world.chance(0.01)) {
      world.count("state: addition is abandoned");
      run.operator().changeMembers(removal(now.list().getJoining().getName()));
    } else if (!now.changing()
        && now.names().size() > world.random().nextInt(Membership.FEWEST, 5)) {
      run.operator()
          .changeMembers(removal(world.chance(0.7) ? now.names().get(0) : world.pick(now.names())));
    } else if (!now.changing()) {
      if (newcomer == null
          || now.names().contains(newcomer.name())
          || now.removed(newcomer.name())) {
        newcomer = authorities.addHost();
      }
      run.operator().changeMembers(addition(newcomer));
    }
  }

  void stop() {
    stopped = true;
  }

  /** Adds a member, and waits for the change to end. */
  AuthorityHost add() {
    return add(authorities.addHost());
  }

  AuthorityHost add(AuthorityHost host) {
    require(tryToAdd(host, PATIENCE));
    return host;
  }

  boolean tryToAdd(AuthorityHost host, Duration patience) {
    return insist(
        addition(host), now -> now.names().contains(host.name()) && !now.changing(), patience);
  }

  void remove(AuthorityHost host) {
    require(tryToRemove(host, PATIENCE));
  }

  boolean tryToRemove(AuthorityHost host, Duration patience) {
    return insist(removal(host.name()), now -> now.removed(host.name()), patience);
  }

  /** A change that has begun must end with no help. */
  void awaitEnd() {
    world.runUntil(() -> !authorities.members().changing(), PATIENCE);
    require(!authorities.members().changing());
  }

  private boolean insist(
      MemberChange.Builder change, Predicate<Membership> done, Duration patience) {
    for (long i = 0; i < patience.dividedBy(RETRY) && !done.test(authorities.members()); i++) {
      if (!authorities.members().changing()) {
        run.operator().changeMembers(change);
      }
      world.pass(RETRY);
    }
    return done.test(authorities.members());
  }

  private void require(boolean ended) {
    world.require(
        ended, Promise.CONVERGES, "A change of members is stuck at %s", authorities.members());
    world.throwIfBroken();
  }

  private static MemberChange.Builder addition(AuthorityHost host) {
    return MemberChange.newBuilder().setAdd(Authorities.describe(host.name()));
  }

  private static MemberChange.Builder removal(String name) {
    return MemberChange.newBuilder().setRemove(name);
  }
}
