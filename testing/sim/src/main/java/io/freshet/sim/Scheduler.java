package io.freshet.sim;

import io.freshet.runtime.Timer;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Simulated time, and the events that are due in it. */
final class Scheduler {
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    // Code that keeps rescheduling itself must not stop the clock.
    private long nanosPerEvent = 1000;
    private long now;
    private long added;
    private long fingerprint;
    private @Nullable Object thread;

    private static final class Event implements Comparable<Event>, Timer {
        final long due;
        final long order;

        @Nullable
        Runnable task;

        Event(long due, long order, Runnable task) {
            this.due = due;
            this.order = order;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return due != other.due ? Long.compare(due, other.due) : Long.compare(order, other.order);
        }
    }

    long now() {
        return now;
    }

    void setNanosPerEvent(long nanos) {
        nanosPerEvent = nanos;
    }

    Timer add(long delayNanos, Runnable task) {
        Event event = new Event(now + Math.max(0, delayNanos), added++, task);
        events.add(event);
        return event;
    }

    /** Runs the next event that is due by the deadline. If there is none, moves on to the deadline and says false. */
    boolean runNext(long deadline) {
        while (!events.isEmpty() && events.element().due <= deadline) {
            Event event = events.remove();
            if (event.task != null) {
                now = Math.max(now + nanosPerEvent, event.due);
                observe(now);
                event.task.run();
                return true;
            }
        }
        now = Math.max(now, deadline);
        return false;
    }

    /** The simulated thread whose code is running, or null while the test's own is. */
    @Nullable
    Object thread() {
        return thread;
    }

    /** Runs code as a simulated thread. If it throws, that thread stays current, for the failure's message. */
    void runAs(Object newThread, Runnable code) {
        Object outer = thread;
        thread = newThread;
        code.run();
        thread = outer;
    }

    String describeThread() {
        return thread == null ? "" : " on " + thread;
    }

    void observe(long fact) {
        fingerprint = Long.rotateLeft(fingerprint ^ fact, 23) * 0x9E3779B97F4A7C15L;
    }

    long fingerprint() {
        return fingerprint;
    }
}
