package io.freshet.postgres.decode;

import java.sql.SQLException;

/**
 * Whether a source's streams may have transactions sent before they end. Once that has proved impossible, the server keeps them
 * until their commits for as long as this node leads.
 */
public final class Streaming {
    /** Ends a stream. The next gets only whole transactions. */
    static final class Impossible extends SQLException {
        private static final long serialVersionUID = 1;

        Impossible(String reason) {
            super(reason);
        }
    }

    private volatile boolean possible = true;

    boolean isPossible() {
        return possible;
    }

    void giveUp() {
        possible = false;
    }
}
