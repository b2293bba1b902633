package io.freshet.gateway.system;

import io.freshet.catalog.Catalog;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.rows.RowSource;
import io.freshet.pgcatalog.Sheet;
import io.freshet.plan.ColumnDef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A relation, or if it has parameters a table function, that the gateway computes.
 *
 * @param name with its schema
 */
record SystemRelation(String name, List<SqlType> parameters, List<ColumnDef> columns, Contents contents) {
    @FunctionalInterface
    interface Contents {
        CompletableFuture<RowSource> open(Caller caller, Job job, List<Datum> arguments, BitSet columns);
    }

    @FunctionalInterface
    interface Costly<T> {
        @Nullable
        Object of(Catalog catalog, User user, T item);
    }

    /** A relation with one row for each item that the lister gives at once. */
    static <T> Builder<T> of(String name, Function<Caller, List<T>> lister) {
        return new Builder<>(name, (caller, _) -> CompletableFuture.completedFuture(lister.apply(caller)));
    }

    /** A relation with one row for each item that the lister fetches. */
    static <T> Builder<T> fetched(String name, BiFunction<Caller, Job, CompletableFuture<List<T>>> lister) {
        return new Builder<>(name, lister);
    }

    /** Declares each column beside the way to compute it. */
    static final class Builder<T> {
        private final String name;
        private final BiFunction<Caller, Job, CompletableFuture<List<T>>> lister;
        private final List<ColumnDef> columns = new ArrayList<>();
        private final List<BiFunction<Caller, T, Datum>> values = new ArrayList<>();

        /** By their places, the columns that are computed off the loop. */
        private final Map<Integer, Costly<T>> costly = new HashMap<>();

        private Builder(String name, BiFunction<Caller, Job, CompletableFuture<List<T>>> lister) {
            this.name = name;
            this.lister = lister;
        }

        /** @param value gives what {@link Sheet#datum} takes */
        Builder<T> column(String column, SqlType type, Function<T, @Nullable Object> value) {
            return byCaller(column, type, (_, item) -> value.apply(item));
        }

        Builder<T> byCaller(String column, SqlType type, BiFunction<Caller, T, @Nullable Object> value) {
            columns.add(ColumnDef.of(column, type));
            values.add((caller, item) -> Sheet.datum(value.apply(caller, item)));
            return this;
        }

        /** A column that takes long to compute, from the catalog alone. */
        Builder<T> costly(String column, SqlType type, Costly<T> value) {
            costly.put(columns.size(), value);
            return column(column, type, _ -> null);
        }

        /** Columns that have the same value in every row. */
        Builder<T> fixed(SqlType type, @Nullable Object value, String... names) {
            for (String column : names) {
                column(column, type, _ -> value);
            }
            return this;
        }

        SystemRelation build() {
            return new SystemRelation(
                    name,
                    List.of(),
                    List.copyOf(columns),
                    (caller, job, _, read) ->
                            lister.apply(caller, job).thenCompose(items -> rows(caller, job, items, read)));
        }

        private CompletableFuture<RowSource> rows(Caller caller, Job job, List<T> items, BitSet read) {
            List<Datum[]> rows = items.stream()
                    .map(item -> IntStream.range(0, values.size())
                            .mapToObj(i -> read.get(i) ? values.get(i).apply(caller, item) : Datum.NULL)
                            .toArray(Datum[]::new))
                    .toList();
            if (costly.keySet().stream().noneMatch(read::get)) {
                return CompletableFuture.completedFuture(encoded(rows));
            }
            Catalog catalog = caller.catalog();
            User user = caller.user();
            return job.offload(() -> {
                costly.forEach((column, value) -> {
                    for (int i = 0; read.get(column) && i < items.size(); i++) {
                        rows.get(i)[column] = Sheet.datum(value.of(catalog, user, items.get(i)));
                    }
                });
                return encoded(rows);
            });
        }

        private static RowSource encoded(List<Datum[]> values) {
            RowBatch.Builder rows = RowBatch.builder();
            RowBuilder row = new RowBuilder();
            for (Datum[] each : values) {
                row.clear();
                for (Datum value : each) {
                    value.addTo(row);
                }
                rows.add(1, row);
            }

            return RowSource.of(List.of(rows.build()));
        }
    }
}
