package dev.cenotaph.authority.service;

import dev.cenotaph.authority.state.ControlView;
import dev.cenotaph.authority.state.CopyId;
import dev.cenotaph.authority.state.Seals;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Enrolment;
import dev.cenotaph.core.Loop;
import dev.cenotaph.protocol.MacKey;
import dev.cenotaph.protocol.v1.Mark;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a mark that the history lacks proves old disks, or is made up. Only for its loop.
 *
 * <p>In a cluster with {@linkplain Seals#founding founding seals}, every true mark has one.
 *
 * <p>In an older cluster, a copy is enrolled when it first shows a mark of this history. Whatever
 * it is given from then on has one of the {@link Seals}. Until then it is taken at its word,
 * because these disks may have been wiped, or be older than the key.
 */
final class Credence {
  private static final Logger LOG = LoggerFactory.getLogger(Credence.class);

  private final Loop loop;
  private final Replica replica;
  private final Seals founding;
  private final Set<CopyId> enrolling = new HashSet<>();

  /** The copies whose last mark was not believed. */
  private final Set<CopyId> doubted = new HashSet<>();

  Credence(Loop loop, Replica replica, Seals founding) {
    this.founding = founding;
    this.loop = loop;
    this.replica = replica;
  }

  /** The copy has shown a mark of this history, in a request that is younger than this process. */
  void agrees(CopyId copy, Access access) {
    doubted.remove(copy);
    if (replica.group().leads()
        && !replica.read(view -> view.controls().enrolled(copy)).orElse(true)
        && enrolling.add(copy)) {
      Enrolment.Builder enrolment =
          Enrolment.newBuilder().setCopy(copy.name()).setSealKey(MacKey.newSecret());
      access
          .commit(Change.newBuilder().setControl(Control.newBuilder().setEnrol(enrolment)).build())
          .whenCompleteAsync((done, failure) -> enrolling.remove(copy), loop);
    }
  }

  /** For a mark that the history lacks. */
  boolean believes(CopyId copy, Mark mark, View view) {
    ControlView controls = view.controls();
    if (controls.seals().issued(mark)
        || (founding.exist() ? founding.issued(mark) : !controls.enrolled(copy))) {
      return true;
    }
    if (doubted.add(copy)) {
      LOG.error(
          "{} shows a mark that this authority did not issue, and is not believed. Its token may be in other hands",
          copy.name());
    }
    Set<String> stores = new HashSet<>(view.storesInService());
    int all = stores.size();
    doubted.forEach(other -> stores.remove(other.store()));
    return !founding.exist() && Seals.outvoted(all - stores.size(), all);
  }
}
