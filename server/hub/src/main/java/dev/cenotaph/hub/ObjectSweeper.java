package dev.cenotaph.hub;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ObjectStore.Folder;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.participant.Guest;
import dev.cenotaph.participant.RowScan;
import dev.cenotaph.participant.Target;
import dev.cenotaph.protocol.v1.HostedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * An {@link ObjectStore} as the saga's engine, verifier and patrol.
 *
 * <p>Unless an operator orders more, it removes only folders below a tombstone, which is safe at
 * any time. So two hubs may sweep at once, and none is shut out. Objects are restored one by one,
 * so no progress that lay among them could vouch for the rest. Only the authority keeps it, and the
 * patrol finds what comes back.
 */
final class ObjectSweeper implements StoreWork, RowScan {
  private final Sweeper.Setting setting;
  private final Turns turns = new Turns();

  ObjectSweeper(Sweeper.Setting setting) {
    this.setting = setting;
  }

  @Override
  public void announceWith(Guest.Announcer announcer) {
    turns.askWith(announcer);
  }

  @Override
  public boolean held() {
    return true;
  }

  @Override
  public void check() throws StoreFailure {
    store().check();
  }

  @Override
  public void shutOutEarlierWriters() throws StoreFailure {
    check();
  }

  @Override
  public void commit(Positions progress) {}

  @Override
  public Positions progress() {
    return Positions.NONE;
  }

  @Override
  public long[] sweep(List<Target> targets, int limit) throws IOException {
    HostedStore listed = setting.listed().get();
    List<Erased> old = new ArrayList<>();
    for (Erased one : setting.standing(targets.stream().map(Target::subject))) {
      if (one.reopenedBefore(listed.getHosting()) && !turns.mayDelete(one, setting)) {
        requireNone(one, listed);
      } else {
        old.add(one);
      }
    }
    Map<String, Long> removed =
        ask(old, targets, setting.erases(), folders -> removeThrough(folders, old, limit));
    return targets.stream()
        .mapToLong(one -> requireNonNullElse(removed.remove(one.subject()), 0L))
        .toArray();
  }

  private List<Long> removeThrough(List<Folder> folders, List<Erased> subjects, int limit)
      throws StoreFailure {
    Map<String, Folder> last = Maps.uniqueIndex(folders, Folder::subject);
    List<Long> newer = new ArrayList<>();
    for (Erased one : subjects) {
      Folder folder = last.get(one.subject());
      if (folder != null && folder.generation() > one.tombstone()) {
        newer.add(one.position());
      }
    }
    return turns.withoutReopening(newer, () -> store().removeThrough(folders, limit));
  }

  /** Objects of unknown age are never removed unasked. New ones are in the wrong folder. */
  private void requireNone(Erased one, HostedStore listed) throws StoreFailure {
    long found = requireNonNull(look(List.of(one), List.of()).get(one.subject()));
    if (found > 0) {
      throw Sweeper.names(listed.getDirectives().getNewRows(), one)
          ? new StoreFailure(
              "the subject's objects were called new. Move them to its folder for generation "
                  + (one.tombstone() + 1)
                  + ", and remove the versions, delete markers and subfolders that stay behind")
          : Sweeper.undated(one, listed.getHosting(), found);
    }
  }

  @Override
  public long[] count(List<Target> targets) throws StoreFailure {
    Map<String, Long> found =
        look(setting.standing(targets.stream().map(Target::subject)), targets);
    return targets.stream().mapToLong(one -> requireNonNull(found.get(one.subject()))).toArray();
  }

  @Override
  public RowScan patrol() {
    return this;
  }

  /**
   * One row stands for a folder. A bookmark would give the authority a live subject's id to keep.
   */
  @Override
  public Stretch scan(String cursor, int limit) throws StoreFailure {
    ObjectStore.Listing<Folder> page = store().folders(cursor);
    List<RowScan.Row> rows =
        page.items().stream()
            .filter(this::isErased)
            .map(folder -> new RowScan.Row(folder.subject(), folder.generation(), ByteString.EMPTY))
            .toList();
    return page.next().isEmpty() ? Stretch.last(rows) : new Stretch(rows, page.next(), "", 0);
  }

  /**
   * A subject's first fence ends generation 1, and each later one ends the next. A tombstone that
   * stands covers the rest.
   */
  private boolean isErased(Folder folder) {
    long[] history = setting.fences().history(folder.subject());
    return (folder.generation() <= history.length || history.length % 2 == 1)
        && history[(int) Math.min(folder.generation(), history.length) - 1]
            <= setting.horizon().getAsLong();
  }

  @Override
  public long remove(List<RowScan.Row> rows) throws IOException {
    return Recount.sweepSubjectsOf(rows, this);
  }

  private interface Question {
    List<Long> about(List<Folder> folders) throws StoreFailure;
  }

  /** The check comes first, since the store's file may now name a server that has not passed it. */
  private Map<String, Long> look(List<Erased> subjects, List<Target> targets) throws StoreFailure {
    return ask(
        subjects,
        targets,
        setting.counts(),
        folders -> {
          ObjectStore store = store();
          store.check();
          return store.countThrough(folders);
        });
  }

  private Map<String, Long> ask(
      List<Erased> subjects, List<Target> targets, Breaker breaker, Question question)
      throws StoreFailure {
    Map<String, Long> answers = new HashMap<>();
    ListMultimap<String, Target> bySubject = Multimaps.index(targets, Target::subject);
    for (List<Erased> batch : setting.batches(subjects)) {
      List<Folder> last =
          batch.stream().map(one -> lastFolder(one, bySubject.get(one.subject()))).toList();
      Iterator<Long> each =
          breaker
              .call(Lists.transform(batch, Erased::subject), () -> question.about(last))
              .iterator();
      batch.forEach(one -> answers.put(one.subject(), each.next()));
    }
    return answers;
  }

  /**
   * Folders above a tombstone that stands are newer rows. The saga and the patrol always count
   * them, and name them for removal only on an operator's order.
   */
  private Folder lastFolder(Erased one, List<Target> targets) {
    boolean stands = setting.fences().generation(one.subject()) == one.tombstone();
    long last =
        targets.stream()
            .filter(target -> stands && one.isExceededBy(target))
            .mapToLong(Target::throughGeneration)
            .reduce(one.tombstone() - 1, Math::max);
    return new Folder(one.subject(), last);
  }

  private ObjectStore store() throws StoreFailure {
    return setting.opener().open().as(ObjectStore.class);
  }
}
