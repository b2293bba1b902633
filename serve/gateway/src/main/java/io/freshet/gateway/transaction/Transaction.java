package io.freshet.gateway.transaction;

import io.freshet.catalog.Births;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Premise;
import io.freshet.catalog.ViewDef;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.cluster.TransactionIds.Standing;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.query.ContestedReads;
import io.freshet.gateway.query.MixedReads;
import io.freshet.gateway.query.OwnCommits;
import io.freshet.gateway.query.ReadScope;
import io.freshet.gateway.query.ReplicaReads;
import io.freshet.gateway.query.SerialReads;
import io.freshet.gateway.query.Snapshot;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult;
import io.freshet.sql.ast.Command.TransactionModes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One transaction of a session: a block from BEGIN on, or the statements up to the end of a query or a Sync. */
public final class Transaction implements ReadScope {
    private static final Standing COMMITTED = new Standing.Known(Fate.COMMITTED);
    private static final Standing ABORTED = new Standing.Known(Fate.ABORTED);

    private final Cluster cluster;
    private final User user;
    private final Settings settings;
    private final SourceWork sources;
    private final ContestedReads contested;
    private final OwnCommits ownCommits;
    private final Enforcement enforcement = new Enforcement();
    private final DroppedNames droppedNames = new DroppedNames();
    private final long nowMicros;
    final long begunNanos;

    private boolean explicit;
    private boolean readOnly;
    private String isolation;
    private @Nullable TransactionModes begun;
    private int statements;
    private boolean endsAfterStatement;
    private boolean queried;
    private boolean pipelined;
    private JointWrites written = JointWrites.NONE;
    private boolean watchesContested;

    /** The source that it last set out to write to, or that its earlier try did. */
    @Nullable
    String aim;

    /** The source that a read's moment has lacked. */
    @Nullable
    String absent;

    /** Whether it has stopped locking, because a replica or a view was behind. */
    boolean gaveWay;

    private @Nullable TransactionId id;
    private Standing standing = ABORTED;
    private @Nullable Snapshot snapshot;
    private @Nullable Definitions definitions;
    private @Nullable Catalog listed;

    /** The DDL so far, a statement at a time, to make {@link #definitions} again from after a partial rollback. */
    private final List<List<CatalogChange>> defined = new ArrayList<>(0);

    final Savepoints savepoints = new Savepoints();

    Transaction(
            Cluster cluster,
            User user,
            Settings settings,
            Output output,
            ContestedReads contested,
            OwnCommits ownCommits) {
        this.cluster = cluster;
        this.user = user;
        this.settings = settings;
        this.sources = new SourceWork(cluster, settings, output);
        this.contested = contested;
        this.ownCommits = ownCommits;
        this.nowMicros = cluster.env().wallMicros();
        this.begunNanos = cluster.env().nanoTime();
        this.readOnly = settings.readOnlyByDefault();
        this.isolation = settings.get(Setting.DEFAULT_ISOLATION);
        showModes();
    }

    /** The value of {@code now()}. */
    public long nowMicros() {
        return nowMicros;
    }

    /** The id that clients can ask for its fate by. It gets one when it is first asked. */
    public CompletableFuture<TransactionId> id(Job job) {
        return id != null
                ? CompletableFuture.completedFuture(id)
                : cluster.transactionIds().begin(job).thenApply(given -> {
                    id = given;
                    sources.noteId(given);
                    return given;
                });
    }

    public Optional<TransactionId> assignedId() {
        return Optional.ofNullable(id);
    }

    public boolean isExplicit() {
        return explicit;
    }

    /** The modes that its BEGIN gave it. An error undoes any that were set later. */
    TransactionModes begunModes() {
        return begun == null ? modes() : begun;
    }

    void makeExplicit() {
        begun = begunModes();
        explicit = true;
    }

    public TransactionModes modes() {
        return new TransactionModes(isolation, readOnly);
    }

    public void setModes(TransactionModes modes) {
        String level = modes.isolation() == null ? isolation : modes.isolation();
        boolean frozen = modes.readOnly() == null ? readOnly : modes.readOnly();
        if ((queried || !savepoints.isEmpty()) && (!level.equals(isolation) || (readOnly && !frozen))) {
            throw new SqlException(
                    SqlState.ACTIVE_SQL_TRANSACTION, "a transaction's modes must be set before any query or savepoint");
        }
        adopt(new TransactionModes(level, frozen));
    }

