package dev.cenotaph.authority.recovery;

import dev.cenotaph.protocol.v1.LogHead;
import dev.cenotaph.protocol.v1.MirrorPage;

/** The fences inside an external store, which keeps only each subject's last. */
interface Mirrored {
  String name();

  /** Where they end. It is position 0 if the node's own log has them all. */
  LogHead mirrored();

  MirrorPage listMirrored(String cursor);
}
