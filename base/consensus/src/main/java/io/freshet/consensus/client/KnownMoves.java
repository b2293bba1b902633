package io.freshet.consensus.client;

import io.freshet.runtime.net.Protocol;

/**
 * The most moves of any membership that a voter of the controller has known one of them to start with. Its folder
 * remembers that, whereas its own membership may be an old cluster file's.
 */
public record KnownMoves(long count) {
    public static final Protocol<Ask, KnownMoves> PROTOCOL =
            Protocol.of("consensus-moves", 1, Ask.class, KnownMoves.class);

    public record Ask() {}
}
