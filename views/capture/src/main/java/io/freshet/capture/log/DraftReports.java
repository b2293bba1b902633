package io.freshet.capture.log;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.net.Link;
import io.freshet.source.BigTransaction;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells the controller of the upstream's transaction that is being logged in pieces, so that views can compute it ahead. Nothing waits for them. */
final class DraftReports {
    private static final Duration PERIOD = Duration.ofMillis(100);

    private final Env env;
    private final long leastRows;
    private final Set<Link<CaptureProtocol.Reply>> watchers = new LinkedHashSet<>();
    private final LongSet tables = new LongLinkedOpenHashSet();

    /** From this command on, each {@link Command.Commits} says if it spoils a draft. Only then is one safe to read ahead. */
    private long safeFrom = Long.MAX_VALUE;

    private BigTransaction.@Nullable Id id;
    private long rows;
    private long bytes;
    private long through;
    private @Nullable Timer ticker;

    DraftReports(Env env) {
        this.env = env;
        this.leastRows = env.config().get(ClusterSetting.SOURCE_PREPARE_ROWS);
    }

    void watch(Link<CaptureProtocol.Reply> link) {
        watchers.add(link);
    }

    /** @param number its place among this leadership's commands */
    void onAppended(long number) {
        safeFrom = Math.min(safeFrom, number + 1);
    }

    void onApplied(long number, Command command, @Nullable LogEntry entry, Database database) {
        LogPoint point = database.point();
        if (entry instanceof LogEntry.Piece piece) {
            boolean isUpstreams = command instanceof Command.Draft || command instanceof Command.Piece;
            if (isUpstreams && number >= safeFrom && database.firstPiece() == point.sequence()) {
                id = new BigTransaction.Id(point.sequence(), point.lineage());
            }
            if (id != null) {
                count(piece, point.sequence());
            }
        } else if (id != null && entry != null && (entry instanceof LogEntry.Sealing || entry.discards(id.start()))) {
            end();
        }
    }

    void end() {
        id = null;
        rows = 0;
        bytes = 0;
        tables.clear();
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
            report();
        }
    }

    private void count(LogEntry.Piece piece, long sequence) {
        for (Changes change = Changes.of(piece.changes()); change.next(); rows++) {
            tables.add(change.tableId());
        }
        bytes += piece.changes().length;
        through = sequence;
        if (ticker == null && rows >= leastRows) {
            ticker = env.every(PERIOD, this::report);
            report();
        }
    }

    private void report() {
        List<BigTransaction> open = id == null
                ? List.of()
                : List.of(new BigTransaction(id, List.copyOf(tables), rows, bytes, through, false));
        watchers.removeIf(link -> !link.isOpen());
        watchers.forEach(link -> link.send(new CaptureProtocol.BigTransactions(open)));
    }
}
