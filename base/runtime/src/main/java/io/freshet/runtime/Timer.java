package io.freshet.runtime;

/** A task that is due to run later. */
public interface Timer {
    /** Makes sure that the task does not run again. Call it on the timer's loop, any number of times. */
    void cancel();
}
