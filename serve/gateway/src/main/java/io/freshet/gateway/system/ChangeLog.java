package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.ReplicaRows;
import io.freshet.gateway.rows.Concatenation;
import io.freshet.gateway.rows.RowSource;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.JsonRows;
import io.freshet.plan.Padding;
import io.freshet.plan.TableDef;
import io.freshet.source.SourceReader.LoggedChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One read of {@code freshet.changes(source, after, upto)}. It streams, so a long range needs no memory. */
final class ChangeLog {
    static final SystemRelation RELATION = new SystemRelation(
            "freshet.changes",
            List.of(SqlType.TEXT, SqlType.INT8, SqlType.INT8),
            List.of(
                    ColumnDef.of("position", SqlType.INT8),
                    ColumnDef.of("table_name", SqlType.TEXT),
                    ColumnDef.of("old_row", SqlType.JSON),
                    ColumnDef.of("new_row", SqlType.JSON)),
            (caller, job, arguments, _) -> open(caller, job, arguments));

    /** Shows a table's rows with the columns that it has now, as a view that is filled at their position sees them. */
    private record Format(Padding padding, int[] places, JsonRows json) {
        static Format of(TableDef table) {
            return new Format(
                    Padding.of(table),
                    table.visiblePlaces().stream().mapToInt(Integer::intValue).toArray(),
                    new JsonRows(table.visibleColumns()));
        }
    }

    private final RowBuilder padded = new RowBuilder();
    private final RowBuilder visible = new RowBuilder();
    private final Catalog catalog;
    private final Map<Long, Format> formats = new HashMap<>();
    private final RowReader reader = new RowReader();
    private final StringBuilder json = new StringBuilder();

    private final LongPredicate readable;

    private ChangeLog(Catalog catalog, LongPredicate readable) {
        this.catalog = catalog;
        this.readable = readable;
    }

    private static CompletableFuture<RowSource> open(Caller caller, Job job, List<Datum> arguments) {
        if (arguments.stream().anyMatch(Datum::isNull)) {
            throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "the arguments of freshet.changes can't be null");
        }
        String source = arguments.get(0).text();
        long after = Math.max(0, arguments.get(1).word());
        Cluster cluster = caller.cluster();
        cluster.requireSource(source);
        Catalog catalog = caller.catalog();
        User user = caller.user();
        if (!user.isSuperuser(catalog)
                && catalog.tables().stream()
                        .noneMatch(table -> table.source().equals(source) && user.mayRead(catalog, table.id()))) {
            throw User.denied("for the changes of source " + source);
        }
        if (caller.session() != null) {
            caller.transaction().get().noteStream("freshet.changes");
        }
        CompletableFuture<?> reached = cluster.minFrontiers()
                .checkHistories(job, caller.settings(), () -> List.of(source))
                .thenCompose(
                        _ -> cluster.reach(job, source, cluster.minFrontiers().minFrontier(caller.settings())))
                .thenCompose(_ -> cluster.jointCommits()
                        .land(job, cluster.catalog(), table -> table.source().equals(source)));
        return reached.thenCompose(_ -> cluster.summary(job, source)).thenCompose(summary -> {
            long head = summary.orElseThrow(() -> new SqlException(
                            SqlState.CANNOT_CONNECT_NOW, "the primary of source \"" + source + "\" does not answer"))
                    .head();
            // It must know of every table that had been copied by the head.
            CompletableFuture<Catalog> current = catalog.followed(source).isPresent()
                    ? job.await(cluster.controller().refreshCatalog())
                    : CompletableFuture.completedFuture(catalog);
            return current.thenApply(known -> new ChangeLog(known, table -> user.mayRead(known, table))
                    .read(
                            cluster,
                            source,
                            after,
                            Math.min(head, arguments.get(2).word())));
        });
    }

    /** A table of PostgreSQL's that came late has no logged change for its first rows, so they are read from it. */
    private RowSource read(Cluster cluster, String source, long after, long upto) {
        if (upto <= after) {
            return RowSource.of(List.of());
        }
        SqlError notKept = new SqlError(
                SqlState.SNAPSHOT_TOO_OLD,
                "source \"" + source + "\" no longer keeps the changes after position " + after);
        List<TableDef> late = catalog.tablesOf(source).stream()
                .filter(table -> table.copiedAt() > after && readable.test(table.id()))
                .sorted(Comparator.comparingLong(TableDef::copiedAt))
                .toList();
        List<RowSource> parts = new ArrayList<>();
        long from = after;
        for (TableDef table : late) {
            if (table.upstream() != null && table.upstream().replaces()) {
                throw new SqlException(
                        SqlState.SNAPSHOT_TOO_OLD,
                        notKept.message() + ", because table " + table.qualifiedName()
                                + " has been copied afresh since: read the tables again");
            }
            if (table.copiedAt() <= upto) {
                parts.add(logged(cluster, source, from, table.copiedAt(), notKept));
                parts.add(firstRows(cluster, table, notKept));
                from = table.copiedAt();
            }
        }
        parts.add(logged(cluster, source, from, upto, notKept));
        return new Concatenation(parts);
    }

    private RowSource logged(Cluster cluster, String source, long after, long upto, SqlError notKept) {
        return upto <= after
                ? RowSource.of(List.of())
                : new ReplicaRows<List<LoggedChange>>(
                        cluster.env(),
                        sink -> cluster.reader(source).log(after, upto, sink),
                        changes -> rows(changes.stream()
                                .filter(change -> change.position()
                                        > catalog.table(change.table().id())
                                                .map(TableDef::copiedAt)
                                                .orElse(0L))
                                .toList()),
                        notKept);
    }

    private RowSource firstRows(Cluster cluster, TableDef table, SqlError notKept) {
        return ReplicaRows.ofTable(
                cluster,
                table,
                IntStream.range(0, table.columns().size()).toArray(),
                table.copiedAt(),
                batch -> {
                    List<LoggedChange> inserts = new ArrayList<>();
                    for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                        inserts.addAll(Collections.nCopies(
                                (int) row.diff(),
                                new LoggedChange(
                                        table.copiedAt(),
                                        table,
                                        null,
                                        Slice.of(row).toBytes())));
                    }
                    return rows(inserts);
                },
                notKept);
    }

    private RowBatch rows(List<LoggedChange> changes) {
        RowBatch.Builder rows = RowBatch.builder();
        RowBuilder row = new RowBuilder();
        for (LoggedChange change : changes) {
            if (!readable.test(change.table().id())) {
                continue;
            }
            Format format = formats.computeIfAbsent(
                    change.table().id(), id -> Format.of(catalog.table(id).orElse(change.table())));
            row.clear().addWord(change.position()).addText(change.table().name());
            addJson(format, change.oldRow(), row);
            addJson(format, change.newRow(), row);
            rows.add(1, row);
        }
        return rows.build();
    }

    private void addJson(Format format, byte @Nullable [] values, RowBuilder row) {
        if (values == null) {
            row.addNull();
        } else {
            json.setLength(0);
            Slice whole = format.padding.apply(Slice.of(values), padded);
            reader.wrap(whole.data(), whole.offset(), whole.length()).project(format.places, visible.clear());
            row.addText(format.json
                    .appendTextForms(reader.wrap(visible.data(), 0, visible.length()), json)
                    .toString());
        }
    }
}
