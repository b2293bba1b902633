package io.freshet.gateway.query;

import io.freshet.catalog.Births;
import io.freshet.catalog.Catalog;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowSource;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.sql.bound.Prepared;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values out of the errors of a statement that reads rows which its role may not. A plain view's own condition can fail on a row that
 * another of its conditions hides. Any thread may use it.
 */
public final class Discretion {
    /** For a role that may read all that its statement does. */
    public static final Discretion NONE = new Discretion(() -> false);

    private final BooleanSupplier hidesRows;

    private Discretion(BooleanSupplier hidesRows) {
        this.hidesRows = hidesRows;
    }

    public static Discretion of(Prepared statement, Catalog catalog, long role) {
        return statement.lookups().inlines()
                ? new Discretion(
                        () -> new Births(catalog).hideRows(statement.lookups().premises(), role))
                : NONE;
    }

    /** For statements that fail together. */
    public Discretion or(Discretion other) {
        return new Discretion(() -> hidesRows.getAsBoolean() || other.hidesRows.getAsBoolean());
    }

    /** The error as the role may see it. A materialized view's own is left to {@link FailingRows}. */
    public SqlException told(SqlException error) {
        return error.state().isDataException()
                        && !FailingRows.QUOTING_NOTHING.contains(error.state())
                        && !ErrorRows.DETAIL.equals(error.error().detail())
                        && hidesRows.getAsBoolean()
                ? new SqlError(
                                error.state(),
                                "the query, or a view that it reads, fails on a value",
                                "It may be of a row that the view hides. A role that may read the view's inputs is told more.")
                        .toException()
                : error;
    }

    public <T extends @Nullable Object> T get(Supplier<T> work) {
        try {
            return work.get();
        } catch (SqlException e) {
            throw told(e);
        }
    }

    public <T> CompletableFuture<T> await(Supplier<CompletableFuture<T>> work) {
        return equals(NONE)
                ? work.get()
                : Futures.attempt(work)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                Futures.cause(failure) instanceof SqlException error ? told(error) : failure));
    }

    /** The same rows, whose computing may yet fail. */
    public RowSource over(RowSource rows) {
        return equals(NONE)
                ? rows
                : new RowSource() {
                    @Override
                    public @Nullable RowBatch poll() {
                        return get(rows::poll);
                    }

                    @Override
                    public boolean ended() {
                        return rows.ended();
                    }

                    @Override
                    public CompletableFuture<Done> await(Job job) {
                        return Discretion.this.await(() -> rows.await(job));
                    }

                    @Override
                    public void close() {
                        rows.close();
                    }
                };
    }
}
