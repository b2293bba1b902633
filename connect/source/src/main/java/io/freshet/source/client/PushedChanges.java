package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool;
import io.freshet.source.Selection;
import io.freshet.source.SourceChanges;
import io.freshet.source.SourceReader;
import io.freshet.source.SourceReader.TableRows;
import io.freshet.source.log.LogWalk;
import io.freshet.source.log.Projector;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One loop's reads of a source's changes, out of its process's {@link PushedLogs}. A big read is cut up on the pool.
 */
final class PushedChanges implements SourceChanges.Reader {
    private static final int INLINE_BYTES = 384 << 10;
    private static final int TASK_BYTES = 1 << 20;
    private static final int TASKS_AHEAD = 6;

    /** With more, rows can be far bigger than the log, and only a replica's reads bound their chunks. */
    private static final int MOST_PADDING_BYTES = 64;

    private record Read(long after, long upto, SourceReader.Sink<TableRows> sink) {}

    /** The rows that some of the oldest read's entries give, once they have been cut up. */
    private static final class Part {
        @Nullable
        Iterator<TableRows> rows;
    }

    private enum State {
        /** The oldest read, if there is one, has not begun. */
        WAITING,
        CUTTING,
        READING_ALONE,
        CLOSED
    }

    private final Env env;
    private final String source;
    private final Selection selection;
    private final Projector projector;
    private final PushedLog.Cursor cursor;
    private final Deque<Read> reads = new ArrayDeque<>();
    private final Deque<LogWalk.Span> uncut = new ArrayDeque<>();
    private final Deque<Part> parts = new ArrayDeque<>();
    /** Those of the oldest read's tasks that have ended. Their buffers have grown already. */
    private final Deque<Projector> idleCutters = new ArrayDeque<>(0);

    private final Counter readsAlone;
    private @Nullable ReplicaStream own;
    private State state = State.WAITING;
    private boolean reading = true;

    PushedChanges(Env env, String source, Selection selection, Function<Runnable, PushedLog.Cursor> join) {
        this.env = ReplicaReader.reaching(env, source);
        this.source = source;
        this.selection = selection;
        this.projector = new Projector(selection);
        this.readsAlone = Counter.builder("freshet.worker.unshared.reads")
                .description("Reads of changes that were not in the worker's pushed log")
                .register(env.metrics());
        this.cursor = join.apply(() -> env.execute(this::advance));
    }

    @Override
    public void changes(long after, long upto, SourceReader.Sink<TableRows> sink) {
        Check.that(after < upto, "there are no changes in (%d, %d]", after, upto);
        reads.add(new Read(after, upto, sink));
        cursor.expect(after, upto);
        env.execute(this::advance);
    }

    @Override
    public SourceChanges.@Nullable Replayed replayed() {
        return cursor.replayed();
    }

    @Override
    public void setReading(boolean wanted) {
        reading = wanted;
        if (own != null) {
            own.setReading(wanted);
        }
        if (wanted) {
            env.execute(this::advance);
        }
    }

    @Override
    public @Nullable String waitingFor() {
        return state == State.READING_ALONE && own != null ? own.waitingFor() : cursor.waitingFor();
    }

    @Override
    public void close() {
        state = State.CLOSED;
        cursor.close();
        closeOwn();
    }

    private void advance() {
        boolean hasMore = true;
        while (hasMore && reading && !reads.isEmpty()) {
            hasMore = switch (state) {
                case WAITING -> begin(reads.getFirst());
                case CUTTING -> deliver();
                case READING_ALONE, CLOSED -> false;
            };
        }
    }

    private boolean begin(Read read) {
        switch (cursor.find(read.after, read.upto)) {
            case PushedLog.Found.NotYet _ -> {}
            case PushedLog.Found.Missing(String replica) -> readAlone(read, replica);
            case PushedLog.Found.Whole _ when projector.paddingBytes() > MOST_PADDING_BYTES -> readAlone(read, null);
            case PushedLog.Found.Whole(List<LogWalk.Span> spans) -> {
                state = State.CUTTING;
                closeOwn();
                if (spans.stream().mapToLong(LogWalk.Span::byteSize).sum() > INLINE_BYTES) {
                    uncut.addAll(spans);
                } else {
                    parts.add(new Part());
                    parts.getLast().rows = cut(spans, projector);
                }
            }
        }
        return state == State.CUTTING;
    }

    private boolean deliver() {
        while (!uncut.isEmpty() && parts.size() < TASKS_AHEAD) {
            startTask();
        }
        if (parts.isEmpty()) {
            complete();
            return true;
        }
        Iterator<TableRows> rows = parts.getFirst().rows;
        if (rows != null && rows.hasNext()) {
            reads.getFirst().sink.onChunk(rows.next());
        } else if (rows != null) {
            parts.removeFirst();
        }
        return rows != null;
    }

    private void startTask() {
        List<LogWalk.Span> spans = new ArrayList<>();
        for (long bytes = 0;
                bytes < TASK_BYTES && !uncut.isEmpty();
                bytes += spans.getLast().byteSize()) {
            spans.add(uncut.removeFirst());
        }
        Part part = new Part();
        parts.add(part);
        Projector cutter = idleCutters.isEmpty() ? new Projector(selection) : idleCutters.removeLast();
        env.<Iterator<TableRows>>compute(Pool.Priority.PROMPT, List.of(() -> cut(spans, cutter)), results -> {
            idleCutters.add(cutter);
            part.rows = results.getFirst();
            advance();
        });
    }

    private static Iterator<TableRows> cut(List<LogWalk.Span> spans, Projector projector) {
        spans.forEach(span -> projector.addChanges(span.changes()));
        return projector.take().iterator();
    }

    private void complete() {
        idleCutters.clear();
        state = State.WAITING;
        reads.removeFirst().sink.onComplete();
    }

    private void readAlone(Read read, @Nullable String replica) {
        state = State.READING_ALONE;
        if (own == null) {
            own = new ReplicaStream(env, source, selection);
            if (replica != null) {
                own.startAt(replica);
            }
        }
        readsAlone.increment();
        own.changes(read.after, read.upto, new SourceReader.Sink<>() {
            @Override
            public void onChunk(TableRows chunk) {
                read.sink.onChunk(chunk);
            }

            @Override
            public void onComplete() {
                complete();
                env.execute(PushedChanges.this::advance);
            }

            @Override
            public void onNotKept() {
                close();
                read.sink.onNotKept();
            }
        });
    }

    private void closeOwn() {
        if (own != null) {
            own.close();
            own = null;
        }
    }
}
