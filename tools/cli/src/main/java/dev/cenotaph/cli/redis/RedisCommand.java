package dev.cenotaph.cli.redis;

import dev.cenotaph.http.NodeProcess;
import dev.cenotaph.redis.KeyPattern;
import dev.cenotaph.redis.NotedBackups;
import dev.cenotaph.redis.RedisAccess;
import dev.cenotaph.redis.RedisConfig;
import dev.cenotaph.redis.RedisStore;
import dev.cenotaph.redis.ReopenedKeys;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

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
@SuppressWarnings("NullAway.Init") // picocli sets the field.
public final class RedisCommand {
  private static final Duration AGENT_PATIENCE = Duration.ofSeconds(30);

  @Spec CommandSpec spec;

  @Command(
      description = {
        "Run the database's agent, until it is stopped.",
        "If the store has a standby, run a second agent with its node.json. Either takes over from the other."
      },
      footer = {
        "%nExamples:",
        "  cenotaph redis agent cache.json run/nodes/cache-0/node.json",
        "  cenotaph redis agent cache.json run/nodes/cache-0-standby/node.json"
      })
  void agent(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "NODE_JSON", description = "Of an external store.") String node) {
    RedisConfig config = RedisConfig.read(file);
    NodeProcess.run(new String[] {node}, started -> RedisStore.startAgent(started, config));
  }

  @Command(
      description = "Print the ACL rules that the agent's user and the apps' user need.",
      footer = {"%nExamples:", "  cenotaph redis acl cache.json"})
  void acl(@Parameters(paramLabel = "FILE") Path file) {
    KeyPattern keys = RedisConfig.read(file).keys();
    PrintWriter out = spec.commandLine().getOut();
    out.println("ACL SETUSER cenotaph-agent on " + RedisAccess.forAgent(keys));
    out.println("ACL SETUSER cenotaph-app on " + RedisAccess.forApps(keys));
  }

  @Command(
      name = "reopened-keys",
      description = {
        "Say whether the keys that other clients wrote for a reopened subject are old or new.",
        "\"old\" deletes them at once, and \"new\" keeps them. If they are mixed, delete the old ones by hand and answer \"new\"."
      },
      footer = {"%nExamples:", "  cenotaph redis reopened-keys cache.json cus-1042 new"})
  void reopenedKeys(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "SUBJECT") String subject,
      @Parameters(paramLabel = "old|new") String age)
      throws IOException {
    switch (age) {
      case "old" -> ReopenedKeys.callOld(RedisConfig.read(file), subject);
      case "new" -> ReopenedKeys.callNew(RedisConfig.read(file), subject);
      default -> throw new ParameterException(spec.commandLine(), "Answer old or new");
    }
  }

  @Command(
      name = "note-backup",
      description = {
        "Record a backup that you are about to take.",
        "It returns once the authority has the note, and fails if no agent passes it on within 30 s."
      },
      footer = {"%nExamples:", "  cenotaph redis note-backup cache.json monday 7"})
  void noteBackup(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "ID") String id,
      @Parameters(paramLabel = "DAYS", description = "How long you keep it.") int days)
      throws IOException, InterruptedException {
    RedisConfig config = RedisConfig.read(file);
    NotedBackups.note(config, id, Duration.ofDays(days));
    NotedBackups.awaitRecorded(config, id, AGENT_PATIENCE);
  }

  @Command(
      name = "note-backup-deleted",
      description = "Take a backup that you have destroyed off the certificates.",
      footer = {"%nExamples:", "  cenotaph redis note-backup-deleted cache.json monday"})
  void noteBackupDeleted(
      @Parameters(paramLabel = "FILE") Path file, @Parameters(paramLabel = "ID") String id)
      throws IOException {
    NotedBackups.noteDeleted(RedisConfig.read(file), id);
  }
}
