package dev.cenotaph.protocol.members;

import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.v1.MemberList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The newest member list that a process has heard of. It takes only lists that the authority has
 * committed. Thread-safe.
 */
public final class KnownMembers {
  private final List<Consumer<MemberList>> listeners = new ArrayList<>();
  private volatile MemberList newest = MemberList.getDefaultInstance();

  /** It is empty, with version 0, until the authority has sent one. */
  public MemberList list() {
    return newest;
  }

  /** The newest list, or else the members in the process's own file. */
  public Membership orElse(ClusterMap configured) {
    MemberList known = newest;
    return known.getVersion() == 0 ? Membership.configured(configured) : new Membership(known);
  }

  /** Takes a list if it is newer. Every listener has it before anyone else can read it. */
  public void learn(MemberList heard) {
    if (heard.getVersion() > newest.getVersion()) {
      adopt(heard);
    }
  }

  /** Gives a listener the present list, if there is one, and then each newer one. */
  public synchronized void listen(Consumer<MemberList> listener) {
    listeners.add(listener);
    if (newest.getVersion() > 0) {
      listener.accept(newest);
    }
  }

  private synchronized void adopt(MemberList heard) {
    if (heard.getVersion() > newest.getVersion()) {
      listeners.forEach(listener -> listener.accept(heard));
      newest = heard;
    }
  }
}
