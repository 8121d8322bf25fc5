package dev.cenotaph.store.log;

import com.google.protobuf.ByteString;

/**
 * The records of one group commit, still encoded.
 *
 * @param after the last offset of the frame before
 * @param fencePosition the highest at which any of the records was admitted
 */
public record Frame(long after, long last, long fencePosition, ByteString records) {}
