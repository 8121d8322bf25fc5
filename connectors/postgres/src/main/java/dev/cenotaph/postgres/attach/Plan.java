package dev.cenotaph.postgres.attach;

import dev.cenotaph.postgres.online.Step;
import java.util.List;

/**
 * What an attach will do.
 *
 * @param notes what the team should know before it runs
 * @param isWhole false if the database must be looked at again after these steps
 */
record Plan(List<Step> steps, List<String> notes, boolean isWhole) {}