    private void adopt(TransactionModes modes) {
        isolation = Check.notNull(modes.isolation(), "the isolation level");
        readOnly = Boolean.TRUE.equals(modes.readOnly());
        if (snapshot != null && !isRepeatable()) {
            // READ ONLY has ended with its savepoint, so each statement sees the latest again.
            snapshot.close();
            snapshot = null;
        }
        showModes();
    }

    private void showModes() {
        settings.record(Setting.TRANSACTION_ISOLATION, isolation);
        settings.record(Setting.TRANSACTION_READ_ONLY, readOnly ? "on" : "off");
    }

    /** Notes what PostgreSQL counts as a query, after which most modes can't change. */
    public void noteQuery() {
        queried = true;
    }

    /** Notes that an Execute message has been run in it. */
    public void notePipelined() {
        pipelined = true;
    }

    /** Whether an earlier statement of a pipeline has left it open, which makes it a block for the later ones. */
    public boolean isPipelined() {
        return pipelined;
    }

    /** Counts a statement, which is {@code last} if the end of the query or a Sync is known to follow it. */
    public void startStatement(boolean last) {
        if (statements++ > 0) {
            sources.notePastFirstStatement();
        }
        queried = true;
        endsAfterStatement = last && !explicit;
    }

    /** Whether nothing has happened in it but for settings, so that another could take its place unnoticed. */
    boolean isFresh() {
        return statements == 0 && savepoints.isEmpty();
    }

    /** Whether the running statement is the whole transaction. */
    public boolean isSingleStatement() {
        return statements == 1 && endsAfterStatement;
    }

    public Catalog catalog() {
        if (definitions != null) {
            return definitions.catalog();
        }
        return snapshot == null ? cluster.catalog() : snapshot.catalog();
    }

    /** The same as when its DDL was last laid over the cluster's, so this can't conflict. */
    public Catalog lastCatalog() {
        return definitions == null ? catalog() : definitions.lastCatalog();
    }

    /** Gives {@link #catalog} once no other transaction's replacement is in the way of its DDL. */
    public CompletableFuture<Catalog> awaitCatalog(Job job) {
        return definitions == null ? CompletableFuture.completedFuture(catalog()) : definitions.awaitTurn(job);
    }

    /** The catalog that {@code pg_catalog} shows. Above READ COMMITTED it is the same throughout, unless the transaction changes it. */
    public Catalog listedCatalog() {
        if (definitions != null || !isAboveReadCommitted()) {
            return catalog();
        }
        if (listed == null) {
            listed = catalog();
        }
        return listed;
    }

    /** The catalog that its own DDL was last laid over, or null if it has none. */
    public @Nullable Catalog catalogUnderDefinitions() {
        return definitions == null ? null : definitions.base();
    }

    /** False for a view that this transaction has created or replaced, which no store has yet. */
    public boolean isStored(ViewDef view) {
        return definitions == null || definitions.isCommitted(view);
    }

    public void checkWritable(String command) {
        checkWritable(readOnly, command);
    }

    /** Fails unless a transaction in this mode may write to the table, privileges apart. */
    public static void checkWrite(boolean readOnly, TableDef table, String command, Catalog catalog) {
        checkWritable(readOnly, command);
        Definitions.checkOwn(table, catalog);
    }

    private static void checkWritable(boolean readOnly, String command) {
        if (readOnly) {
            throw new SqlException(
                    SqlState.READ_ONLY_SQL_TRANSACTION, "cannot execute " + command + " in a read-only transaction");
        }
    }

    /** Has the primary validate what was read of a source elsewhere. Call it before writing to that source. */
    public CompletableFuture<Done> checkEarlierReads(Job job, String source) {
        aim = source;
        if (readOnly) {
            return Futures.done();
        }
        CompletableFuture<Done> serial =
                isSerializable() ? beginSerialReads().beforeWrite(job, source) : Futures.done();
        return sources.wouldTurnTo(source) ? serial.thenCompose(_ -> sources.checkReplicaReads(job, source)) : serial;
    }

    /** Gets ready to write to a table, if this transaction may. */
    public SourceWork write(TableDef table, String command) {
        checkWrite(readOnly, table, command, cluster.catalog());
        sources.claim(table.source());
        if (savepoints.isEmpty()) {
            sources.tieForGood();
        }
        if (!user().mayRead(catalog(), table.id())) {
            sources.hideRowsInErrors();
        }
        if (definitions == null || !definitions.created(table.id())) {
            written = written.plus(table.id());
        }
        if (definitions != null) {
            definitions.check(written);
        }
        return sources;
    }

