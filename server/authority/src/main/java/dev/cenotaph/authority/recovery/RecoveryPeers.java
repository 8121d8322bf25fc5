package dev.cenotaph.authority.recovery;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cenotaph.authority.recovery.wire.AdmitRequest;
import dev.cenotaph.authority.recovery.wire.Chunk;
import dev.cenotaph.authority.recovery.wire.FetchRequest;
import dev.cenotaph.authority.recovery.wire.SurveyReply;
import dev.cenotaph.authority.recovery.wire.SurveyRequest;
import dev.cenotaph.authority.recovery.wire.SurvivorGrpc;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.rpc.Channels;
import dev.cenotaph.protocol.v1.MemberList;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The cluster's other nodes, as a recovery asks them under its own node's identity.
 *
 * <p>Nothing may be committed while they are asked. So the recovery's node is stopped, and enough
 * of the others wait at their start-up gates to make a majority with it. None of those can pass its
 * gate until the stopped node returns, and the rest are too few to commit.
 */
final class RecoveryPeers implements Closeable {
  static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration START_UP = Duration.ofMinutes(3);
  private static final Duration POLL = Duration.ofMillis(250);

  /**
   * The boot id of each other authority node that answers, and each store node's copy, and the
   * member lists that they all know.
   */
  record Survey(SortedMap<String, Long> members, List<StoreCopy> stores, List<MemberList> lists) {
    boolean sameAs(Survey other) {
      return members.equals(other.members) && statuses().equals(other.statuses());
    }

    private List<?> statuses() {
      return Lists.transform(
          stores, store -> store.status().toBuilder().clearMark().clearMembers().build());
    }
  }

  private final NodeConfig config;
  private final Set<String> lost;
  private final UnreadStores unread;
  private final Map<String, ManagedChannel> channels = new HashMap<>();

  RecoveryPeers(NodeConfig config, Set<String> lost, Set<String> overruled, Set<String> excused) {
    this.config = config;
    this.lost = lost;
    unread = new UnreadStores(overruled, excused, StoreCopy::takeCharge);
  }

  /** What the operator should know of the stores that the survey did not read. */
  List<String> notesOn(Survey survey) {
    return unread.notes(survey.stores);
  }

  /** Refuses unless exactly the nodes that were not named lost answer. Some may be starting. */
  Survey survey() {
    long startedAt = System.nanoTime();
    while (true) {
      try {
        return surveyOnce();
      } catch (RecoveryRefusedException e) {
        if (System.nanoTime() - startedAt > PATIENCE.toNanos()) {
          throw e;
        }
        pause();
      }
    }
  }

  private Survey surveyOnce() {
    Survey survey = new Survey(new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
    List<String> problems = new ArrayList<>();
    for (NodeSpec node : config.cluster().nodes()) {
      String name = node.name();
      if (name.equals(config.name())) {
        continue;
      }
      try {
        if (node.store() != null) {
          survey.stores.addAll(StoreCopy.ask(name, channel(name)));
        } else {
          SurveyReply member = stub(name).survey(SurveyRequest.getDefaultInstance());
          survey.members.put(name, member.getBootId());
          survey.lists.add(member.getMembers());
          if (!member.getWaiting()) {
            problems.add(name + " may still take part in Raft; stop it and start it again");
          }
        }
        if (lost.contains(name)) {
          problems.add(name + " is named with --lost, but it answers");
        }
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() == Status.Code.ABORTED) {
          problems.add(name + " is still loading its state; try again");
        } else if (!lost.contains(name) && !holdsNoCopy(e)) {
          problems.add(
              "%s does not answer (%s); start it, or name it with --lost if it is gone for good"
                  .formatted(name, e.getMessage()));
        }
      }
    }
    survey.stores.forEach(store -> survey.lists.add(store.status().getMembers()));
    int majority = config.cluster().authority().size() / 2 + 1;
    if (survey.members.size() + 1 < majority) {
      problems.add(
          String.format(
              Locale.ROOT,
              "the authority needs %d nodes; start empty ones under the names of those that are gone",
              majority));
    }
    RecoveryRefusedException.throwIfAny(problems);
    // An agent that did not answer may be the one in charge.
    RecoveryRefusedException.throwIfAny(unread.problems(survey.stores));
    return survey;
  }

  private static boolean holdsNoCopy(StatusRuntimeException answer) {
    return answer.getStatus().getCode() == Status.Code.NOT_FOUND;
  }

  void fetch(String member, OutputStream to) throws IOException {
    try (to) {
      Iterator<Chunk> chunks =
          SurvivorGrpc.newBlockingStub(channel(member)).fetch(FetchRequest.getDefaultInstance());
      while (chunks.hasNext()) {
        chunks.next().getData().writeTo(to);
      }
    }
  }

  /** The boot id of the recovery's own node, which has just been started. */
  long awaitOwnBoot() {
    long startedAt = System.nanoTime();
    while (true) {
      try {
        return stub(config.name()).survey(SurveyRequest.getDefaultInstance()).getBootId();
      } catch (StatusRuntimeException e) {
        if (System.nanoTime() - startedAt > START_UP.toNanos()) {
          throw e;
        }
        pause();
      }
    }
  }

  private void pause() {
    channels.values().forEach(ManagedChannel::resetConnectBackoff);
    Uninterruptibles.sleepUninterruptibly(POLL);
  }

  void admit(String member, long bootId, LogPosition floor) {
    stub(member)
        .admit(
            AdmitRequest.newBuilder()
                .setBootId(bootId)
                .setTerm(floor.term())
                .setIndex(floor.index())
                .build());
  }

  private SurvivorGrpc.SurvivorBlockingStub stub(String member) {
    return SurvivorGrpc.newBlockingStub(channel(member)).withDeadlineAfter(PATIENCE);
  }

  private ManagedChannel channel(String node) {
    return channels.computeIfAbsent(
        node, name -> Channels.peer(config, config.cluster().node(name).rpc()));
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }
}
