package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.ColumnIndex;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the rows that pass a WHERE clause: by primary key, through an index, or else by reading the whole table. */
final class RowFinder {
    /** An index's keys are copied in one go, so more than this many are found by a scan. */
    private static final int MAX_INDEX_MATCHES = 32_768;

    private record Lookup(LogEntry.IndexedColumn column, Equalities values) {}

    private record Sought(Lookup lookup, List<Datum[]> values) {}

    private final Padding padding;
    private final RowFilter filter;
    private final @Nullable Equalities keys;
    private final List<Lookup> allLookups = new ArrayList<>();
    private final List<RangeLookup> allRanges;
    private final boolean candidatesAllPass;

    RowFinder(TableDef table, Expr where) {
        padding = Padding.of(table);
        filter = new RowFilter(where, padding);
        keys = Equalities.ofKey(where, table);
        allRanges = keys == null ? RangeLookup.allIn(where, table) : List.of();
        List<Expr> conjuncts = Exprs.conjuncts(where);
        candidatesAllPass = keys == null
                ? conjuncts.isEmpty()
                : !table.hasNullableKey()
                        && conjuncts.size() == table.primaryKey().size()
                        && conjuncts.stream().allMatch(Expr.Compare.class::isInstance);
        if (keys == null) {
            Exprs.columns(where).stream().forEach(column -> addLookup(table, where, column));
        }
    }

    /** The primary keys that it looks up, if that is how it finds its rows. */
    @Nullable
    Equalities keys() {
        return keys;
    }

    /** Chooses how to find the rows, and notes the read. Returns null if that can't start in this turn. */
    @Nullable
    Candidates open(Execution.Inputs inputs, Turn turn) {
        TableWork work = inputs.work();
        Bindings bindings = inputs.bindings();
        if (keys != null) {
            return new Candidates.ByKey(
                    keys.keys(inputs.detour().evaluateKeys(() -> keys.values(bindings))),
                    work::read,
                    padding.backfill().length);
        }
        boolean onlyTurn = turn.kind() == Turn.Kind.ONLY;
        List<Lookup> lookups = allLookups.stream()
                .filter(lookup -> work.isShared(lookup.column().column()))
                .toList();
        List<RangeLookup> ranges = allRanges.stream()
                .filter(range -> work.isShared(range.column()))
                .toList();
        Candidates indexed = lookUp(lookups, inputs, onlyTurn ? Turn.ROWS : MAX_INDEX_MATCHES);
        if (indexed != null) {
            return indexed;
        }
        Table table = work.table();
        for (RangeLookup range : ranges) {
            Candidates within = range.open(work, bindings, onlyTurn, padding.backfill().length);
            if (within != null) {
                work.noteScan(filter, bindings);
                return within;
            }
        }
        TableView live = table.view().under(work.overlay());
        if (onlyTurn && live.entryCount() > Turn.ROWS) {
            return null;
        }
        if ((turn.kind() == Turn.Kind.ONE_OF_MANY_WITH_A_QUEUE && hasUnreadyIndex(lookups, table))
                || (!onlyTurn && ranges.stream().anyMatch(range -> range.awaitsMerge(table)))) {
            while (!turn.isSpent() && table.tidy()) {
                turn.spend(Turn.ROWS_PER_PAGE, 0);
            }
            return null;
        }
        work.context()
                .advisor()
                .noteScan(table, lookups.stream().map(Lookup::column).toList());
        if (lookups.isEmpty()) {
            ranges.forEach(range -> range.noteScan(work, bindings));
        }
        work.noteScan(filter, bindings);
        return onlyTurn
                ? new Candidates.All(live, false, padding.backfill().length)
                : new Candidates.All(table.image().underImageOf(work.overlay()), true, padding.backfill().length);
    }

    /** The candidates that pass, with at least the columns that the statement knows. */
    RowBatch filter(RowBatch candidates, Bindings bindings) {
        RowBatch rows = padding.apply(candidates);
        return candidatesAllPass || rows.isEmpty() ? rows : filter.apply(rows, bindings);
    }

    private void addLookup(TableDef table, Expr where, int column) {
        LogEntry.IndexedColumn indexed = new LogEntry.IndexedColumn(
                column, table.columns().get(column).type(), column < table.firstWidth() ? Padding.NONE : padding);
        Equalities values = Equalities.find(where, List.of(column), indexed.encoder());
        if (values != null) {
            allLookups.add(new Lookup(indexed, values));
        }
    }

    private @Nullable Candidates lookUp(List<Lookup> lookups, Execution.Inputs inputs, int maxMatches) {
        TableWork work = inputs.work();
        Overlay own = work.overlay();
        if (own.hidesTable()) {
            return null;
        }
        ColumnIndex best = null;
        List<Slice> bestValues = List.of();
        long fewest = maxMatches - own.entries().size();
        List<Lookup> indexed = lookups.stream()
                .filter(lookup -> readyIndex(work.table(), lookup) != null)
                .toList();
        List<Sought> sought = inputs.detour()
                .evaluateKeys(() -> indexed.stream()
                        .map(lookup -> new Sought(lookup, lookup.values().values(inputs.bindings())))
                        .toList());
        for (Sought each : sought) {
            ColumnIndex index = readyIndex(work.table(), each.lookup());
            if (index != null) {
                List<Slice> values = each.lookup().values().keys(each.values());
                long matches = 0;
                for (ColumnIndex part : work.table().partsOf(index)) {
                    matches += values.stream().mapToLong(part::count).sum();
                }
                if (matches <= fewest) {
                    best = index;
                    bestValues = values;
                    fewest = matches;
                }
            }
        }
        return best == null
                ? null
                : new Candidates.ByKey(keysIn(work, best, bestValues), work::peek, padding.backfill().length);
    }

    /** The index knows nothing of the transaction's own changes, so every row that it wrote is a candidate too. */
    private static List<Slice> keysIn(TableWork work, ColumnIndex index, List<Slice> values) {
        Overlay own = work.overlay();
        List<ColumnIndex> parts = work.table().partsOf(index);
        Collection<Slice> found = parts.size() == 1 ? new ArrayList<>() : new LinkedHashSet<>();
        for (Slice value : values) {
            work.noteLookup(index.column(), value);
            for (ColumnIndex part : parts) {
                part.forEachKey(value, key -> {
                    if (!own.covers(key)) {
                        found.add(key.copy());
                    }
                });
            }
        }
        own.entries().forEach((key, value) -> {
            if (Overlay.rowOf(value) != null) {
                found.add(key.copy());
            }
        });
        return List.copyOf(found);
    }

    private static boolean hasUnreadyIndex(List<Lookup> lookups, Table table) {
        return lookups.stream()
                .map(lookup -> table.indexOn(lookup.column().column()))
                .anyMatch(index -> index != null && !table.isReady(index));
    }

    private static @Nullable ColumnIndex readyIndex(Table table, Lookup lookup) {
        ColumnIndex index = table.indexOn(lookup.column().column());
        return index != null && table.isReady(index) ? index : null;
    }
}
