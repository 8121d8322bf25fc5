package dev.cenotaph.bench.faults;

import dev.cenotaph.launcher.LocalCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What faults act on.
 *
 * @param relay null unless the cluster was started with one
 * @param diskCopies where {@code copy_disk} keeps its copies
 */
public record Machine(LocalCluster cluster, @Nullable Relay relay, Path diskCopies) {}
