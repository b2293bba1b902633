package io.freshet.sinks.run;

/**
 * How far a load has come.
 *
 * @param digest of the rows so far and of their columns. A load goes on only from rows that begin with the same.
 */
public record Staged(ViewVersion version, long rows, long digest) {}
