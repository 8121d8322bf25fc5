package dev.cenotaph.cli.redis;

import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.redis.NotedBackups;
import dev.cenotaph.redis.RedisConfig;
import dev.cenotaph.redis.RedisStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code cenotaph redis}. */
@Command(
    name = "redis",
    description = "Make a Redis or Valkey database a store.",
    synopsisSubcommandLabel = "COMMAND",
    footer = {
      "%nFILE gives the server and the pattern of its subjects' keys:",
      "  {\"url\": \"redis://cache:6379\", \"pattern\": \"user:<subject>:<key>\"}",
      "%nExamples:",
      "  cenotaph redis agent cache.json run/nodes/cache-0/node.json",
      "  cenotaph redis note-backup cache.json monday 7"
    })
public final class RedisCommand {
  @Command(
      description = "Run the database's agent, until it is stopped.",
      footer = {"%nExamples:", "  cenotaph redis agent cache.json run/nodes/cache-0/node.json"})
  void agent(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "NODE_JSON", description = "Of an external store.") String node) {
    RedisConfig config = RedisConfig.read(file);
    NodeProcess.run(new String[] {node}, started -> RedisStore.startAgent(started, config));
  }

  @Command(
      name = "note-backup",
      description = "Record a backup that you are about to take.",
      footer = {"%nExamples:", "  cenotaph redis note-backup cache.json monday 7"})
  void noteBackup(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "DAYS", description = "How long you keep it.") int days)
      throws IOException {
    NotedBackups.note(RedisConfig.read(file), id, Duration.ofDays(days));
  }
}
