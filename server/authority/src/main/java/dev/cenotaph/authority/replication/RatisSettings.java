package dev.cenotaph.authority.replication;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import dev.cenotaph.protocol.capacity.Capacity;
import dev.cenotaph.protocol.config.LiveTls;
import dev.cenotaph.protocol.config.Tls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where this project departs from Ratis's defaults. */
final class RatisSettings {
  private static final TimeDuration NEVER = TimeDuration.valueOf(20, DAYS);
  private static final int ENTRY_BYTES = Group.COMMAND_BYTES + (64 << 10);

  private RatisSettings() {}

  static int port(MemberConfig memberConfig) {
    return HostAndPort.fromString(memberConfig.address(memberConfig.config().self())).getPort();
  }

  static RaftProperties properties(MemberConfig memberConfig, Path storage) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
    network(properties, memberConfig);
    elections(properties);
    log(properties);
    return properties;
  }

  static Parameters parameters(MemberConfig memberConfig, ServerInterceptor portGuard)
      throws IOException {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (builder, types) ->
            new RaftSockets(Capacity.ofProcess().connections())
                .addTo(builder)
                .intercept(portGuard));
    Tls tls = memberConfig.config().tls();
    if (tls != null) {
      LiveTls live = LiveTls.of(tls);
      GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(live.keys(), live.trust(), true));
    }
    return parameters;
  }

  private static void network(RaftProperties properties, MemberConfig memberConfig) {
    RaftConfigKeys.Rpc.setType(properties, new RatisTransport());
    GrpcConfigKeys.Server.setHost(properties, memberConfig.config().bind());
    GrpcConfigKeys.Server.setPort(properties, port(memberConfig));
    GrpcConfigKeys.setFlowControlWindow(properties, SizeInBytes.valueOf("4MB"));
    GrpcConfigKeys.setMessageSizeMax(properties, SizeInBytes.valueOf(ENTRY_BYTES + (2 << 20)));
    // By default a member that was down for a while waits up to five seconds to hear again.
    Log.Appender.setRetryPolicy(properties, "1ms,10,100ms,1000000000");
    // A commit takes two messages to reach a follower's machine, and each would wait this long.
    Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf("2MB"));
  }

  private static void elections(RaftProperties properties) {
    Rpc.setTimeoutMin(properties, TimeDuration.valueOf(300, MILLISECONDS));
    Rpc.setTimeoutMax(properties, TimeDuration.valueOf(600, MILLISECONDS));
    // Elections can be suspended only after the start, and none may slip in before that.
    Rpc.setFirstElectionTimeoutMin(properties, NEVER);
    Rpc.setFirstElectionTimeoutMax(properties, NEVER);
    // A leader that lost its majority may hold the only log that can win.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, TimeDuration.ONE_SECOND);
    // A new member is silent while it syncs a snapshot. By default Ratis gives up after 1.8 s.
    RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(30, SECONDS));
    // By default the server closes itself after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, NEVER);
  }

  private static void log(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(ENTRY_BYTES));
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(ENTRY_BYTES + 8));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("16MB"));
    Log.setSegmentCacheNumMax(properties, 3);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("64MB"));
    // Composed appends reach the log later, on another thread, where a vote can overtake them.
    Log.setAppendEntriesComposeEnabled(properties, false);
    // The Appender tells followers of commits, and a member that starts must hear a leader anyway.
    Log.setLogMetadataEnabled(properties, false);
    // A dead member must not keep the log from being purged.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgeGap(properties, 1);
    // RatisMachine decides when a snapshot is due.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
    RaftServerConfigKeys.Write.setElementLimit(properties, CommandBudget.COMMANDS);
    // The retry cache would hold every answer, and is useless here because no request is sent twice
    // under one id.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.valueOf(1, SECONDS));
  }
}
