package dev.cenotaph.participant.calls;

import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.protocol.v1.GuardReport;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the authority how far a host's guests have their guards. One report is in flight, and the
 * next has the latest news of each. Gate loop only.
 */
public final class GuardReports {
  private final AuthorityLink link;
  private final AuthorityCalls calls;
  private final Map<String, GuardReport.Store> waiting = new TreeMap<>();
  private boolean inFlight;

  public GuardReports(AuthorityLink link, AuthorityCalls calls) {
    this.link = link;
    this.calls = calls;
  }

  public void send(GuardReport.Store news) {
    waiting.put(news.getName(), news);
    flush();
  }

  private void flush() {
    if (inFlight || waiting.isEmpty()) {
      return;
    }
    GuardReport report = GuardReport.newBuilder().addAllStores(waiting.values()).build();
    waiting.clear();
    inFlight = true;
    calls.call(
        member -> link.reportGuards(member, report),
        done -> {
          inFlight = false;
          flush();
        });
  }
}
