package io.freshet.dataflow.operator;

/**
 * Many rows whose comparisons with the time change within a second.
 *
 * @param atMicros the first time since 1970 at which as many as were asked for have changed
 * @param rows at least so many change in that second
 */
public record Surge(long atMicros, long rows) {}
