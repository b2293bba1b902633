package io.freshet.dataflow.state;

/** How a spilled bag is searched, which decides what its layers keep beside their entries. */
enum BagKind {
    /** In the order of its strings. */
    SORTED,
    /** By place too. */
    RANKED,
    /** By the start of its strings, whose first four bytes are a hash. */
    HASHED
}
