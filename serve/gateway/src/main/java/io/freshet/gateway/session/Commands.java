package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.SqlType;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.rows.Rows;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.transaction.Transactions;
import io.freshet.gateway.wire.Backend.TransactionStatus;
import io.freshet.gateway.wire.Formats;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.ast.Command;
import io.freshet.sql.ast.Command.TransactionModes;
import io.freshet.sql.ast.Name;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Statements about the session itself: transactions, settings and cursors. */
final class Commands {

    private final Session session;
    private final Transactions transactions;
    private final Preparer preparer;

    Commands(Session session, Preparer preparer) {
        this.preparer = preparer;
        this.session = session;
        this.transactions = session.transactions;
    }

    @Nullable
    List<ColumnDef> columns(Command command) {
        if (command instanceof Command.Execute execute) {
            return session.prepared.get(execute.name()).shape().columns();
        }
        if (command instanceof Command.Fetch fetch && !fetch.move()) {
            Portal cursor = session.portals.find(fetch.cursor());
            return cursor == null || cursor.rows == null ? null : cursor.rows.columns();
        }
        return command instanceof Command.Show show ? showColumns(show.name()) : null;
    }

    CompletableFuture<Result> run(Job job, Command command) {
        // A commit takes the queued writes with it. Anything else must first know that they succeeded.
        return (command instanceof Command.Commit ? Futures.done() : transactions.settle(job))
                .thenCompose(_ -> switch (command) {
                    case Command.Commit commit -> commit(job, commit.chain());
                    case Command.Fetch fetch -> fetch(job, fetch);
                    case Command.Show show -> CompletableFuture.completedFuture(show(show.name()));
                    case Command.Begin begin -> tag(begin(begin));
                    case Command.Rollback rollback -> tag(rollback(rollback.chain()));
                    case Command.Savepoint(String name) ->
                        tag(
                                "SAVEPOINT",
                                () -> transactions.savepoint(
                                        name,
                                        session.portals.undo(),
                                        session.server.directory().locks().undo(session.caller.activity())));
                    case Command.Release(String name) -> tag("RELEASE", () -> transactions.release(name));
                    case Command.RollbackTo(String name) ->
                        transactions.rollBackTo(job, name).thenCompose(_ -> tag("ROLLBACK"));
                    case Command.Prepare prepare ->
                        preparer.prepare(job, prepare).thenCompose(_ -> tag("PREPARE"));
                    case Command.Execute _ -> throw new IllegalStateException("runs as the statement that it names");
                    case Command.SetTransaction set -> tag(setTransaction(set));
                    case Command.SetSetting set -> tag(set(set));
                    case Command.Reset reset -> tag(reset(reset.name()));
                    case Command.Close close -> tag(close(close.cursor()));
                    case Command.Deallocate deallocate -> tag(deallocate(deallocate.name()));
                    case Command.Unlisten _ -> tag("UNLISTEN");
                    case Command.Lock(List<Name> relations) -> lock(job, relations);
                    case Command.Discard discard -> discard(job, discard.what());
                });
    }

    private static CompletableFuture<Result> tag(String tag) {
        return CompletableFuture.completedFuture(new Result.Tag(tag));
    }

    private static CompletableFuture<Result> tag(String tag, Runnable action) {
        action.run();
        return tag(tag);
    }

