package io.freshet.source.client;

import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader.TableRows;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogWalk;
import io.freshet.source.log.Projector;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts logged changes down to one reader's rows, in order. If they are many, it does so on the pool, a few megabytes ahead. */
final class Cutter {
    private static final int INLINE_BYTES = 384 << 10;
    private static final int TASK_BYTES = 1 << 20;
    private static final int TASKS_AHEAD = 6;

    /** With more, rows can be far bigger than the log, so changes are counted. */
    private static final int LIGHT_PADDING_BYTES = 64;

    /** Some changes, and about the size of their rows. */
    private record Stretch(Changes changes, long bytes) {}

    /** The rows that some stretches give, once they have been cut up. */
    private static final class Part {
        @Nullable
        Iterator<TableRows> rows;
    }

    private final Env env;
    private final Projector inline;
    private final Runnable onCut;
    private final Deque<Stretch> uncut = new ArrayDeque<>();
    private final Deque<Part> parts = new ArrayDeque<>();

    /** Those of tasks that have ended. Their buffers have grown already. */
    private final Deque<Projector> idle = new ArrayDeque<>(0);

    Cutter(Env env, Selection selection, Runnable onCut) {
        this.env = env;
        this.inline = new Projector(selection);
        this.onCut = onCut;
    }

    void add(List<LogWalk.Span> spans) {
        spans.forEach(this::add);
        if (parts.isEmpty()
                && !uncut.isEmpty()
                && uncut.stream().mapToLong(Stretch::bytes).sum() <= INLINE_BYTES) {
            parts.add(new Part());
            parts.getLast().rows = cut(takeTask(), inline);
        }
        startTasks();
    }

    /** Whether more spans would be begun at once. */
    boolean hasRoom() {
        return uncut.isEmpty() && parts.size() < TASKS_AHEAD;
    }

    /** Whether all rows have been taken. */
    boolean isEmpty() {
        return uncut.isEmpty() && parts.isEmpty();
    }

    /** The next rows, or null if there are none or they are being cut. */
    @Nullable
    TableRows poll() {
        while (!parts.isEmpty()) {
            Iterator<TableRows> rows = parts.getFirst().rows;
            if (rows == null) {
                return null;
            }
            if (rows.hasNext()) {
                return rows.next();
            }
            parts.removeFirst();
            startTasks();
        }
        return null;
    }

    void freeBuffers() {
        idle.clear();
    }

    private void add(LogWalk.Span span) {
        if (inline.paddingBytes() <= LIGHT_PADDING_BYTES) {
            uncut.add(new Stretch(span.changes(), span.byteSize()));
            return;
        }
        int start = span.start(span.from());
        int last = span.start(span.to());
        long bytes = 0;
        for (Changes change = span.changes(); change.next(); ) {
            int end = change.start() + change.length();
            bytes += change.length() + inline.paddingBytes();
            if (bytes >= TASK_BYTES || end == last) {
                uncut.add(new Stretch(new Changes(span.data(), start, end), bytes));
                start = end;
                bytes = 0;
            }
        }
    }

    private void startTasks() {
        while (!uncut.isEmpty() && parts.size() < TASKS_AHEAD) {
            List<Stretch> task = takeTask();
            Part part = new Part();
            parts.add(part);
            Projector projector = idle.isEmpty() ? new Projector(inline.selection()) : idle.removeLast();
            env.<Iterator<TableRows>>compute(Pool.Priority.PROMPT, List.of(() -> cut(task, projector)), results -> {
                idle.add(projector);
                part.rows = results.getFirst();
                onCut.run();
            });
        }
    }

    private List<Stretch> takeTask() {
        List<Stretch> task = new ArrayList<>();
        for (long bytes = 0; bytes < TASK_BYTES && !uncut.isEmpty(); bytes += task.getLast().bytes) {
            task.add(uncut.removeFirst());
        }
        return task;
    }

    private static Iterator<TableRows> cut(List<Stretch> task, Projector projector) {
        task.forEach(stretch -> projector.addChanges(stretch.changes));
        return projector.take().iterator();
    }
}
