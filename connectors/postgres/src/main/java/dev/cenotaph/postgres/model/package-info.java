/**
 * A team's description of its database, and the links and stamps that follow from it. Nothing here
 * talks to a server.
 */
package dev.cenotaph.postgres.model;
