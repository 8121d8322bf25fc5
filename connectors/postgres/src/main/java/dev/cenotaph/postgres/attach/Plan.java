package dev.cenotaph.postgres.attach;

/**
 * What an attach will do.
 *
 * @param notes what the team should know before it runs
 * @param isWhole false if the database must be looked at again after these steps
 */
record Plan(List<Step> steps, List<String> notes, boolean isWhole) {}
