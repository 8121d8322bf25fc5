package dev.cenotaph.iceberg.files;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.cenotaph.hub.s3.S3Access;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/**
 * Tables on an S3 server. Iceberg's own {@code S3FileIO} would stage each file on the hub's disk,
 * where a crash would leave people's rows behind, so uploads go from memory.
 */
public final class S3Storage implements Storage {
  private static final Pattern LOCATION = Pattern.compile("(?s)s3[an]?://([^/]+)/(.+?)/*");
  private static final int PART_BYTES = 6 << 20;
  private static final int KEYS_PER_DELETE = 1000;

  private record Key(String bucket, String name) {
    static Key of(String path) {
      Matcher parts = LOCATION.matcher(path);
      checkArgument(parts.matches());
      return new Key(parts.group(1), parts.group(2));
    }

    String beside(String other) {
      return "s3://" + bucket + "/" + other;
    }
  }

  private final SdkHttpClient http = S3Access.connect(Duration.ofMinutes(1));
  private final S3Client s3;

  /** The paths that {@link #list} last saw as uploads in parts, whose bytes no read shows. */
  private final Set<String> unfinished = ConcurrentHashMap.newKeySet();

  public S3Storage(S3Access access) {
    s3 = access.client(http).build();
  }

  @Override
  public Optional<String> canonical(String location) {
    Matcher parts = LOCATION.matcher(location);
    // Some servers resolve these, and so would reach outside the table's folder.
    return parts.matches() && !(location + "/").contains("/../")
        ? Optional.of("s3://" + parts.group(1) + "/" + parts.group(2))
        : Optional.empty();
  }

  @Override
  public long length(String path) throws IOException {
    Key key = Key.of(path);
    try {
      return s3.headObject(ask -> ask.bucket(key.bucket).key(key.name)).contentLength();
    } catch (NoSuchKeyException e) {
      throw new NoSuchFileException(path);
    }
  }

  @Override
  public void read(String path, long position, byte[] into, int from, int length)
      throws IOException {
    Key key = Key.of(path);
    String range = "bytes=" + position + "-" + (position + length - 1);
    try {
      ByteBuffer bytes =
          s3.getObjectAsBytes(ask -> ask.bucket(key.bucket).key(key.name).range(range))
              .asByteBuffer();
      if (bytes.remaining() != length) {
        throw new EOFException();
      }
      bytes.get(into, from, length);
    } catch (NoSuchKeyException e) {
      throw new NoSuchFileException(path);
    }
  }

  @Override
  public Sink create(String path) {
    return new Upload(Key.of(path));
  }

  private final class Upload extends Sink {
    private final Key key;
    private final ByteArrayOutputStream held = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String id;

    Upload(Key key) {
      this.key = key;
    }

    /** Some servers require all parts but the last to be of one size. */
    @Override
    public void write(byte[] bytes, int from, int length) {
      int done = 0;
      while (done < length) {
        if (held.size() == PART_BYTES) {
          sendPart();
        }
        int some = Math.min(length - done, PART_BYTES - held.size());
        held.write(bytes, from + done, some);
        done += some;
      }
    }

    private void sendPart() {
      if (id == null) {
        id = s3.createMultipartUpload(ask -> ask.bucket(key.bucket).key(key.name)).uploadId();
      }
      int number = parts.size() + 1;
      String tag =
          s3.uploadPart(
                  ask -> ask.bucket(key.bucket).key(key.name).uploadId(id).partNumber(number),
                  RequestBody.fromBytes(held.toByteArray()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
      held.reset();
    }

    @Override
    public void close() {
      if (id == null) {
        s3.putObject(
            ask -> ask.bucket(key.bucket).key(key.name), RequestBody.fromBytes(held.toByteArray()));
      } else {
        sendPart();
        s3.completeMultipartUpload(
            ask ->
                ask.bucket(key.bucket)
                    .key(key.name)
                    .uploadId(id)
                    .multipartUpload(all -> all.parts(parts)));
      }
    }
  }

  @Override
  public List<String> list(String folder) {
    Key key = Key.of(folder);
    String prefix = key.name + "/";
    List<String> paths = new ArrayList<>();
    uploads(key.bucket, prefix).forEach(upload -> paths.add(key.beside(upload.key())));
    unfinished.addAll(paths);
    s3.listObjectsV2Paginator(ask -> ask.bucket(key.bucket).prefix(prefix))
        .contents()
        .forEach(object -> paths.add(key.beside(object.key())));
    return paths;
  }

  private Iterable<MultipartUpload> uploads(String bucket, String prefix) {
    return s3.listMultipartUploadsPaginator(ask -> ask.bucket(bucket).prefix(prefix)).uploads();
  }

  @Override
  public void delete(Collection<String> paths) throws IOException {
    for (String path : paths) {
      if (unfinished.remove(path)) {
        abort(Key.of(path));
      }
    }
    for (var bucket :
        Multimaps.index(paths.stream().map(Key::of).toList(), Key::bucket).asMap().entrySet()) {
      List<ObjectIdentifier> all =
          bucket.getValue().stream()
              .map(key -> ObjectIdentifier.builder().key(key.name).build())
              .toList();
      for (List<ObjectIdentifier> some : Lists.partition(all, KEYS_PER_DELETE)) {
        var errors =
            s3.deleteObjects(
                    ask -> ask.bucket(bucket.getKey()).delete(it -> it.objects(some).quiet(true)))
                .errors();
        if (!errors.isEmpty()) {
          throw new Uncovered(
              "the S3 server would not delete its old files. Check the key's rights, and any object lock");
        }
      }
    }
  }

  private void abort(Key key) {
    for (MultipartUpload upload : uploads(key.bucket, key.name)) {
      try {
        s3.abortMultipartUpload(
            ask -> ask.bucket(key.bucket).key(upload.key()).uploadId(upload.uploadId()));
      } catch (NoSuchUploadException ended) {
        // Another hub was first.
      }
    }
  }

  @Override
  public void close() {
    s3.close();
    http.close();
  }
}
