package io.freshet.source.voter;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/** Has every node take dropped tables off its heap, once their rows are gone. */
final class Archiver {
    private static final Duration PERIOD = Duration.ofMillis(500);

    private final Database database;
    private final Proposer proposer;
    private final Definitions definitions;
    private final LongPredicate isCommitting;
    private final Set<Long> proposed = new HashSet<>();
    private final Timer ticker;

    Archiver(Env env, Database database, Proposer proposer, Definitions definitions, LongPredicate isCommitting) {
        this.database = database;
        this.proposer = proposer;
        this.definitions = definitions;
        this.isCommitting = isCommitting;
        this.ticker = env.every(PERIOD, this::archiveDropped);
    }

    void stop() {
        ticker.cancel();
    }

    private void archiveDropped() {
        database.tables().stream()
                .filter(table -> table.isRetired() && table.rowCount() == 0 && !isCommitting.test(table.id()))
                .map(Table::id)
                .toList()
                .forEach(this::archive);
    }

    private void archive(long table) {
        if (proposed.add(table)) {
            proposer.proposeLast(new LogEntry.Archive(table), () -> {
                proposed.remove(table);
                definitions.forget(table);
            });
        }
    }
}
