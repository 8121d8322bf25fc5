package dev.cenotaph.hub.connector;

import com.google.common.hash.HashFunction;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A fenced store of named objects, which apps upload with URLs that a hub signs, and download
 * through a hub.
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

  /**
   * The HTTP answer to a read of an object. The caller closes the body, whether or not it has read
   * it all.
   */
  record Content(int status, Map<String, String> headers, InputStream body) {}

  /**
   * How the hubs make the store's download URLs.
   *
   * @param signer a keyed hash that is the same on every hub, and that nobody else can compute
   * @param base what the URLs begin with, or null for the address of the hub that was asked
   */
  record Links(HashFunction signer, @Nullable String base) {}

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

  /** The object's ETag. Empty if the object is absent, or is a placeholder. */
  Optional<String> tag(Folder folder, String name) throws StoreFailure;

  /** Empty unless the object still has that tag. {@code range} is HTTP's header of that name. */
  Optional<Content> open(Folder folder, String name, String tag, @Nullable String range)
      throws StoreFailure;

  Links links();

  /** Lists the folder's objects, without placeholders. The first cursor is empty. */
  Listing<String> names(Folder folder, String cursor) throws StoreFailure;

  /** Removes every version of the object. */
  void delete(Folder folder, String name) throws StoreFailure;
}
