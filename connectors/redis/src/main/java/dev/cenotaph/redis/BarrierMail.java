package dev.cenotaph.redis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.UnifiedJedis;

/** The lists in which apps ask for barriers, and the agent answers. Thread-safe. */
record BarrierMail(UnifiedJedis redis) {
  private static final String REQUESTS = Script.OWN_PREFIX + "barriers";
  private static final String ANSWERED = REQUESTS + "-answered";

  /** Short enough for any connection's timeout, which thus still notices a frozen server. */
  private static final String WAIT_S = "0.1";

  /** Says whether an agent may answer, which none will while the cache is closed. */
  boolean ask(String name) {
    return Script.BARRIER.run(redis, List.of(REQUESTS), List.of("ask", name)).contains("ASKED");
  }

  Optional<Long> awaitAnswer(String name) {
    return pop(answerKey(name)).map(Long::valueOf);
  }

  List<String> awaitRequests() {
    List<String> names = new ArrayList<>();
    pop(REQUESTS).ifPresent(names::add);
    if (!names.isEmpty()) {
      Optional.ofNullable(redis.lpop(REQUESTS, Server.STEP_KEYS)).ifPresent(names::addAll);
    }
    return names;
  }

  void answer(List<String> names, long position) {
    Script.BARRIER.run(
        redis,
        Stream.concat(Stream.of(ANSWERED), names.stream().map(BarrierMail::answerKey)).toList(),
        List.of("answer", Long.toString(position)));
  }

  private static String answerKey(String name) {
    return REQUESTS + ":" + name;
  }

  /** The driver's own BLPOP would lift the connection's timeout. */
  private Optional<String> pop(String key) {
    var command = new CommandArguments(Protocol.Command.BLPOP).key(key).add(WAIT_S);
    return Optional.ofNullable((List<?>) redis.executeCommand(command))
        .map(popped -> new String((byte[]) popped.get(1), ISO_8859_1));
  }
}
