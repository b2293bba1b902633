package io.freshet.connect.api;

/** What a table says of a {@linkplain StampedEdits put} that should be the last which it has taken for its key and lane. */
public enum Likeness {
    SAME,
    /** It has an earlier put of the key, or another of that time. */
    DIFFERENT,
    /** It has no row, as after expiry too; or a later one, as when the key is spelt in two ways. */
    MISSING,
    /** Another lane has decided the key, or the put deletes one that it doesn't know. */
    UNKNOWN
}
