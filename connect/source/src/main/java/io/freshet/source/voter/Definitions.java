package io.freshet.source.voter;

import io.freshet.plan.TableDef;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The latest that a primary knows of each table's definition. Neither its revision nor its generation ever goes back. */
final class Definitions {
    private final Database database;
    private final Proposer proposer;
    private final Consumer<TableDef> onChanged;

    /** Those that this leadership has proposed. */
    private final Long2ObjectMap<TableDef> proposed = new Long2ObjectOpenHashMap<>();

    Definitions(Database database, Proposer proposer, Consumer<TableDef> onChanged) {
        this.database = database;
        this.proposer = proposer;
        this.onChanged = onChanged;
    }

    /** Null for a tentative table, whose logged definition may have DDL that its transaction rolled back. */
    @Nullable
    TableDef latest(long table) {
        TableDef known = proposed.get(table);
        TableDef latest = known == null ? database.table(table).definition() : known;
        return latest == null || latest.isTentative() ? null : latest;
    }

    /** Logs a definition that the catalog has, or a tentative one, unless it is no news. */
    void learn(TableDef table) {
        TableDef known = latest(table.id());
        if (known == null
                || (!table.isTentative()
                        && (known.revision() < table.revision() || known.generation() < table.generation()))) {
            proposer.propose(merge(table));
        }
    }

    void forget(long table) {
        proposed.remove(table);
    }

    /** Logs a fence for DDL that starts from this definition. It is logged even if it is up, since that may be uncommitted. */
    void fence(TableDef table, Runnable onCommitted) {
        proposer.proposeLast(merge(table.fenced()), onCommitted);
    }

    private LogEntry merge(TableDef table) {
        TableDef known = latest(table.id());
        TableDef merged = known == null
                ? table
                : (known.revision() < table.revision() ? table : known)
                        .atGeneration(Math.max(known.generation(), table.generation()));
        proposed.put(table.id(), merged);
        onChanged.accept(merged);
        return new LogEntry.Define(merged);
    }
}
