package dev.cenotaph.store.replication;

import dev.cenotaph.engines.LogMarker;

/** What the log needs to know about one backup. */
public record Snapshot(String name, LogMarker marker, long bytes) {}
