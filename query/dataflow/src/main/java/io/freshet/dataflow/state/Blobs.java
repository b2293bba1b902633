package io.freshet.dataflow.state;

/** Strings of bytes, each known by a positive number that its owner keeps. */
public interface Blobs {
    int add(byte[] bytes, int offset, int length);

    /** A blob with arbitrary contents, for its owner to write in place. */
    int allocate(int length);

    byte[] get(int blob);

    void remove(int blob);

    /** The array that holds a blob, until the next change to any. */
    byte[] page(int blob);

    /** Where the blob starts in that. */
    int start(int blob);

    int length(int blob);
}
