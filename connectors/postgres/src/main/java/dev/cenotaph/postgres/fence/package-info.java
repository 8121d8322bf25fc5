/**
 * The SQL that runs inside the apps' own transactions.
 *
 * <p>An erased subject's rows must vanish at once, and no new one may be written. Most rows do not
 * name their subject, and the rows that they join can be deleted or given to someone else. So every
 * row is stamped with its owners when it is written, and nothing later goes by a join.
 *
 * <ol>
 *   <li>The judge, a trigger, takes a row's owners from its subject column or its parent, announces
 *       them to the agent, and refuses the write if their fences say so.
 *   <li>A row whose parent is yet to come is pending. At the commit it is settled, or refused.
 *   <li>When a row changes owners, its children and the rows that it refers to follow in the same
 *       transaction.
 *   <li>A policy hides each row that has owners and no live one. Only a sweep takes an erased owner
 *       off a row.
 * </ol>
 *
 * <p>The functions that all tables share are the files beside these classes. Each table's own are
 * made from the templates in the folder {@code table}.
 */
package dev.cenotaph.postgres.fence;
