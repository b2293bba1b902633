package io.freshet.source.client;

import io.freshet.runtime.Env;
import io.freshet.source.Selection;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.wire.ReadProtocol;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a reader consecutive entries: those of its process's pushed log, and the others from a replica, a page ahead. */
final class FetchedEntries {
    private static final long NONE = -1;

    private final Env env;
    private final String source;
    private final Selection selection;
    private final PushedLog.Cursor pushed;
    private final Runnable onNews;
    private final Runnable onNotKept;
    private final Deque<CommittedEntry> fetched = new ArrayDeque<>();
    private @Nullable ReplayGate gate;
    private boolean isAsking;

    /** Once no more than these are left of what has been fetched, the next page is. */
    private int prefetchAt;

    /** The entry that a replica has just said it doesn't have yet, and the position that it had replayed. */
    private long absent = NONE;

    private long absentAt;
    private int polls;

    FetchedEntries(
            Env env, String source, Selection selection, PushedLog.Cursor pushed, Runnable onNews, Runnable onNotKept) {
        this.env = env;
        this.source = source;
        this.selection = selection;
        this.pushed = pushed;
        this.onNews = onNews;
        this.onNotKept = onNotKept;
    }

    /** The entry, if it is here. Pages come from a replica that has replayed {@code proved}. */
    @Nullable
    CommittedEntry get(long sequence, long proved) {
        while (!fetched.isEmpty() && fetched.getFirst().point().sequence() != sequence) {
            fetched.removeFirst();
        }
        if (fetched.isEmpty()) {
            return pushed.get(sequence);
        }
        long last = fetched.getLast().point().sequence();
        if (fetched.size() <= prefetchAt && !isAsking && pushed.get(last + 1) == null) {
            askForPage(last + 1, proved);
        }
        return fetched.getFirst();
    }

    /** Has an entry fetched that is not here. Returns false, once, if the answer was that there is no such entry yet. */
    boolean fetch(long sequence, long proved) {
        if (absent == sequence && absentAt >= proved) {
            absent = NONE;
            return false;
        }
        if (!isAsking) {
            askForPage(sequence, proved);
        }
        return true;
    }

    /** Asks each replica in turn for an entry that may not exist yet. No position shows that a replica lags among pieces. */
    void poll(long sequence, long proved) {
        if (!isAsking) {
            close();
            List<String> replicas = env.config().replicas(source);
            gate().startAt(replicas.get(polls++ % replicas.size()));
            askForPage(sequence, proved);
        }
    }

    void ask(ReadProtocol.Read read, Consumer<ReadProtocol.Chunk> answer) {
        isAsking = true;
        gate().ask(read, new ReplayGate.Receiver() {
            @Override
            public void onChunk(ReadProtocol.Chunk chunk) {
                isAsking = false;
                answer.accept(chunk);
                env.execute(onNews);
            }

            @Override
            public void onNotKept() {
                onNotKept.run();
            }
        });
    }

    void close() {
        if (gate != null) {
            gate.close();
            gate = null;
        }
    }

    private void askForPage(long first, long proved) {
        absent = NONE;
        ask(new ReadProtocol.ReadEntries(proved, first - 1), chunk -> {
            ReadProtocol.EntryChunk page = (ReadProtocol.EntryChunk) chunk;
            if (!fetched.isEmpty() && fetched.getLast().point().sequence() != first - 1) {
                fetched.clear();
            }
            absent = page.entries().isEmpty() && fetched.isEmpty() ? first : NONE;
            absentAt = proved;
            fetched.addAll(page.entries());
            prefetchAt = first + page.entries().size() <= page.replayed()
                    ? page.entries().size()
                    : 0;
        });
    }

    private ReplayGate gate() {
        if (gate == null) {
            gate = new ReplayGate(env, source, ReadProtocol.PROTOCOL, () -> new ReadProtocol.Select(selection));
        }
        return gate;
    }
}