    /**
     * Brings {@link #lastCatalog} up to date for these changes, once no other transaction's replacement is in their way.
     *
     * @return whether one was
     */
    public CompletableFuture<Boolean> awaitTurnOf(Job job, List<CatalogChange> changes) {
        return readOnly || changes.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : (definitions == null ? new Definitions(cluster) : definitions).awaitTurnOf(job, changes);
    }

    /** Adds a statement's changes to {@link #lastCatalog}, and returns notices about them. */
    public List<String> define(List<CatalogChange> changes) {
        if (changes.isEmpty()) {
            return List.of();
        }
        if (definitions == null) {
            definitions = new Definitions(cluster);
        }
        // Listed first, so that a rollback to a savepoint also undoes a statement that fails half way.
        defined.add(changes);
        List<String> notices = definitions.add(changes);
        definitions.check(written);
        return notices;
    }

    public User user() {
        return user.as(settings.role(), cluster.catalog());
    }

    public Settings settings() {
        return settings;
    }

    /** Fails unless a statement's names mean at the transaction's moment what they were bound to. Its own DDL is exempt. */
    public void requireNamesAtMoment(List<Premise> premises) {
        if (snapshot != null && definitions == null) {
            snapshot.requireNames(premises);
        }
    }

    @Override
    public Frontier minFrontier() {
        return cluster.minFrontiers().minFrontier(settings);
    }

    @Override
    public @Nullable Snapshot snapshot() {
        if (snapshot == null && !isSingleStatement() && isRepeatable()) {
            snapshot = new Snapshot(cluster);
        }
        return snapshot;
    }

    @Override
    public @Nullable ReplicaReads replicaReads() {
        return mayUsePrimaries() ? sources.replicaReads() : null;
    }

    @Override
    public @Nullable MixedReads mixedReads() {
        return isAboveReadCommitted() && mayUsePrimaries() ? sources.mixedReads() : null;
    }

    @Override
    public @Nullable SerialReads serialReads() {
        return isSerializable() && (mayUsePrimaries() || sources.target() != null) ? beginSerialReads() : null;
    }

    /** See {@link SerialReads#addStream}. */
    public void noteStream(String name) {
        Optional.ofNullable(serialReads()).ifPresent(serial -> serial.addStream(name));
    }

    /** A statement that stands alone gets a moment too, so that a later try can hold its views' tables still from before that. */
    private SerialReads beginSerialReads() {
        if (snapshot == null) {
            snapshot = new Snapshot(cluster);
        }
        return sources.serialReads(snapshot, contested);
    }

    @Override
    public Frontier birthOf(List<Premise> names) {
        Catalog committed = cluster.catalog();
        return cluster.names().withoutFutureTime(new Births(committed).least(names, user().roleIn(committed)));
    }

    @Override
    public @Nullable OwnCommits ownCommits() {
        return isAlone() ? null : ownCommits;
    }

    @Override
    public @Nullable ContestedReads contestedReads() {
        return snapshot == null ? null : contested;
    }

    @Override
    public CompletableFuture<Done> beforeMoment(Job job) {
        if (snapshot == null
                || watchesContested
                || !sources.isLocking()
                || sources.queue().hasQueued()) {
            return Futures.done();
        }
        watchesContested = true;
        return contested.watch(cluster.catalog(), (source, reads) -> sources.execute(job, source, reads));
    }

    @Override
    public void giveWayIfHeldUp(Job job) {
        if (sources.isLocking()) {
            job.onHeldUp(() -> {
                gaveWay = true;
                sources.lockFor(Duration.ZERO);
            });
        }
    }

    /** Whether another of its statements may run at a primary, or has. A rollback to a savepoint can make it writable again. */
    private boolean mayUsePrimaries() {
        return !isSingleStatement() && (!readOnly || !savepoints.isEmpty() || !sources.isUntouched());
    }

    @Override
    public boolean isLocking() {
        return sources.isLocking();
    }

    @Override
    public boolean isAlone() {
        return isSingleStatement() && sources.isUntouched();
    }

    @Override
    public boolean writable() {
        return !readOnly;
    }

    @Override
    public boolean writesTo(String source) {
        return source.equals(sources.target());
    }

    @Override
    public boolean willWriteTo(String source) {
        return sources.target() == null ? !readOnly && source.equals(aim) : writesTo(source);
    }

    @Override
    public void noteAbsent(String source) {
        absent = source;
    }

    @Override
    public CompletableFuture<List<List<RowBatch>>> read(Job job, String source, List<Operation> reads) {
        Scans scans = new Scans(job, source, reads);
        if (isSingleStatement() && sources.isUntouched()) {
            return scans.alone(sources);
        }
        return isRepeatable() ? scans.within(sources) : scans.latest(sources);
    }

