/**
 * Shares a node's connections, memory and threads among its callers, on every port.
 *
 * <p>A call holds what it really costs in a {@link dev.cenotaph.protocol.capacity.ResourcePool},
 * and waits its turn when that is full. What the node is working on comes free by itself. What is
 * held for a caller that neither sends nor reads does not, so its connection is cut as soon as
 * another call needs the room.
 */
package dev.cenotaph.protocol.capacity;
