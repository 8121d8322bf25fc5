package dev.cenotaph.simulation.authority;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.simulation.world.Network;
import dev.cenotaph.simulation.world.SimLoop;
import java.time.Duration;

/** The member list on a node's disk, and the one in its configuration. */
final class SavedList {
  private static final Duration MEETINGS = Duration.ofSeconds(2);

  private final Membership configured;
  private Membership members;

  SavedList(Membership configured) {
    this.configured = configured;
    members = configured;
  }

  Membership members() {
    return members;
  }

  void learn(MemberList heard) {
    if (heard.getVersion() > members.version()) {
      members = new Membership(heard);
    }
  }

  SavedList copy() {
    SavedList copy = lost();
    copy.members = members;
    return copy;
  }

  SavedList lost() {
    return new SavedList(configured);
  }

  /** Asks every node that it knows of for a newer list now and then, as each real process does. */
  void keepAsking(Authorities all, SimLoop loop) {
    Network network = all.fences().world().network();
    loop.every(
        MEETINGS,
        () -> {
          if (all.reshaped()) {
            for (String name :
                Sets.newTreeSet(Iterables.concat(configured.allNames(), members.allNames()))) {
              network.send(
                  loop,
                  all.host(name).address(),
                  other -> {
                    MemberList its = other.known().list();
                    network.reply(other.inbox(), loop, () -> learn(its));
                  });
            }
          }
        });
  }
}
