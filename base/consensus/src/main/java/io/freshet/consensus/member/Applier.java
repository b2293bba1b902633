package io.freshet.consensus.member;

import io.freshet.consensus.StateMachine;
import io.freshet.consensus.storage.LogEntry;
import io.freshet.consensus.storage.LogPosition;
import io.freshet.consensus.storage.Reigns;
import io.freshet.runtime.Env;
import io.freshet.storage.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Gives committed commands to the state machine, in slices short enough for the loop to keep up its pulses. */
final class Applier<R> {
    private static final long SLICE_NANOS = 2_000_000;

    /** Hears what has been applied. */
    interface Listener<R> {
        void onCommandApplied(R result);

        void onEntryApplied(LogEntry entry);
    }

    private final Env env;
    private final StateMachine<R> machine;
    private final Storage storage;
    private final Listener<R> listener;
    private final Queue<LogEntry> entries = new ArrayDeque<>();
    private final List<Runnable> waitingForIdle = new ArrayList<>();
    private LogPosition applied = LogPosition.START;
    private Reigns reigns = Reigns.NONE;
    private int nextCommand;
    private long backlogBytes;
    private boolean scheduled;

    Applier(Env env, StateMachine<R> machine, Storage storage, Listener<R> listener) {
        this.storage = storage;
        this.env = env;
        this.machine = machine;
        this.listener = listener;
    }

    /** The last entry whose commands have all been applied. */
    LogPosition applied() {
        return applied;
    }

    /** The last entry of which anything has been applied, and so may have been answered. */
    long reachedIndex() {
        return applied.index() + (isBetweenEntries() ? 0 : 1);
    }

    /** The leaderships up to {@link #applied}. */
    Reigns reigns() {
        return reigns;
    }

    /** The committed entries after {@link #applied}. */
    List<LogEntry> backlog() {
        return List.copyOf(entries);
    }

    long backlogBytes() {
        return backlogBytes;
    }

    /** Whether the machine's state is exactly that of {@link #applied}. */
    boolean isBetweenEntries() {
        return nextCommand == 0;
    }

    void enqueue(LogEntry entry) {
        entries.add(entry);
        backlogBytes += entry.sizeBytes();
        wake();
    }

    /** Notes that the machine, which was idle, has been restored from a checkpoint. */
    void restoredTo(LogPosition position, Reigns past) {
        applied = position;
        reigns = past;
    }

    /** Runs the action, never inside this call, once nothing is left to apply. */
    void whenIdle(Runnable action) {
        waitingForIdle.add(action);
        wake();
    }

    private void wake() {
        if (!scheduled) {
            scheduled = true;
            env.execute(this::applySlice);
        }
    }

    private void applySlice() {
        long deadline = env.nanoTime() + SLICE_NANOS;
        while (!entries.isEmpty()) {
            if (!storage.hasRoom()) {
                storage.whenRoom(this::applySlice);
                return;
            }
            step(entries.element());
            if (!entries.isEmpty() && env.nanoTime() - deadline > 0) {
                env.execute(this::applySlice);
                return;
            }
        }
        scheduled = false;
        List<Runnable> actions = List.copyOf(waitingForIdle);
        waitingForIdle.clear();
        actions.forEach(Runnable::run);
    }

    private void step(LogEntry entry) {
        if (nextCommand < entry.commands().size()) {
            listener.onCommandApplied(machine.apply(entry.commands().get(nextCommand++)));
        }
        if (nextCommand == entry.commands().size()) {
            entries.remove();
            nextCommand = 0;
            backlogBytes -= entry.sizeBytes();
            applied = entry.position();
            reigns = reigns.after(entry);
            storage.noteWritten(entry.sizeBytes());
            listener.onEntryApplied(entry);
        }
    }
}
