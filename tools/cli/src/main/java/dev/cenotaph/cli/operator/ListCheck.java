package dev.cenotaph.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cenotaph.cli.remote.Failure;
import dev.cenotaph.cli.remote.HttpApi;
import dev.cenotaph.cli.remote.RowCounts;
import dev.cenotaph.protocol.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Asks the authority about all of a command's subjects, before any of them is erased. */
record ListCheck(HttpApi api, Batch batch, PrintWriter progress) {
  private static final String PATH = "/v1/erasures/check";

  /**
   * Fails, and names the lines, if the authority would refuse an id as an e-mail address. Returns
   * false if the node cannot check, so that each part must be judged when it is sent.
   */
  boolean requireNoAddress() throws IOException {
    SortedSet<Integer> lines = new TreeSet<>();
    Failure refusal = null;
    for (List<String> part : parts()) {
      List<String> addresses = part.stream().filter(id -> id.contains("@")).toList();
      try {
        if (!addresses.isEmpty()) {
          api.post(PATH, Map.of("subjects", addresses));
        }
      } catch (Failure failure) {
        if (lacksCheck(failure)) {
          warn(
              "an e-mail address after the first 10,000 ids is refused only once those are erased");
          return false;
        }
        if (!failure.problem().has("indexes")) {
          throw failure;
        }
        refusal = failure;
        failure
            .problem()
            .path("indexes")
            .forEach(index -> lines.addAll(batch.linesOf(addresses.get(index.asInt()))));
      }
    }
    if (refusal != null) {
      String where = (lines.size() == 1 ? "line " : "lines ") + Joiner.on(", ").join(lines) + ": ";
      throw lines.isEmpty() ? refusal : new Failure(refusal.kind(), where + refusal.getMessage());
    }
    return true;
  }

  /**
   * The generations of the reopened subjects. One who has returned since this request was first
   * made is left out, so that running a command again does not erase them.
   */
  Map<String, Long> reopened(String ticket) throws IOException {
    try {
      return reopenedBeforeFirstRun(ticket);
    } catch (Failure failure) {
      if (!lacksCheck(failure)) {
        throw failure;
      }
    }
    warn("running this command again also erases whoever has returned meanwhile");
    Map<String, Long> generations = new HashMap<>();
    for (List<String> part : Lists.partition(batch.subjects(), EraseCommand.PREVIEWS_PER_CALL)) {
      RowCounts.of(api, part).stream()
          .filter(RowCounts::reopened)
          .forEach(one -> generations.put(one.subject(), one.generation()));
    }
    return generations;
  }

  /** During an upgrade, the command may be newer than the node. */
  private static boolean lacksCheck(Failure failure) {
    return failure.problem().path("status").asInt() == 405;
  }

  private void warn(String effect) {
    progress.println("Warning: until the authority's nodes run this release, " + effect + ".");
  }

  private Map<String, Long> reopenedBeforeFirstRun(String ticket) throws IOException {
    String key = requestKey(ticket);
    Map<String, Long> generations = new HashMap<>();
    for (List<String> part : parts()) {
      for (JsonNode one :
          api.post(PATH, Map.of("subjects", part, "literal_ids", true, "list_key", key))
              .path("reopened")) {
        if (!one.path("since_first_check").asBoolean()) {
          generations.put(one.path("subject").asText(), one.path("generation").asLong());
        }
      }
    }
    return generations;
  }

  /** A ticket names its request, however the list is corrected. With none, only the list can. */
  private String requestKey(String ticket) {
    Hasher name = Hashing.sha256().newHasher().putString(ticket, UTF_8);
    if (ticket.isEmpty()) {
      batch.subjects().stream().sorted().forEach(id -> name.putChar('\n').putString(id, UTF_8));
    }
    return name.hash().toString();
  }

  private List<List<String>> parts() {
    return Lists.partition(batch.subjects(), Limits.SUBJECTS_PER_CALL);
  }
}
