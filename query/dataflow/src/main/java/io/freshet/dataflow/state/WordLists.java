package io.freshet.dataflow.state;

/** Stacks of words. Each is known by a number that its owner keeps, and the empty one is {@link StateStore#NONE}. */
public interface WordLists {
    /** The list with one more word in front. */
    int push(int list, long word);

    long first(int list);

    /** Frees the first word, and returns the rest. */
    int pop(int list);
}
