/**
 * Rebuilds the authority after a majority of its disks were lost or put back.
 *
 * <p>What is left are <em>sources</em>: the surviving disks and a backup (each an {@code Image}),
 * the store nodes' copies of the fence log (each a {@code Chain}), and the fences inside external
 * stores ({@code Mirrored}). They can disagree, because a deposed leader's last commands were
 * discarded, or because old disks went on serving. Nothing in them reliably shows which of two
 * histories came later, so a recovery does not infer that. It keeps what is safe under any order,
 * and asks the operator about the rest.
 *
 * <ol>
 *   <li>{@code RecoveryPeers} makes sure that nothing is being committed, and that every node is
 *       heard or named as lost.
 *   <li>{@code Sources} picks the image to start from, and the longest fence log. {@code Histories}
 *       and {@code Tail} say which commands were surely committed.
 *   <li>{@code Evidence} gathers what the sources say of each subject on whom they may differ, in a
 *       {@code Dossier}.
 *   <li>{@code Plan} is a pure function from those and the operator's {@code Ruling} to fences,
 *       holds and requests, and to the conflicts that are left. Any conflict refuses the recovery.
 *   <li>{@code Rebuild} applies the plan to a working copy. The {@code Surviving} classes add
 *       tokens, stores and orders.
 *   <li>{@code AuthorityRecovery} writes that copy to the node's disk, and lets the other nodes in.
 * </ol>
 */
package dev.cenotaph.authority.recovery;
