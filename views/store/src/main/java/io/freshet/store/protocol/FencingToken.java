package io.freshet.store.protocol;

/** Names one grant of a lease. A shard issues each token once, in rising order, even across a restore. */
public record FencingToken(long value) {
    public FencingToken {
        if (value <= 0) {
            throw new IllegalArgumentException("a fencing token must be positive");
        }
    }

    @Override
    public String toString() {
        return "token " + value;
    }
}
