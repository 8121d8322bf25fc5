import com.google.protobuf.ByteString;
import dev.cenotaph.client.Outcome;
import dev.cenotaph.client.Write;
import dev.cenotaph.redis.RedisCache;
import dev.cenotaph.redis.RedisConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Writes and reads until a file appears, and counts what failed: Traffic FILE STOP_FILE */
class Traffic {
  public static void main(String[] args) throws InterruptedException {
    RedisConfig config = RedisConfig.read(Path.of(args[0]));
    try (var redis = config.connect()) {
      RedisCache cache = new RedisCache(redis, config.keys());
      System.out.println("running");
      int tried = 0;
      int failed = 0;
      for (; !Files.exists(Path.of(args[1])); tried++) {
        failed += writeAndRead(cache) ? 0 : 1;
        Thread.sleep(1);
      }
      System.out.println(tried + " writes and reads, " + failed + " failed");
    }
  }

  private static boolean writeAndRead(RedisCache cache) throws InterruptedException {
    Write fill = Write.put("cus-3", 1, "balance", ByteString.copyFromUtf8("12.50"));
    try {
      return cache.write(fill, Duration.ZERO) instanceof Outcome.Accepted
          && cache.get("cus-3", "balance").isPresent();
    } catch (IOException closed) {
      return false;
    }
  }
}
