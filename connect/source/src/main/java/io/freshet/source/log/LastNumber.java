package io.freshet.source.log;

/**
 * The last serial number that a commit has given a row of a table, or 0.
 *
 * @param restarted whether the commit counted from 1 again, so that any higher numbers are free
 */
public record LastNumber(long table, long number, boolean restarted) {}
