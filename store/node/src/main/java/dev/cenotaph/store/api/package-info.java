/**
 * A store node's gRPC and HTTP APIs. Both are thin: {@link dev.cenotaph.store.api.Requests} checks
 * arguments for both, and {@link dev.cenotaph.store.api.Failure} gives both their statuses.
 */
package dev.cenotaph.store.api;
