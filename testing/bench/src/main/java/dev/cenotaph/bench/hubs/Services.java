package dev.cenotaph.bench.hubs;

import dev.cenotaph.core.Io;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.config.Grant;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Promise;
import org.jspecify.annotations.Nullable;

/** One HTTP server for all the services. Each is at {@code /NUMBER}. */
final class Services extends Handler.Abstract.NonBlocking {
  private static final int SELECTORS = 4;
  private static final int BACKLOG = 4096;

  final LongAdder calls = new LongAdder();
  final LongAdder counted = new LongAdder();

  private final List<Service> all;
  private final int delayMs;
  private final String token = Grant.newToken();
  private final Server server = new Server();
  private final ServerConnector port = new ServerConnector(server, 1, SELECTORS);

  /** Each answer takes {@code delayMs} longer, as a database's would. */
  Services(int count, int delayMs, People people, Consumer<String> violation) {
    this.delayMs = delayMs;
    all = IntStream.range(0, count).mapToObj(n -> new Service(n, people, violation)).toList();
  }

  void listen() throws IOException {
    port.setHost("127.0.0.1");
    port.setAcceptQueueSize(BACKLOG);
    server.addConnector(port);
    server.setHandler(this);
    try {
      server.start();
    } catch (Exception e) {
      throw new IOException("Cannot start the services", e);
    }
  }

  int size() {
    return all.size();
  }

  /** What a hub's file for the service holds. */
  Map<String, String> address(int service) {
    return Map.of("url", "http://127.0.0.1:" + port.getLocalPort() + "/" + service, "token", token);
  }

  boolean haveErased(int person) {
    return all.stream().allMatch(service -> service.hasErased(person));
  }

  @Override
  public boolean handle(Request request, Response response, Callback done) {
    if (!("Bearer " + token).equals(request.getHeaders().get(HttpHeader.AUTHORIZATION))) {
      Response.writeError(request, response, done, 401);
      return true;
    }
    calls.increment();
    String path = request.getHttpURI().getPath();
    Content.Source.asByteBuffer(
        request,
        Promise.from(
            body -> {
              Object answer = answer(path, BufferUtil.toArray(body));
              response.setStatus(answer == null ? 409 : 200);
              byte[] json = Io.call(() -> Json.MAPPER.writeValueAsBytes(answer));
              Runnable send = () -> response.write(true, ByteBuffer.wrap(json), done);
              if (delayMs == 0) {
                send.run();
              } else {
                var unused = server.getScheduler().schedule(send, delayMs, TimeUnit.MILLISECONDS);
              }
            },
            done::failed));
    return true;
  }

  private @Nullable Object answer(String path, byte[] body) {
    Service service = all.get(Integer.parseInt(path, 1, path.indexOf('/', 1), 10));
    if (path.endsWith("/erase")) {
      return service.erase(Io.call(() -> Json.MAPPER.readValue(body, Service.Erase.class)));
    }
    if (path.endsWith("/count")) {
      Service.Subjects asked = Io.call(() -> Json.MAPPER.readValue(body, Service.Subjects.class));
      counted.add(asked.subjects().size());
      return service.count(asked);
    }
    return service.state();
  }

  void shutDown() {
    try {
      server.stop();
    } catch (Exception e) {
      throw new IllegalStateException("Cannot stop the services", e);
    }
  }
}
