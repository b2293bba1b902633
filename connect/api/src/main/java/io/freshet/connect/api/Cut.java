package io.freshet.connect.api;

/** Which commits a pinned snapshot sees. They need not be a prefix of the stream. */
public interface Cut {
    enum Sight {
        SEEN,
        UNSEEN,
        UNKNOWN
    }

    /** It sees no commit that comes once the stream has reached this position. */
    long upto();

    Sight of(long position, int id);
}
