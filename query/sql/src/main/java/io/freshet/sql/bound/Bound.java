package io.freshet.sql.bound;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.sql.ast.CopyOption;
import io.freshet.sql.ast.SinkStatement;
import io.freshet.sql.ast.SourceStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement that is ready to run. */
public sealed interface Bound {
    /** A statement that gives rows. */
    sealed interface Rows extends Bound {
        List<ColumnDef> columns();
    }

    /**
     * Computes the plan, sorts its rows, and cuts them. A query of one relation is a Project over at most one Filter
     * over the scan.
     *
     * @param plan it gives the result's columns, and after them any that only the order needs
     * @param offset a bigint that reads no column; NULL for none, and an ERROR if it is negative
     * @param limit likewise
     */
    record Select(List<ColumnDef> columns, Plan plan, List<SortKey> order, Expr offset, Expr limit) implements Rows {}

    /**
     * A subscription.
     *
     * @param filter a condition on the view's row; the literal TRUE for none. See {@link io.freshet.plan.RowFilter}.
     * @param after a text that reads no column: the frontier to resume from
     * @param shown null unless it is to a plain view
     * @param query null unless it is to a SELECT, or needs one. The view is then the one that gives the rows.
     * @param meanings the ids of what its names were found to mean, where another session or a later one may find others
     * @param readsZone whether it would have other rows in UTC
     */
    record Subscribe(
            ViewDef view,
            Expr filter,
            @Nullable Expr after,
            @Nullable Shown shown,
            @Nullable Select query,
            List<Long> meanings,
            boolean readsZone)
            implements Rows {
        /** Whether its rows are more than a filter and a projection of its view's. Only its {@link #query} then says what they are. */
        public boolean isLive() {
            return query != null && shown == null;
        }

        /** The filter and the results of a plain view, or all that a live query computes. */
        public List<Expr> computed() {
            if (query != null && shown == null) {
                List<Expr> all = new ArrayList<>(List.of(query.offset(), query.limit()));
                var _ = query.plan().mapExpressions(expression -> {
                    all.add(expression);
                    return expression;
                });
                return all;
            }
            return Stream.concat(Stream.of(filter), shown == null ? Stream.empty() : shown.rows.outputs().stream())
                    .toList();
        }

        /** Those of the rows that the client gets. */
        public List<ColumnDef> rowColumns() {
            return shown != null ? shown.columns : query != null ? query.columns() : view.columns();
        }

        /** The frontier, the diff, and the view's columns. */
        @Override
        public List<ColumnDef> columns() {
            List<ColumnDef> columns = new ArrayList<>();
            columns.add(ColumnDef.of("frontier", SqlType.TEXT));
            columns.add(ColumnDef.of("diff", SqlType.INT8));
            rowColumns().forEach(column -> columns.add(ColumnDef.of(column.name(), column.type())));
            return columns;
        }
    }

    /** What a plain view shows of the materialized view under it. */
    record Shown(List<ColumnDef> columns, FilteredScan rows) {}

    /** REFRESH, which only waits for the view to be fresh. */
    record Refresh(ViewDef view) implements Bound {}

    /** EXPLAIN, which gives lines of text. */
    sealed interface Explain extends Bound {
        List<ColumnDef> COLUMNS = List.of(ColumnDef.of("QUERY PLAN", SqlType.TEXT));
    }

    record ExplainView(ViewDef view) implements Explain {}

    /** With {@code analyze} the query is run too. */
    record ExplainQuery(Select query, boolean analyze) implements Explain {}

    /** A view that is not in the catalog. */
    record ExplainCreate(ViewDef view) implements Explain {}

    /** A statement that changes rows. */
    sealed interface Modification extends Bound {
        /** The columns of RETURNING, or none. */
        List<ColumnDef> returned();
    }

    /** Writes to one source, to be made together. Only TRUNCATE has more than one. */
    record Modify(List<Write> writes, List<ColumnDef> returned) implements Modification {}

    /**
     * A write that depends on a query: INSERT ... SELECT, or a write with a subquery, FROM or USING. Compute all the
     * query's rows first, then run the write once for each, in one transaction. The row's result columns are the
     * write's only parameters. An UPDATE or DELETE here names one row, by its key.
     */
    record ModifyEach(Select rows, Write write, List<ColumnDef> returned) implements Modification {}

    /**
     * A change to the catalog.
     *
     * @param tag the command tag, such as {@code CREATE TABLE}
     * @param changes already checked against the catalog; none if IF [NOT] EXISTS left nothing to do
     * @param notices messages for the client
     * @param namedTables those that its text names, unlike a parent's children and all the tables in a schema
     * @param namedEnums those that its casts name
     * @param premises what it has read in the catalog
     */
    record Define(
            String tag,
            List<CatalogChange> changes,
            List<String> notices,
            List<TableDef> namedTables,
            List<TypeDetail.Enumeration> namedEnums,
            List<Premise> premises,
            boolean isPreliminary)
            implements Bound {
        public Define(
                String tag,
                List<CatalogChange> changes,
                List<String> notices,
                List<TableDef> namedTables,
                List<TypeDetail.Enumeration> namedEnums,
                List<Premise> premises) {
            this(tag, changes, notices, namedTables, namedEnums, premises, false);
        }

        /** Not the statement's own changes, but those after which it is to be bound again. */
        public static Define preliminary(String tag, List<CatalogChange> changes) {
            return new Define(tag, changes, List.of(), List.of(), List.of(), List.of(), true);
        }

        /** What its transaction commits. */
        public List<CatalogChange> guarded() {
            return changes.isEmpty()
                    ? changes
                    : Stream.concat(premises.stream(), changes.stream()).toList();
        }
    }

    /**
     * A statement about a PostgreSQL source.
     *
     * @param id the source's, or a new one for CREATE
     * @param changes its premises, and the changes of a DROP. The others' depend on what the servers say
     */
    record ManageSource(SourceStatement statement, long id, List<CatalogChange> changes, List<String> notices)
            implements Bound {}

    /** A statement that has to ask a sink's target before it changes the catalog. */
    sealed interface ManageSink extends Bound {
        List<CatalogChange> premises();
    }

    record CreateSink(long id, String name, ViewDef view, SinkStatement.Create statement, List<CatalogChange> premises)
            implements ManageSink {}

    record StartSink(SinkDef sink, ViewDef view, boolean adopts, List<CatalogChange> premises) implements ManageSink {}

    /** The data's fields go to these columns of the table, and the others take their defaults. */
    record CopyIn(TableDef table, List<Integer> columns, List<CopyOption> options) implements Bound {}

    record CopyOut(Rows rows, List<CopyOption> options) implements Bound {}

    record DeclareCursor(String name, boolean binary, boolean withHold, Rows rows) implements Bound {}
}
