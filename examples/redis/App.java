import com.google.protobuf.ByteString;
import dev.cenotaph.client.Write;
import dev.cenotaph.redis.RedisCache;
import dev.cenotaph.redis.RedisConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Caches and then reads a balance for each subject given: App FILE SUBJECT... */
class App {
  public static void main(String[] args) throws InterruptedException {
    RedisConfig config = RedisConfig.read(Path.of(args[0]));
    try (var redis = config.connect()) {
      RedisCache cache = new RedisCache(redis, config.keys());
      for (int i = 1; i < args.length; i++) {
        // The generation is the one that came with the data, from the source of truth.
        Write fill = Write.put(args[i], 1, "balance", ByteString.copyFromUtf8("12.50"));
        String outcome = cache.write(fill, Duration.ofHours(1)).getClass().getSimpleName();
        System.out.println(args[i] + ": write " + outcome + ", read " + read(cache, args[i]));
      }
    }
  }

  private static String read(RedisCache cache, String subject) {
    try {
      return cache.get(subject, "balance").map(hit -> hit.value().toStringUtf8()).orElse("nothing");
    } catch (IOException e) {
      return "failed: " + e.getMessage();
    }
  }
}
