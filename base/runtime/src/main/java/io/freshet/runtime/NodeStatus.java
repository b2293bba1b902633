package io.freshet.runtime;

/**
 * What a node says about itself.
 *
 * @param ready whether it does its job: it has recovered, caught up, or opened its ports
 * @param leader whether it leads its replicated group
 * @param position a source voter's head, a replica's replayed position, the latest moment elsewhere, or else 0
 * @param detail a few words for the operator, such as what the node waits for; may be empty
 */
public record NodeStatus(boolean ready, boolean leader, long position, String detail) {}
