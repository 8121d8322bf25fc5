package dev.cenotaph.bench;

import dev.cenotaph.bench.workload.Workload;
import dev.cenotaph.protocol.config.Lease;
import java.nio.file.Path;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What to run, and where.
 *
 * @param cluster the {@code cluster.json} of a running cluster, or null to start a fresh one
 * @param topology a file that describes the fresh cluster, or null for the workload's own
 * @param dir where to make the run's folder, or null for the system's temporary folder
 * @param basePort a fresh cluster's first port, or null to find free ones
 * @param lease what every store of a fresh cluster holds, or null for none
 * @param startAt when the warm-up begins, or null for as soon as set-up is done
 * @param purgeEveryS how often to ask every store to purge, or null to leave it to their deadlines
 * @param keep whether to keep the folder of a run that passes
 */
public record Options(
    Workload workload,
    @Nullable Path cluster,
    @Nullable Path topology,
    @Nullable Path dir,
    @Nullable Integer basePort,
    @Nullable Lease lease,
    @Nullable Instant startAt,
    @Nullable Integer purgeEveryS,
    boolean keep) {}
