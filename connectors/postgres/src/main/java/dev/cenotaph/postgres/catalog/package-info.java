/** Connections, and what the server's catalogue says of the attached tables and of their faults. */
package dev.cenotaph.postgres.catalog;
