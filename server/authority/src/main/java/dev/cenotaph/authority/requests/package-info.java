/**
 * What happens to a request before its tombstone. A tombstone cannot be taken back, so every way to
 * stop an erasure comes before it, and is a command in the same log.
 *
 * <ol>
 *   <li>{@code EraseJudge} sorts a call's subjects. With no hold and no brake, each gets its
 *       tombstone at once.
 *   <li>Otherwise {@code RequestLedger} saves a waiting request. Each token has one for a subject
 *       at a time, and the first to start answers them all.
 *   <li>{@code BatchLedger} keeps the requests of one call or file together, until their grace
 *       period is over and any approval is given. {@code PolicyLedger} says what they must wait
 *       for, and {@code People} says who may approve.
 *   <li>{@code HoldLedger} keeps a request waiting while its subject is under a legal hold. When
 *       the last hold ends, the request meets the brakes again.
 * </ol>
 *
 * <p>{@link dev.cenotaph.authority.requests.RequestDesk} is how the fence state calls all these.
 * Other threads read the immutable {@link dev.cenotaph.authority.requests.HoldBook} and {@link
 * dev.cenotaph.authority.requests.BrakeBook}.
 */
package dev.cenotaph.authority.requests;
