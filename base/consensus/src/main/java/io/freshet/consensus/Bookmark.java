package io.freshet.consensus;

/**
 * A place in a group's committed log, which somebody outside the group keeps. A group that has lost more disks than it can
 * spare may use terms and indexes again, but never a reign.
 *
 * @param reign the random id of the leadership that had got this far
 */
public record Bookmark(long reign, long index) {}
