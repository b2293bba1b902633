package io.freshet.consensus.client;

/**
 * What a gateway knows of the client behind a commit.
 *
 * @param seenNanos the client had not gone before this
 * @param arrivedNanos all that it has sent had arrived by then
 * @param begunNanos when the gateway took up the transaction
 */
public record Requester(long seenNanos, long arrivedNanos, long begunNanos) {}
