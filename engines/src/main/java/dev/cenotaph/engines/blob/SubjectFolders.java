package dev.cenotaph.engines.blob;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Striped;
import dev.cenotaph.core.Io;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;

/**
 * Sorted listings of the subjects' folders that were used lately, so that a write or a page does
 * not have to list a large folder. Neither the sweeper nor the verifier reads them.
 */
final class SubjectFolders {
  private static final int MAX_NAMES = 1_000_000;

  private final BlobTree tree;
  private final Striped<Lock> locks = Striped.lock(256);
  private final Cache<String, NavigableSet<BlobName>> listings =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_NAMES)
          .weigher((String subject, NavigableSet<BlobName> names) -> 2 + names.size())
          .build();

  /** Uses a listing, and changes it as it changes the folder. */
  interface Use<T> {
    T with(NavigableSet<BlobName> names) throws IOException;
  }

  SubjectFolders(BlobTree tree) {
    this.tree = tree;
  }

  <T> T use(String subject, Use<T> use) throws IOException {
    return locked(
        subject,
        () -> {
          // Taken out while in use, so that a failure drops it and success weighs it again.
          NavigableSet<BlobName> cached = listings.asMap().remove(subject);
          NavigableSet<BlobName> names = cached != null ? cached : new TreeSet<>(tree.all(subject));
          T result = use.with(names);
          if (!names.isEmpty()) {
            listings.put(subject, names);
          }
          return result;
        });
  }

  /** Changes a folder without its listing. */
  <T> T bypass(String subject, Io.Call<T> change) throws IOException {
    return locked(
        subject,
        () -> {
          listings.invalidate(subject);
          return change.call();
        });
  }

  /** Runs while nothing changes the subject's folder. */
  <T> T locked(String subject, Io.Call<T> work) throws IOException {
    Lock lock = locks.get(subject);
    lock.lock();
    try {
      return work.call();
    } finally {
      lock.unlock();
    }
  }
}
