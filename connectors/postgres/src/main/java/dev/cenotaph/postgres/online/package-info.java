/**
 * Changes a database while its apps go on working.
 *
 * <p>A change is a list of {@link dev.cenotaph.postgres.online.Step}s. Each commits by itself, and
 * can be repeated, so a change that was cut short is finished by starting it again. There are three
 * kinds of step:
 *
 * <ol>
 *   <li>A change to the catalogue runs under table locks. It waits for those only briefly, and
 *       otherwise lets go and tries again.
 *   <li>An index is built concurrently, one partition at a time.
 *   <li>Rows are rewritten a few pages at a time, in transactions that give way to any app.
 * </ol>
 */
package dev.cenotaph.postgres.online;
