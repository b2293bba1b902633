package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Chunk;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A step of a dataflow, which takes changes and passes its own to its readers. */
public abstract class Operator {
    private Operator[] readers = {};
    private long emitted;
    private boolean stopped;
    private @Nullable Timesheet timesheet;
    private int number;

    /** Unwinds an operator that has been stopped in the middle of its work, as far as its caller. */
    public static final class Stopped extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Stopped() {
            super(null, null, false, false);
        }
    }

    /** Takes changes to the input. */
    public abstract void accept(Chunk changes);

    /** How many changes it has passed on. */
    public final long emitted() {
        return emitted;
    }

    /** From now on it gets no changes. Its state may be left in any condition. */
    public void stop() {
        stopped = true;
    }

    public final boolean isStopped() {
        return stopped;
    }

    /** Has its time booked under this number. One that has no number works on its caller's time. */
    public final void bookOn(Timesheet sheet, int as) {
        timesheet = sheet;
        number = as;
    }

    private int begin() {
        return timesheet == null ? Timesheet.NOBODY : timesheet.switchTo(number);
    }

    private void end(int caller) {
        if (timesheet != null) {
            timesheet.switchTo(caller);
        }
    }

    /** Lets the operator work on something, unless it is or gets stopped. */
    public final void unlessStopped(Runnable work) {
        int caller = begin();
        try {
            if (!stopped) {
                work.run();
            }
        } catch (Stopped _) {
            // Only views that have been evicted lose anything.
        }
        end(caller);
    }

    public final void addReader(Operator reader) {
        readers = Arrays.copyOf(readers, readers.length + 1);
        readers[readers.length - 1] = reader;
    }

    protected final void emit(Chunk changes) {
        if (changes.size() > 0) {
            emitted += changes.size();
            for (Operator reader : readers) {
                // Not through unlessStopped, whose frames would shorten the longest chain that fits the stack.
                int caller = reader.begin();
                try {
                    if (!reader.stopped) {
                        reader.accept(changes);
                    }
                } catch (Stopped _) {
                    // The other readers go on.
                }
                reader.end(caller);
            }
        }
    }
}
