package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.runtime.Env;
import io.freshet.source.Selection;
import io.freshet.source.SourceChanges;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A process's input: one stream of each source's log, however many of its loops read that source. A replica pushes entries as it replays
 * them, and the readers cut them up here. A reader whose entries are not here, because it is new or far behind, reads them by itself.
 */
public final class PushedLogs implements SourceChanges {
    private static final long MOST_BYTES = 512 << 20;

    private record Key(String source, KeyRange range) {}

    private final Env env;
    private final long maxBytes;
    private final Map<Key, PushedLog> logs = new LinkedHashMap<>();

    public PushedLogs(Env env) {
        this.env = env;
        this.maxBytes = Math.min(MOST_BYTES, env.mapMemoryBytes() / 4);
    }

    @Override
    public synchronized SourceChanges.Reader open(Env reader, String source, Selection selection) {
        logs.values().removeIf(PushedLog::isClosed);
        return new PushedChanges(reader, source, selection, onNews -> {
            Key key = new Key(source, selection.range());
            PushedLog.Cursor cursor = logs.containsKey(key) ? logs.get(key).join(selection, onNews) : null;
            if (cursor == null) {
                PushedLog log = new PushedLog(env, source, selection.range(), this::shrink);
                logs.put(key, log);
                cursor = log.join(selection, onNews);
            }
            return Check.notNull(cursor, "a new log's first cursor");
        });
    }

    private synchronized void shrink() {
        long excess = logs.values().stream().mapToLong(PushedLog::byteSize).sum() - maxBytes;
        if (excess > 0) {
            Collections.max(logs.values(), Comparator.comparingLong(PushedLog::byteSize))
                    .shrinkBy(excess);
        }
    }
}
