/**
 * Tells each process which nodes make up the authority.
 *
 * <p>A barrier needs no leader: it is safe because the majority that answers it overlaps the
 * majority that acknowledged each erasure. That holds only while both count by nearly the same
 * list. Three rules keep it so while the members change:
 *
 * <ol>
 *   <li>A list has a version, and its members differ from those of the list before by at most one.
 *       So the majorities of two lists in a row overlap.
 *   <li>A majority of a list has applied it before the next is made. So every majority of an older
 *       list has a member that knows a newer one.
 *   <li>Whoever hears of a newer list takes it, and forgets the answers that it had counted.
 * </ol>
 *
 * <p>A configuration file only says where to start. {@code Membership} is one list, {@code
 * KnownMembers} holds a process's newest, and {@code MemberConnections} keeps a connection to each
 * node. The authority's {@code MemberChanges} takes the steps, and {@code models/membership.pml}
 * checks the rules.
 */
package dev.cenotaph.protocol.members;
