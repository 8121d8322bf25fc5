/**
 * An S3 bucket as a store.
 *
 * <p>A bucket has no transactions, so nothing can make an upload wait for a sweep. But a PUT can be
 * made to depend on what it replaces. An upload therefore has three steps:
 *
 * <ol>
 *   <li><em>Reserve.</em> The hub learns the object's ETag, or creates a random placeholder.
 *   <li><em>Judge.</em> It passes the gate.
 *   <li><em>Fill.</em> The app sends the bytes to a URL whose signature covers {@code If-Match}.
 * </ol>
 *
 * <p>An admitted upload's object exists before any sweep of its generation begins. So the fill
 * lands first and is deleted, or it finds the object gone and fails. {@code ConditionProbe} checks
 * that the server really behaves so.
 */
package dev.cenotaph.hub.s3;
