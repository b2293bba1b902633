package io.freshet.connect.api;

/** What a table says of a {@linkplain StampedEdits put} that should be the last which it has taken for its key and lane. */
public enum Likeness {
    SAME,
    /** It has an earlier put of the key, or another of that time. */
    DIFFERENT,
    /** It has no row, as after expiry too. */
    MISSING,
    /** Another lane or a later put has decided the key, as when it is spelt in two ways; or the put deletes one that it doesn't know. */
    UNKNOWN
}
