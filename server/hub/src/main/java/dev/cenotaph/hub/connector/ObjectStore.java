package dev.cenotaph.hub.connector;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A fenced store of named objects, which apps upload and download with URLs that a hub signs.
 *
 * <p>Each generation of a subject has a folder of its own, so a late removal cannot reach a
 * reopened subject's objects. An upload can only replace an object that exists, so one that comes
 * after a sweep fails. Such a store therefore needs no guard, mark or progress.
 */
public interface ObjectStore extends ReadableStore {
  /** One generation of a subject's objects. */
  record Folder(String subject, long generation) {}

  /** A PUT to the URL, with the headers, stores an object once. */
  record Upload(String url, Map<String, String> headers) {}

  /** A GET of the URL, with the headers, gives the object as it was, or fails. */
  record Download(String url, Map<String, String> headers) {}

  /** One page of a listing. {@code next} is empty on the last. */
  record Listing<T>(List<T> items, String next) {}

  /** Throws unless the store answers, and is known to refuse an upload that comes too late. */
  void check() throws StoreFailure;

  /**
   * Removes up to {@code limit} stored versions from each of these folders and its subject's
   * earlier ones, and says how many went.
   */
  List<Long> removeThrough(List<Folder> folders, int limit) throws StoreFailure;

  /** Counts what {@link #removeThrough} would remove. It may stop at a thousand of a subject's. */
  List<Long> countThrough(List<Folder> folders) throws StoreFailure;

  /** Lists the folders that hold anything. The first cursor is empty. */
  Listing<Folder> folders(String cursor) throws StoreFailure;

  /**
   * Makes sure that the object exists, if only as a placeholder, and signs an upload that replaces
   * exactly what is there now. Here and below, a bad name is an {@link IllegalArgumentException}.
   */
  Upload reserve(Folder folder, String name) throws StoreFailure;

  /** Empty if the object is absent, or is a placeholder. */
  Optional<Download> download(Folder folder, String name) throws StoreFailure;

  /** Lists the folder's objects, without placeholders. The first cursor is empty. */
  Listing<String> names(Folder folder, String cursor) throws StoreFailure;

  /** Removes every version of the object. */
  void delete(Folder folder, String name) throws StoreFailure;
}
