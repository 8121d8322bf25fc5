package dev.cenotaph.hub.s3;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import dev.cenotaph.hub.connector.Connector;
import dev.cenotaph.hub.connector.ReadableStore;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.StoreLevel;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import software.amazon.awssdk.http.SdkHttpClient;

/** The connector for a bucket on an S3 server. */
public final class S3Connector implements Connector {
  public static final String KIND = "s3";

  /** Each subject of a batch takes a thread and a connection. */
  static final int BATCH = 16;

  private final ThreadFactory named =
      new ThreadFactoryBuilder().setNameFormat("s3-%d").setDaemon(true).build();
  private final ExecutorService threads = Executors.newCachedThreadPool(named);
  private final ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor(named);

  /** A hub with no bucket never loads the library. */
  private final Supplier<SdkHttpClient> http =
      Suppliers.memoize(() -> S3Access.connect(S3Calls.TIMEOUT.multipliedBy(4)));

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public boolean hasDeadlines() {
    return true;
  }

  @Override
  public Capabilities capabilities() {
    return new Capabilities(Set.of("fenced", "counted"), /* export= */ true, BATCH);
  }

  @Override
  public ReadableStore open(byte[] settings, StoreLevel level) {
    return open(settings, level, List::of);
  }

  @Override
  public ReadableStore open(byte[] settings, StoreLevel level, Supplier<List<ByteString>> files) {
    BucketSettings bucket = Json.parse(settings, BucketSettings.class);
    return new Bucket(
        new S3Calls(bucket, http.get(), timers), bucket, new SideBySide(threads), level, files);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    timers.shutdownNow();
  }
}
