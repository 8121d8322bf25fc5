/**
 * Joins a service whose data is in MySQL, MariaDB or PostgreSQL. The team implements {@link
 * dev.cenotaph.service.Tables}, fences its transactions with {@link dev.cenotaph.service.Service},
 * and serves an {@link dev.cenotaph.service.Endpoint} for the hubs.
 */
package dev.cenotaph.service;