    private String begin(Command.Begin begin) {
        if (transactions.inBlock()) {
            session.warn(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
        }
        transactions.begin(begin.modes());
        return begin.tag();
    }

    private CompletableFuture<Result> commit(Job job, boolean chain) {
        if (transactions.status() == TransactionStatus.FAILED) {
            return tag(rollback(chain));
        }
        checkEnd(chain);
        TransactionModes next = chain ? transactions.current().modes() : null;
        return transactions.commit(job).thenCompose(_ -> {
            chain(next);
            return tag("COMMIT");
        });
    }

    private String rollback(boolean chain) {
        checkEnd(chain);
        TransactionModes next = chain ? transactions.modesAtRollback() : null;
        transactions.rollback();
        chain(next);
        return "ROLLBACK";
    }

    private void checkEnd(boolean chain) {
        if (!transactions.inBlock()) {
            if (chain) {
                throw new SqlException(
                        SqlState.NO_ACTIVE_SQL_TRANSACTION, "AND CHAIN can only be used in transaction blocks");
            }
            session.warn(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
    }

    private void chain(@Nullable TransactionModes modes) {
        if (modes != null) {
            transactions.begin(modes);
        }
    }

    private String setTransaction(Command.SetTransaction set) {
        TransactionModes modes = set.modes();
        if (!set.session()) {
            warnOutsideBlocks("SET TRANSACTION");
            transactions.current().setModes(modes);
            return "SET";
        }
        if (modes.isolation() != null) {
            change(Setting.DEFAULT_ISOLATION.sqlName(), modes.isolation(), false);
        }
        if (modes.readOnly() != null) {
            change(Setting.DEFAULT_READ_ONLY.sqlName(), modes.readOnly().toString(), false);
        }
        return "SET";
    }

    private String set(Command.SetSetting set) {
        String value = set.value();
        if (set.local()) {
            warnOutsideBlocks("SET LOCAL");
        }
        Setting known = Setting.named(set.name()).orElse(null);
        if (value != null && known == Setting.TRANSACTION_ISOLATION) {
            transactions.current().setModes(new TransactionModes(Setting.DEFAULT_ISOLATION.accept(value), null));
        } else if (value != null && known == Setting.TRANSACTION_READ_ONLY) {
            boolean readOnly = Setting.DEFAULT_READ_ONLY.accept(value).equals("on");
            transactions.current().setModes(new TransactionModes(null, readOnly));
        } else {
            change(set.name(), value, set.local());
        }
        return "SET";
    }

    private void warnOutsideBlocks(String command) {
        if (!session.isInAnyBlock()) {
            session.warn(SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
        }
    }

    private String reset(@Nullable String name) {
        if (name == null) {
            transactional().resetAll();
        } else {
            change(name, null, false);
        }
        return "RESET";
    }

    private void change(String name, @Nullable String value, boolean local) {
        transactional().set(name, value, local);
    }

    /** The settings, with a transaction open to keep or undo a change to them. */
    private Settings transactional() {
        transactions.current();
        return session.settings;
    }

    private static List<ColumnDef> showColumns(@Nullable String name) {
        return (name == null ? Stream.of("name", "setting") : Stream.of(Settings.key(name)))
                .map(label -> ColumnDef.of(label, SqlType.TEXT))
                .toList();
    }

    private Result show(@Nullable String name) {
        Settings settings = transactional();
        RowBatch.Builder rows = RowBatch.builder();
        if (name != null) {
            rows.add(1, new RowBuilder().addText(settings.get(name)));
        } else {
            for (Setting setting : Setting.values()) {
                rows.add(1, new RowBuilder().addText(setting.sqlName()).addText(settings.get(setting)));
            }
        }
        return new Result.Rows(showColumns(name), Formats.TEXT, cursor(rows), _ -> "SHOW");
    }

    private CompletableFuture<Result> fetch(Job job, Command.Fetch fetch) {
        Portal portal = session.portals.get(fetch.cursor(), "cursor");
        Result.Rows open = portal.rows;
        if (open == null) {
            throw SqlException.unsupported("FETCH from a portal that has not been executed");
        }
        int width = open.columns().size();
        RowBatch.Builder rows = RowBatch.builder();
        session.portals.closeIfRowsAreLost(job, fetch.cursor(), open.cursor());
        CompletableFuture<Long> read = open.beforeFetch(session, job)
                .thenCompose(_ -> open.cursor()
                        .read(
                                job,
                                fetch.count(),
                                row -> {
                                    if (!fetch.move()) {
                                        rows.add(1, row.data(), row.start(0), row.start(width) - row.start(0));
                                        Rows.checkMemory(rows.byteSize());
                                        job.memory().add(row.start(width) - row.start(0));
                                    }
                                },
                                Futures::done));
        return read.thenApply(count -> fetch.move()
                ? new Result.Tag("MOVE " + count)
                : new Result.Rows(open.columns(), portal.formats, cursor(rows), sent -> "FETCH " + sent));
    }

    private static RowCursor cursor(RowBatch.Builder rows) {
        return new RowCursor(RowSource.of(List.of(rows.build())));
    }

    /** It holds no DDL up. Above READ COMMITTED the catalogs show one state throughout, which is what pg_dump takes it for. */
    private CompletableFuture<Result> lock(Job job, List<Name> relations) {
        if (!session.isInAnyBlock()) {
            throw new SqlException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, "LOCK TABLE can only be used in transaction blocks");
        }
        return session.cluster
                .catchUp(job)
                .thenCompose(_ -> transactions.current().awaitCatalog(job))
                .thenCompose(_ -> {
                    Catalog catalog = transactions.current().listedCatalog();
                    User user = session.caller.user();
                    for (Name name : relations) {
                        long relation = (name.schema() == null
                                        ? user.searchPath(catalog, session.settings)
                                        : List.of(name.schema()))
                                .stream()
                                        .flatMap(schema ->
                                                catalog.relationNamed(new QualifiedName(schema, name.name())).stream())
                                        .findFirst()
                                        .orElseThrow(() -> new SqlException(
                                                SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
                        if (!user.mayUse(catalog, relation)) {
                            throw User.denied("for relation " + name);
                        }
                    }
                    return tag("LOCK TABLE");
                });
    }

    private String close(@Nullable String cursor) {
        if (cursor == null) {
            session.portals.closeAll();
            return "CLOSE CURSOR ALL";
        }
        session.portals.get(cursor, "cursor");
        session.portals.close(cursor);
        return "CLOSE CURSOR";
    }

    private String deallocate(@Nullable String name) {
        if (name == null) {
            session.prepared.clear();
            return "DEALLOCATE ALL";
        }
        session.prepared.get(name);
        session.prepared.remove(name);
        return "DEALLOCATE";
    }

    /** Part of what DISCARD ALL does can't be rolled back, so it is a transaction of its own. */
    private CompletableFuture<Result> discard(Job job, String what) {
        if (!what.equals("all")) {
            return tag("DISCARD " + what.toUpperCase(Locale.ROOT));
        }
        if (session.isInAnyBlock()) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        session.portals.closeAll();
        session.prepared.clear();
        session.server.directory().locks().releaseAll(session.caller.activity(), false);
        transactional().resetAll();
        change(Setting.ROLE.sqlName(), null, false);
        return transactions.commit(job).thenCompose(_ -> tag("DISCARD ALL"));
    }
}
