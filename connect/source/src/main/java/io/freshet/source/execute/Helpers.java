package io.freshet.source.execute;

/** The threads that take long jobs' work off the loop. */
@FunctionalInterface
public interface Helpers {
    /** Runs the work on another thread. Then, on the loop, it runs {@code done} and lets the jobs that wait go on. */
    void offload(Runnable work, Runnable done);
}
