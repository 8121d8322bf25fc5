package dev.cenotaph.hub;

import com.google.common.collect.Lists;
import dev.cenotaph.core.FenceLog;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.hub.connector.Directory;
import dev.cenotaph.hub.connector.ObjectStore;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.StoreLevel;
import dev.cenotaph.protocol.v1.CountReply;
import dev.cenotaph.protocol.v1.RowPage;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.ValuePart;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;

/** Reads one store for previews and exports. Each kind of read makes one call at a time. */
final class StoreReads {
  private static final int MOST_WAITING = 128;
  private static final String UNDATED =
      "it has rows of the subject that nobody has yet called old or new";

  /** A store whose pages never end must not hold an export for ever. */
  private static final int MOST_PAGES = 1_000_000;

  private final StoreLevel level;
  private final MarkedStore.Opener opener;
  private final FenceLog fences;
  private final Predicate<String> undated;
  private final Function<String, Loop> loops;
  private final Semaphore room = new Semaphore(MOST_WAITING);

  StoreReads(
      StoreLevel level,
      MarkedStore.Opener opener,
      FenceLog fences,
      Predicate<String> undated,
      Function<String, Loop> loops) {
    this.level = level;
    this.opener = opener;
    this.fences = fences;
    this.undated = undated;
    this.loops = loops;
  }

  /** The subject's rows of any generation. */
  CompletableFuture<ReadableStore.Count> count(String subject) {
    return run("preview", () -> countNow(subject));
  }

  CompletableFuture<List<String>> resolve(String kind, String value) {
    return run("preview", () -> resolveNow(kind, value));
  }

  /** Like {@link #count}, with the same person's other subjects that are not erased. */
  CompletableFuture<CountReply> preview(String subject) {
    return count(subject).thenApply(this::previewOf);
  }

  private CountReply previewOf(ReadableStore.Count found) {
    SubjectPreview.Builder preview =
        SubjectPreview.newBuilder().addAllStoredAs(ServiceInspector.live(found, fences));
    for (ReadableStore.Kept kept : found.kept()) {
      preview
          .addTablesBuilder()
          .setTable(kept.table())
          .setKept(kept.rows())
          .setWhyKept(kept.why())
          .setKeptUntilMs(kept.untilMs());
    }
    return CountReply.newBuilder().setRows(found.withKept()).setPreview(preview).build();
  }

  /** Call it only once a barrier has passed. */
  CompletableFuture<RowPage> list(String subject, String cursor) {
    return run("export", () -> page(subject, cursor));
  }

  /** Call it only once a barrier has passed. */
  CompletableFuture<ValuePart> part(String subject, String key, long offset) {
    if (Generations.isTombstone(fences.generation(subject))) {
      return CompletableFuture.completedFuture(ValuePart.getDefaultInstance());
    }
    return run(
        "export",
        () ->
            opener
                .open()
                .store()
                .part(subject, key, offset)
                .map(
                    found ->
                        ValuePart.newBuilder()
                            .setBytes(found.bytes())
                            .setSize(found.size())
                            .setTag(found.tag())
                            .build())
                .orElse(ValuePart.getDefaultInstance()));
  }

  /** A restore can bring back the address that a subject had before it was erased and reopened. */
  private List<String> resolveNow(String kind, String value) throws StoreFailure {
    StoreFiles.Opened opened = opener.open();
    List<String> found = new ArrayList<>(opened.as(Directory.class).resolve(kind, value));
    List<String> reopened =
        found.stream().filter(one -> fences.generation(one) > Generations.FIRST + 1).toList();
    for (List<String> batch : Lists.partition(reopened, opened.can().batch())) {
      Iterator<ReadableStore.Count> counts = opened.store().count(batch).iterator();
      for (String subject : batch) {
        ReadableStore.Count count = counts.next();
        long now = fences.generation(subject);
        if (count.rows() > 0
            && (Generations.isTombstone(now)
                ? count.generation() < now - 1
                : !shows(subject, count.generation()))) {
          found.removeIf(subject::equals);
        }
      }
    }
    if (!reopened.isEmpty()) {
      // Old rows may have been swept between the look-up and the count.
      found.retainAll(opened.as(Directory.class).resolve(kind, value));
    }
    return found;
  }

  private ReadableStore.Count countNow(String subject) throws StoreFailure {
    return opener.open().store().count(List.of(subject)).get(0);
  }

  private boolean showsRows(String subject) throws StoreFailure {
    ReadableStore.Count count = countNow(subject);
    return count.withKept() > 0 && shows(subject, count.generation());
  }

  /** A cursor is the number of pages so far, a colon, and the store's own cursor. */
  private RowPage page(String subject, String cursor) throws StoreFailure {
    int colon = cursor.indexOf(':');
    int pages = colon < 0 ? 0 : Integer.parseInt(cursor.substring(0, colon));
    String own = cursor.substring(colon + 1);
    StoreFiles.Opened opened = opener.open();
    if (pages == 0
        && level == StoreLevel.FENCED
        && opened.store() instanceof ObjectStore objects
        && undated.test(subject)) {
      // Such a store can have undated rows beside present ones, and exports only the latter.
      var earlier = new ObjectStore.Folder(subject, fences.generation(subject) - 2);
      if (objects.countThrough(List.of(earlier)).get(0) > 0) {
        throw new StoreFailure(UNDATED);
      }
    }
    ReadableStore.Page page =
        (opened.can().export()
                ? opened.store().export(subject, own)
                : Optional.<ReadableStore.Page>empty())
            .orElse(null);
    if (page == null) {
      if (level == StoreLevel.ATTESTED || showsRows(subject)) {
        throw NoExport.offered();
      }
      return RowPage.getDefaultInstance();
    }
    if ((page.items().isEmpty() && page.next().isEmpty()) || !shows(subject, page.generation())) {
      return RowPage.getDefaultInstance();
    }
    if (level != StoreLevel.FENCED && fences.generation(subject) > Generations.FIRST) {
      throw NoExport.ofReopenedSubject();
    }
    if (!page.next().isEmpty() && (page.next().equals(own) || pages >= MOST_PAGES)) {
      throw new StoreFailure("the pages of its export do not end");
    }
    RowPage.Builder rows = RowPage.newBuilder();
    for (ReadableStore.Item item : page.items()) {
      rows.addRowsBuilder()
          .setSubject(subject)
          .setGeneration(
              level == StoreLevel.FENCED
                  ? Math.max(Generations.FIRST, page.generation())
                  : fences.generation(subject))
          .setKey(item.key())
          .setValue(item.value())
          .setSize(item.size());
    }
    return rows.setNext(page.next().isEmpty() ? "" : (pages + 1) + ":" + page.next()).build();
  }

  /** Whether rows under this guard are the live subject's. It throws if that cannot be known. */
  private boolean shows(String subject, long guard) throws StoreFailure {
    long generation = fences.generation(subject);
    if (Generations.isTombstone(generation)) {
      return false;
    }
    if (level != StoreLevel.FENCED) {
      return true;
    }
    if (guard > generation) {
      throw new StoreFailure(
          "the subject's guard is above any generation that the subject has had");
    }
    boolean current = Math.max(Generations.FIRST, guard) == generation;
    if (!current && undated.test(subject)) {
      throw new StoreFailure(UNDATED);
    }
    return current;
  }

  private <T> CompletableFuture<T> run(String loop, Io.Call<T> read) {
    if (!room.tryAcquire()) {
      return CompletableFuture.failedFuture(new StoreFailure("too many reads are waiting for it"));
    }
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(() -> Io.call(read), loops.apply(loop));
    return result.whenComplete((value, failure) -> room.release());
  }
}
