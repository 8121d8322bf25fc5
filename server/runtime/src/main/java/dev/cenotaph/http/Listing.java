package dev.cenotaph.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a list.
 *
 * @param next what to send as {@code ?cursor=} for the next page, or null on the last
 */
public record Listing<T>(List<T> items, @Nullable String next) {}
