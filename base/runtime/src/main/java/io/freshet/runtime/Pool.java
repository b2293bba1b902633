package io.freshet.runtime;

/**
 * The threads on which all of a process's loops have their computing done. Tasks run side by side and in any order. None may
 * touch a loop's mutable state, or wait for a loop or another task. If one throws, the node stops.
 */
public interface Pool {
    /** Who goes first when the machine has too few cores for all. No task waits for one of another priority to end. */
    enum Priority {
        /** As a loop does. Each task gets a thread at once, so start no more at a time than there are {@link #threads}. */
        PROMPT,
        /** Big work that somebody waits for, which must not hold up small work. */
        BULK,
        /** Work that nobody waits for yet. */
        SPARE
    }

    /** How many tasks can make progress at once. */
    int threads();

    /** Whether the machine has lately had few cores to spare. Any thread may ask. */
    default boolean isCrowded() {
        return false;
    }

    /** The share of the CPU time that the machine has lately asked for, and its host has withheld. Any thread may ask. */
    default double stolenShare() {
        return 0;
    }

    /** Has the task run, never inside this call. Any thread may call it. */
    void execute(Priority priority, Runnable task);
}
