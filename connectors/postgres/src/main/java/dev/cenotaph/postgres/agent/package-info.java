/**
 * The process that keeps a database's fences and lease fresh, and that sweeps, verifies and exports
 * for the cluster.
 */
package dev.cenotaph.postgres.agent;
