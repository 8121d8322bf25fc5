package dev.cenotaph.authority.replication;

import dev.cenotaph.authority.replication.wire.CommitReply;
import dev.cenotaph.authority.replication.wire.CommitRequest;
import dev.cenotaph.authority.replication.wire.MembersGrpc;
import dev.cenotaph.authority.replication.wire.PartReply;
import dev.cenotaph.authority.replication.wire.PartRequest;
import dev.cenotaph.authority.replication.wire.PollRequest;
import dev.cenotaph.authority.replication.wire.SeatReply;
import dev.cenotaph.authority.replication.wire.SeatRequest;
import dev.cenotaph.authority.replication.wire.Standing;
import dev.cenotaph.protocol.config.Role;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.rpc.Callers;
import dev.cenotaph.protocol.rpc.UnaryCalls;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves the other authority nodes' polls, partings and forwarded commands. */
final class MembersService extends MembersGrpc.MembersImplBase {
  private final Supplier<List<String>> others;
  private final Map<String, Member> groups;

  MembersService(Supplier<List<String>> others, Map<String, Member> groups) {
    this.others = others;
    this.groups = groups;
  }

  @Override
  public void poll(PollRequest request, StreamObserver<Standing> reply) {
    String caller = requireMember();
    Member member = group(request.getGroup());
    send(
        answer(member, caller, request)
            .thenApply(standing -> withNewer(member.members(), request, standing)),
        reply);
  }

  @Override
  public void commit(CommitRequest request, StreamObserver<CommitReply> reply) {
    requireMember();
    send(
        group(request.getGroup())
            .commitHere(request.getCommand(), request.getCleared())
            .thenApply(answer -> CommitReply.newBuilder().setAnswer(answer).build()),
        reply);
  }

  @Override
  public void part(PartRequest request, StreamObserver<PartReply> reply) {
    String caller = requireMember();
    group(request.getGroup()).parted(caller, request);
    send(CompletableFuture.completedFuture(PartReply.getDefaultInstance()), reply);
  }

  @Override
  public void seat(SeatRequest request, StreamObserver<SeatReply> reply) {
    requireMember();
    send(
        group(request.getGroup())
            .seatHere(request.getList())
            .thenApply(done -> SeatReply.getDefaultInstance()),
        reply);
  }

  private static CompletableFuture<Standing> answer(
      Member member, String caller, PollRequest request) {
    if (request.hasBootId()) {
      return member.report(caller, request);
    }
    if (request.getCanvass()) {
      return member.answerCanvass();
    }
    return request.getBrief() ? member.greet(caller) : member.standing();
  }

  private static Standing withNewer(Membership known, PollRequest request, Standing standing) {
    return known.version() > request.getMembersVersion()
        ? standing.toBuilder().setMembers(known.list()).build()
        : standing;
  }

  private String requireMember() {
    String caller = Callers.require(Role.NODE).name();
    if (!others.get().contains(caller)) {
      throw Status.PERMISSION_DENIED
          .withDescription("Only another authority node may call this")
          .asRuntimeException();
    }
    return caller;
  }

  private Member group(String name) {
    Member member = groups.get(name);
    if (member == null) {
      throw new IllegalArgumentException("The groups are " + groups.keySet());
    }
    return member;
  }

  private static <T> void send(CompletableFuture<T> result, StreamObserver<T> reply) {
    UnaryCalls.answer(result, reply, Status::fromThrowable);
  }
}
