package dev.cenotaph.cli.operator;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import dev.cenotaph.cli.ClusterCommand;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.RowCounts;
import dev.cenotaph.client.AuthorityClient;
import dev.cenotaph.client.CenotaphClient;
import dev.cenotaph.protocol.Ids;
import dev.cenotaph.protocol.v1.EraseResult;
import dev.cenotaph.protocol.v1.Erasure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "erase",
    description = {
      "Erase subjects from every store. This cannot be undone.",
      "It shows the rows that would go and asks first. Erasing a subject again is safe, and gives the same erasure."
    },
    footer = {
      "  cenotaph erase cus-1042 --dir run",
      "  cenotaph erase --file ids.txt --yes --wait --json --dir run",
      "  cenotaph erase --dir run -- -id-that-starts-with-a-hyphen"
    })
public final class EraseCommand extends ClusterCommand {
  private static final int PREVIEW_SUBJECTS = 50;
  private static final int LOOK_UPS_AT_ONCE = 256;
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private record Result(
      String id, String subject, long generation, String state, List<String> pendingStores) {
    static Result of(Erasure erasure) {
      List<String> pending = erasure.getPendingStoresList();
      return new Result(
          Long.toString(erasure.getId()),
          erasure.getSubject(),
          erasure.getGeneration(),
          pending.isEmpty() ? "complete" : "partial",
          pending);
    }
  }

  @Parameters(paramLabel = "SUBJECT", description = "The ids of the subjects.")
  List<String> named = new ArrayList<>();

  @Option(names = "--file", paramLabel = "F", description = "A file of ids, one a line.")
  @Nullable Path file;

  @Option(
      names = {"-y", "--yes"},
      description = "Do not preview or ask.")
  boolean yes;

  @Option(names = "--dry-run", description = "Show every subject's rows, and erase nothing.")
  boolean dryRun;

  @Option(names = "--wait", description = "Return once every store has confirmed.")
  boolean waitUntilComplete;

  @Option(names = "--timeout-s", paramLabel = "N", description = "Wait, but for N seconds at most.")
  @Nullable Integer timeoutS;

  @Override
  protected void run() throws IOException, InterruptedException, ExecutionException {
    List<String> subjects = subjects();
    if (dryRun) {
      preview(subjects, counts -> print(counts, counts.describe()));
      return;
    }
    if (!yes) {
      ask(subjects);
    }
    try (CenotaphClient client = client()) {
      List<Long> ids =
          Lists.transform(client.authority().eraseAll(subjects).get(), EraseResult::getErasureId);
      boolean waits = waitUntilComplete || timeoutS != null;
      if (waits) {
        await(client.authority(), ids);
      }
      int partial = report(client.authority(), ids);
      if (waits && partial > 0) {
        throw new Failure(
            Failure.Kind.PARTIAL,
            partial + " of " + ids.size() + " still partial. The cluster keeps retrying.");
      }
    }
  }

  private List<String> subjects() throws IOException {
    checkArgument(timeoutS == null || timeoutS >= 0, "--timeout-s cannot be negative");
    Set<String> subjects = new LinkedHashSet<>(Lists.transform(named, Ids::subject));
    if (file != null) {
      subjects.addAll(SubjectFile.read(file));
    }
    checkArgument(!subjects.isEmpty(), "Name at least one subject, or a --file that holds one");
    return List.copyOf(subjects);
  }

  private void ask(List<String> subjects) throws IOException {
    List<String> shown = subjects.subList(0, Math.min(subjects.size(), PREVIEW_SUBJECTS));
    preview(shown, counts -> remarks().println(counts.describe()));
    if (shown.size() < subjects.size()) {
      remarks()
          .println("... and " + (subjects.size() - shown.size()) + " more; --dry-run shows all.");
    }
    confirm(
        "Erase %s from every store? This cannot be undone."
            .formatted(subjects.size() == 1 ? subjects.get(0) : subjects.size() + " subjects"));
  }

  private void preview(List<String> subjects, Consumer<RowCounts> show) throws IOException {
    HttpApi api = httpApi();
    for (String subject : subjects) {
      show.accept(api.preview(subject));
    }
  }

  private void await(AuthorityClient authority, List<Long> ids)
      throws InterruptedException, ExecutionException {
    CompletableFuture<?> all =
        CompletableFuture.allOf(
            ids.stream().map(authority::awaitComplete).toArray(CompletableFuture<?>[]::new));
    if (timeoutS != null) {
      all.completeOnTimeout(null, timeoutS, TimeUnit.SECONDS);
    }
    try {
      all.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      remarks()
          .println(
              "Acknowledged; waiting for the stores. Ctrl-C ends only the wait, and \"cenotaph status SUBJECT\" names those pending.");
      all.get();
    }
  }

  /** Prints each erasure as it stands, and returns how many are partial. */
  private int report(AuthorityClient authority, List<Long> ids) {
    int partial = 0;
    for (List<Long> window : Lists.partition(ids, LOOK_UPS_AT_ONCE)) {
      for (CompletableFuture<Erasure> answer : window.stream().map(authority::erasure).toList()) {
        Result result = Result.of(answer.join());
        partial += result.pendingStores().isEmpty() ? 0 : 1;
        print(result, ErasureText.headline(result.id(), result.subject(), result.pendingStores()));
      }
    }
    return partial;
  }
}
