/**
 * The connector's main test: generated schemas and histories, judged by a model.
 *
 * <p>Scripted tests cover the cases that someone thought of, and most of the connector's bugs were
 * in combinations that nobody had. So a seed makes a schema ({@code RandomSchema}) and a series of
 * writes ({@code RandomWrites}). {@code OwnershipModel} says whether each write must be refused and
 * whose every row is afterwards, and {@code ErasureModel} says what a sweep leaves. Both follow the
 * manual and share no code with the connector. {@code Comparison} holds the database against them
 * after every step.
 *
 * <p>{@code -Dpostgres.seeds=300} runs more seeds, from {@code -Dpostgres.firstSeed}.
 */
package dev.cenotaph.postgres.random;
