package io.freshet.source.voter;

import io.freshet.core.Check;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import io.freshet.plan.TableNotes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The latest that a primary knows of each table's definition. Neither its revision nor its generation ever goes back. */
final class Definitions {
    private static final int RESERVED_AHEAD = 32;

    private final Database database;
    private final Proposer proposer;
    private final Consumer<TableDef> onChanged;

    /** Those that this leadership has proposed. */
    private final Long2ObjectMap<TableDef> proposed = new Long2ObjectOpenHashMap<>();

    private final Long2LongMap lastNumbers = new Long2LongOpenHashMap();

    Definitions(Database database, Proposer proposer, Consumer<TableDef> onChanged) {
        this.database = database;
        this.proposer = proposer;
        this.onChanged = onChanged;
    }

    /** Null for a tentative table, whose logged definition may have DDL that its transaction rolled back. */
    @Nullable
    TableDef latest(long table) {
        TableDef latest = logged(table);
        return latest == null || latest.isTentative() ? null : latest;
    }

    TableNotes notes(long table) {
        TableDef logged = logged(table);
        return logged == null ? TableNotes.NONE : logged.notes();
    }

    /** Logs a definition that the catalog has, or a tentative one, unless it is no news. Rows that it commits must have landed. */
    void learn(TableDef table) {
        TableDef known = latest(table.id());
        if (known == null
                || (!table.isTentative()
                        && (known.revision() < table.revision() || known.generation() < table.generation()))) {
            TableNotes notes = notes(table.id());
            if (decides(table)) {
                proposer.proposeLast(merge(table, notes.withJoint(0, Datum.NULL)), () -> {});
            } else {
                proposer.propose(merge(table, notes));
            }
        }
    }

    /** Whether this definition of the catalog's ends a fence that stages rows. */
    boolean decides(TableDef table) {
        TableDef known = logged(table.id());
        return known != null && known.notes().joint() != 0 && known.generation() < table.generation();
    }

    /** The joint transaction whose staged rows this definition of the catalog's shows to be committed, or 0. A new table does by being there. */
    long commits(TableDef table) {
        long joint = notes(table.id()).joint();
        return decides(table) && (latest(table.id()) == null || table.notes().joint() == joint) ? joint : 0;
    }

    void forget(long table) {
        proposed.remove(table);
        lastNumbers.remove(table);
    }

    /**
     * Logs a fence for DDL that starts from this definition, with any rows in its notes. It is logged even if it is up, since
     * that may be uncommitted. DDL that the table has outgrown will be refused by the catalog, so its rows are dropped.
     */
    void fence(TableDef table) {
        TableDef known = latest(table.id());
        TableNotes notes = notes(table.id());
        if (known == null || known.generation() <= table.fenced().generation()) {
            notes = notes.withJoint(table.notes().joint(), table.notes().staged());
        }
        if (known == null) {
            notes = notes.withFilledAt(table.notes().filledAt());
        }
        proposer.proposeLast(merge(table.isTentative() ? table : table.fenced(), notes), () -> {});
    }

    /** A new primary goes on after all that was reserved. */
    long lastNumber(long table) {
        return lastNumbers.getOrDefault(table, notes(table).reserved());
    }

    /** Uses up a table's serial numbers as far as this one, ahead of the commit that has them. */
    void useNumbers(long table, long last) {
        lastNumbers.put(table, Math.max(last, lastNumber(table)));
        if (last > notes(table).reserved()) {
            proposer.propose(reserve(table, last + Math.min(RESERVED_AHEAD, Long.MAX_VALUE - last)));
        }
    }

    /** Follows a commit that has set a table's numbers back. Whatever is reserved from now on is logged behind that commit. */
    void restartNumbers(long table, long last) {
        lastNumbers.put(table, last);
        proposer.proposeLast(reserve(table, last), () -> {});
    }

    private LogEntry reserve(long table, long upto) {
        return merge(
                Check.notNull(logged(table), "a written table's definition"),
                notes(table).reserving(upto));
    }

    private @Nullable TableDef logged(long table) {
        TableDef known = proposed.get(table);
        return known == null ? database.table(table).definition() : known;
    }

    /** A change of defaults shows only in the generation. */
    private static boolean isLater(TableDef table, TableDef known) {
        return known.revision() < table.revision()
                || (known.revision() == table.revision() && known.generation() < table.generation());
    }

    private LogEntry merge(TableDef table, TableNotes notes) {
        TableDef known = latest(table.id());
        TableDef merged = known == null
                ? table.with(notes)
                : (isLater(table, known) ? table : known)
                        .atGeneration(Math.max(known.generation(), table.generation()))
                        .with(notes);
        proposed.put(table.id(), merged);
        onChanged.accept(merged);
        return new LogEntry.Define(merged);
    }
}
