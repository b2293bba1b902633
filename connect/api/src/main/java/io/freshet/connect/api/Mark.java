package io.freshet.connect.api;

/**
 * A commit, as no other history of the server would have it. A copy that is restored keeps its timeline, and goes on to
 * use the same positions and transaction ids again, but not at the same microsecond.
 *
 * @param start where its commit record begins
 * @param end where that ends
 */
public record Mark(long start, long end, int xid, long micros) {}
