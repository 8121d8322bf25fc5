/**
 * Puts the fence into a database, and takes it out again.
 *
 * <p>The team describes its tables in a file, which {@link dev.cenotaph.postgres.attach.Discovery}
 * can draft. An attach then takes these steps, while apps go on working:
 *
 * <ol>
 *   <li>It turns the file into rules, and refuses any that the tables do not allow.
 *   <li>It prepares each table, parents first. The table gets its columns and indexes, and then the
 *       triggers that stamp new rows. Its old rows are stamped in small transactions.
 *   <li>One short transaction puts the rules in force for all tables.
 *   <li>The server proves that every row has its stamps.
 * </ol>
 *
 * <p>An attach that was cut short is finished by running it again.
 */
package dev.cenotaph.postgres.attach;
