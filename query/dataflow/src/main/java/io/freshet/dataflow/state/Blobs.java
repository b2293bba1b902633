package io.freshet.dataflow.state;

/** Strings of bytes, each known by a positive number that its owner keeps. */
public interface Blobs {
    int add(byte[] bytes, int offset, int length);

    byte[] get(int blob);

    void remove(int blob);
}