    @Override
    public boolean mayOutdate(String source) {
        return !willWriteTo(source) && sources.mayOutdate(source) && !sources.isOvertaken();
    }

    @Override
    public OptionalLong outdate(String source) {
        OptionalLong position = sources.validAt(source);
        position.ifPresent(_ -> sources.outdate(source));
        return position;
    }

    private boolean isRepeatable() {
        return readOnly || isAboveReadCommitted();
    }

    private boolean isSerializable() {
        return isolation.equals("serializable");
    }

    private boolean isAboveReadCommitted() {
        return !isolation.startsWith("read ");
    }

    /** What brings back the modes that it has now. */
    Runnable undoModes() {
        TransactionModes before = modes();
        return () -> adopt(before);
    }

    /** What takes the transaction's work back to where it stands now. It may be run more than once, and has no effect if a closing switch refuses it. */
    Runnable undo() {
        Runnable undoSources = sources.undo();
        int statementsDefined = defined.size();
        JointWrites hadWritten = written;
        return () -> {
            if (defined.size() > statementsDefined) {
                Definitions kept = new Definitions(cluster);
                defined.subList(0, statementsDefined).forEach(kept::add);
                defined.subList(statementsDefined, defined.size()).clear();
                definitions = defined.isEmpty() ? null : kept;
            }
            undoSources.run();
            written = hadWritten;
        };
    }

    List<CatalogChange> catalogChanges() {
        return definitions == null ? List.of() : definitions.changes();
    }

    boolean mayChangeAnything() {
        return sources.target() != null || definitions != null;
    }

    public DroppedNames droppedNames() {
        return droppedNames;
    }

    public Enforcement enforcement() {
        return enforcement;
    }

    SourceWork sources() {
        return sources;
    }

    /** The last log that it commits to records its id. That is the controller's, unless it only writes rows. */
    CompletableFuture<Done> commit(Job job) {
        if (explicit) {
            sources.notePastFirstStatement();
        }
        String source = definitions == null ? sources.target() : null;
        return (definitions == null ? Futures.done() : definitions.prepare(job, sources, written))
                .thenCompose(_ -> sources.commit(job, !explicit, source == null ? null : id))
                .thenCompose(position -> (source == null ? commitAtController(job) : Futures.done()).thenApply(done -> {
                    if (position != TransactionResult.NO_POSITION) {
                        recordCommit(position);
                    }
                    return done;
                }))
                .thenCompose(_ ->
                        definitions == null || written.tables().isEmpty() ? Futures.done() : land(job, definitions))
                .thenCompose(_ ->
                        enforcement.require(cluster, job, definitions == null ? List.of() : definitions.unreached()))
                .whenComplete((_, failure) -> {
                    if (failure == null && (source != null || definitions != null)) {
                        job.markCommitted();
                    }
                    if (failure == null) {
                        standing = COMMITTED;
                    } else if (source != null && Futures.hasState(failure, SqlState.STATEMENT_COMPLETION_UNKNOWN)) {
                        standing = new Standing.AtSource(source);
                    }
                });
    }

    private CompletableFuture<Done> land(Job job, Definitions committed) {
        String source = Check.notNull(sources.target(), "the source");
        return committed.fences().land(job, source).thenCompose(position -> {
            recordCommit(position);
            // If this fails, the first reader does it.
            return new Births(cluster.catalog()).await(source)
                    ? Futures.attempt(() -> cluster.births().place(job, source)).handle((_, _) -> Done.DONE)
                    : Futures.done();
        });
    }

    private void recordCommit(long position) {
        String source = Check.notNull(sources.target(), "the source");
        settings.recordCommit(source, position, cluster.writer(source).life());
        sources.writtenTables().forEach(table -> ownCommits.add(table, position, cluster.catalog()));
    }

    private CompletableFuture<Done> commitAtController(Job job) {
        if (definitions == null && id == null) {
            return Futures.done();
        }
        standing = new Standing.AtController();
        return definitions == null
                ? CatalogCommits.commit(cluster, job, List.of(), id).thenApply(_ -> Done.DONE)
                : definitions.commit(job, id);
    }

    /** Lets go of everything. What has not committed never will. */
    void close() {
        sources.abandon();
        savepoints.close();
        if (definitions != null) {
            definitions.close();
        }
        if (id != null) {
            cluster.transactionIds().end(id, standing);
        }
        if (snapshot != null) {
            snapshot.close();
        }
    }
}
