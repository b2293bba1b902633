package io.freshet.gateway.transaction;

import io.freshet.consensus.write.TransactionId;
import io.freshet.core.Check;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Pace;
import io.freshet.gateway.limit.Throttle;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.query.ContestedReads;
import io.freshet.gateway.query.MixedReads;
import io.freshet.gateway.query.ReplicaReads;
import io.freshet.gateway.query.SerialReads;
import io.freshet.gateway.query.Snapshot;
import io.freshet.gateway.settings.Settings;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.TransactionResult;
import io.freshet.source.TransactionResult.Effect;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one transaction does at the sources' primaries: writes to one of them, and reads of any. */
public final class SourceWork {
    private final Cluster cluster;
    private final Settings settings;
    private final Output output;
    private final Map<String, io.freshet.source.Transaction> open = new TreeMap<>();
    private @Nullable String target;

    /** Whether a write stands. If all have been rolled back, the target checks them at the commit, unless another takes its place. */
    private boolean tied;

    /** Whether a write stands that no rollback to a savepoint can undo. */
    private boolean tiedForGood;

    /** The transaction's id, until the target has been told that. */
    private @Nullable TransactionId untold;

    /** The sources that the transaction's DDL has been prepared at. */
    private final Set<String> prepared = new TreeSet<>();

    /** The sources at which an answer no longer holds. The transaction may read on there, but not write. */
    private final Set<String> outdated = new TreeSet<>();

    /** The tables that have been read at a primary. */
    private final List<TableDef> read = new ArrayList<>(0);

    private @Nullable ReplicaReads replicaReads;
    private @Nullable MixedReads mixedReads;
    private @Nullable SerialReads serialReads;

    private final WriteQueue queue;
    private final Histories histories;

    /** The rows that the writes answered so far have changed, by their tables' ids. */
    private final Map<Long, Long> changedRows = new TreeMap<>();

    private List<Operation.Fence> staging = List.of();
    private Consumer<Operation.Fence> onStaged = _ -> {};

    private final Refusals refusals;
    private Duration patience = Duration.ZERO;

    SourceWork(Cluster cluster, Settings settings, Output output) {
        this.settings = settings;
        this.cluster = cluster;
        this.output = output;
        this.queue = new WriteQueue(output);
        this.histories = new Histories(cluster.env(), open.values());
        this.refusals = new Refusals(cluster);
    }

    /** The work of a separate transaction of the same session. */
    SourceWork another() {
        return new SourceWork(cluster, settings, output);
    }

    /** The source that the transaction writes to, if it has named one. */
    @Nullable
    String target() {
        return target;
    }

    void claim(String source) {
        if (tied && !source.equals(target)) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "a transaction writes to one source: this one has written to \"" + target
                            + "\", and can't write to \"" + source + "\"");
        }
        requireCurrent(source);
        if (target != null && !source.equals(target)) {
            mixedReads().addUnlisted(target);
        }
        // From now on the writer notices if this gateway is cut off.
        var _ = cluster.writer(source);
        target = source;
        tied = true;
    }

    /** Notes that no savepoint comes before the last {@link #claim}. */
    void tieForGood() {
        tiedForGood = true;
    }

    void noteId(TransactionId id) {
        untold = id;
        tellOfTie();
    }

    /** The target can then give the transaction's fate alone, should this gateway be lost. */
    private void tellOfTie() {
        if (tiedForGood && untold != null && open.containsKey(written())) {
            cluster.writer(written()).tie(untold);
            untold = null;
        }
    }

    /** Whether the commit can do without what was read of a source. */
    boolean mayOutdate(String source) {
        return !source.equals(target) && !prepared.contains(source);
    }

    /** Whether a source has refused one of the transaction's plans. */
    boolean isOvertaken() {
        return refusals.isOvertaken();
    }

    OptionalLong validAt(String source) {
        io.freshet.source.Transaction part = open.get(source);
        return part == null ? OptionalLong.empty() : part.validAt();
    }

    /** Gives up what was read of a source. */
    void outdate(String source) {
        outdated.add(source);
        Optional.ofNullable(open.remove(source)).ifPresent(io.freshet.source.Transaction::abandon);
        histories.count();
    }

    boolean isOutdated(String source) {
        return outdated.contains(source);
    }

    private void requireCurrent(String source) {
        if (isOutdated(source)) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "another transaction has changed what this one read of source \"" + source + "\"");
        }
    }

    /** Whether a write to this source would make it the target. */
    boolean wouldTurnTo(String source) {
        return !tied && !source.equals(target);
    }

    void notePastFirstStatement() {
        refusals.notePastFirstStatement();
    }

    void hideRowsInErrors() {
        refusals.hideRows();
    }

    /** Has others' commits wait rather than conflict with this transaction, while it is silent for less than this. Zero ends it. */
    void lockFor(Duration patience) {
        this.patience = patience;
        open.values().forEach(transaction -> transaction.lockFor(patience));
    }

    boolean isLocking() {
        return !patience.isZero();
    }

    boolean isUntouched() {
        return target == null && open.isEmpty();
    }

    /** The writes that wait to be sent to the target. */
    public WriteQueue queue() {
        return queue;
    }

    /** Sends what is queued, and writes its replies. If a statement fails, the output after it is dropped. */
    CompletableFuture<Done> settle(Job job) {
        if (!queue.hasQueued()) {
            return Futures.done();
        }
        return call(job, written(), queue.operations(), false).thenApply(result -> {
            queue.deliver(result, false);
            return Done.DONE;
        });
    }

    /** Runs writes now, after which nothing may be queued. Several such calls may be under way. */
    public CompletableFuture<List<Effect>> write(Job job, List<Operation> operations) {
        return execute(job, written(), operations);
    }

    CompletableFuture<List<Effect>> execute(Job job, String source, List<Operation> operations) {
        Check.that(!queue.hasQueued(), "operations would overtake queued writes");
        requireCurrent(source);
        for (Operation operation : operations) {
            TableDef scanned = operation.scanned();
            if (scanned != null && read.stream().noneMatch(table -> table.id() == scanned.id())) {
                read.add(scanned);
            }
        }
        return call(job, source, operations, false).thenApply(SourceWork::effects);
    }

    /** The ids of the target's tables that its primary has validated. */
    List<Long> readAtTarget() {
        return read.stream()
                .filter(table -> table.source().equals(target))
                .map(TableDef::id)
                .toList();
    }

    ReplicaReads replicaReads() {
        if (replicaReads == null) {
            replicaReads = new ReplicaReads(cluster);
        }
        return replicaReads;
    }

    MixedReads mixedReads() {
        if (mixedReads == null) {
            mixedReads = new MixedReads(cluster, replicaReads(), this::checkReplicaReads);
        }
        return mixedReads;
    }

    SerialReads serialReads(Snapshot snapshot, ContestedReads contested) {
        if (serialReads == null) {
            serialReads = new SerialReads(cluster, snapshot, contested, this::execute);
        }
        return serialReads;
    }

    /** The ids of the tables that its answered writes were about. */
    Set<Long> writtenTables() {
        return changedRows.keySet();
    }

    /** Fails with 40001 unless what was read of a source at its replicas still holds. Nothing may be queued. */
    CompletableFuture<Done> checkReplicaReads(Job job, String source) {
        return replicaReads == null
                ? Futures.done()
                : replicaReads.check(job, source, reads -> tryReads(job, source, reads));
    }

    /** Leaves the source's part able to go on if a row fails these. */
    private CompletableFuture<List<Effect>> tryReads(Job job, String source, List<Operation> reads) {
        requireCurrent(source);
        io.freshet.source.Transaction part = transaction(source);
        long before = part.mark();
        return execute(job, source, reads).whenComplete((_, failure) -> {
            if (failure != null && Futures.isDataError(failure)) {
                var _ = part.rollBackTo(before);
            }
        });
    }

    /** Runs what DDL needs of each source, after all that was read there. It commits with the transaction's writes. */
    CompletableFuture<Done> prepare(Job job, Map<String, List<Operation>> bySource) {
        return settle(job)
                .thenCompose(_ -> Futures.inTurn(new TreeSet<>(bySource.keySet()), source -> {
                    requireCurrent(source);
                    prepared.add(source);
                    return (source.equals(target) ? Futures.done() : checkReplicaReads(job, source))
                            .thenCompose(_ -> serialReads == null ? Futures.done() : serialReads.watch(job, source))
                            .thenCompose(_ -> execute(job, source, bySource.getOrDefault(source, List.of())));
                }));
    }

    /**
     * Has the commit only hold the changes of these tables of the target. The fences wait for those of other transactions, so each
     * is reported with the generation that it went up at. Nothing may be queued.
     */
    void stageAtCommit(List<Operation.Fence> fences, Consumer<Operation.Fence> raised) {
        staging = fences;
        onStaged = raised;
    }

    /** Runs operations as a transaction of their own. */
    CompletableFuture<List<Effect>> executeAlone(Job job, String source, List<Operation> operations) {
        return call(job, cluster.writer(source).begin(), operations, true).thenApply(SourceWork::effects);
    }

    /**
     * Commits, and gives the position.
     *
     * @param implicit whether the last statement's reply also stands for the commit
     * @param id what the commit is logged under, if anything
     */
    CompletableFuture<Long> commit(Job job, boolean implicit, @Nullable TransactionId id) {
        if (prepared.isEmpty()) {
            return commitTarget(job, implicit, id);
        }
        return Futures.inTurn(
                        prepared,
                        source -> source.equals(target)
                                ? Futures.done()
                                : call(job, source, List.of(), true).thenApply(SourceWork::effects))
                .thenCompose(_ -> commitTarget(job, implicit, id));
    }

    private CompletableFuture<Long> commitTarget(Job job, boolean implicit, @Nullable TransactionId id) {
        if (target == null) {
            return CompletableFuture.completedFuture(TransactionResult.NO_POSITION);
        }
        if (id != null) {
            transaction(target).identify(id);
        }
        if (tied) {
            transaction(target).countAsWrite();
        }
        Pace pace = cluster.pace(target);
        long expected = slowedRows(pace) + (pace.isLimited() ? slowedWritesInQueue(pace) : 0);
        return (expected == 0
                        ? Futures.done()
                        : await(job, pace.book(cluster.env().nanoTime(), expected)))
                .thenCompose(_ -> commitNow(job, implicit))
                .thenApply(position -> {
                    changedRows.forEach(pace::committed);
                    long unexpected = slowedRows(pace) - expected;
                    if (unexpected > 0) {
                        var _ = pace.book(cluster.env().nanoTime(), unexpected);
                    }
                    return position;
                });
    }

    private CompletableFuture<Done> await(Job job, Pace.Turn turn) {
        long nanos = Math.min(turn.nanosOff(cluster.env().nanoTime()), Throttle.TICK.toNanos());
        return nanos == 0 ? Futures.done() : job.sleep(Duration.ofNanos(nanos)).thenCompose(_ -> await(job, turn));
    }

    private long slowedRows(Pace pace) {
        long rows = 0;
        for (Map.Entry<Long, Long> table : changedRows.entrySet()) {
            rows += pace.slows(table.getKey()) ? table.getValue() : 0;
        }
        return rows;
    }

    private long slowedWritesInQueue(Pace pace) {
        return queue.operations().stream()
                .flatMap(operation -> Stream.ofNullable(operation.written()))
                .filter(table -> pace.slows(table.id()))
                .count();
    }

    private CompletableFuture<Long> commitNow(Job job, boolean implicit) {
        long start = cluster.env().nanoTime();
        List<Operation> last = staging.isEmpty() ? queue.operations() : List.copyOf(staging);
        return call(job, written(), last, true).thenApply(result -> {
            queue.deliver(result, implicit);
            for (int i = 0; i < staging.size(); i++) {
                onStaged.accept(staging.get(i).raisedWith(effects(result).get(i)));
            }
            cluster.meters().commits().record(cluster.env().nanoTime() - start, TimeUnit.NANOSECONDS);
            return ((TransactionResult.Done) result).position();
        });
    }

    /** Where each source's part stands. Nothing may be queued or under way. */
    Map<String, Long> mark() {
        Map<String, Long> marks = new TreeMap<>();
        open.forEach((source, transaction) -> marks.put(source, transaction.mark()));
        return marks;
    }

    /** What takes it back to where it stands now. */
    Runnable undo() {
        Map<String, Long> marks = mark();
        boolean wasTied = tied;
        return () -> {
            rollBackTo(marks);
            tied = wasTied;
        };
    }

    boolean canRollBack() {
        return histories.canRollBack();
    }

    void rollBackTo(Map<String, Long> marks) {
        queue.forgetFailure();
        open.forEach((source, transaction) -> {
            if (!transaction.rollBackTo(marks.getOrDefault(source, 0L))) {
                throw new SqlException(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "this transaction can only be rolled back whole: it is too big to run again, or its COMMIT was cancelled");
            }
        });
        histories.count();
    }

    void abandon() {
        open.values().forEach(io.freshet.source.Transaction::abandon);
        open.clear();
        histories.close();
        if (replicaReads != null) {
            replicaReads.close();
        }
        if (mixedReads != null) {
            mixedReads.close();
        }
    }

    private String written() {
        return Check.notNull(target, "the written source");
    }

    private io.freshet.source.Transaction transaction(String source) {
        io.freshet.source.Transaction part = open.computeIfAbsent(source, name -> {
            io.freshet.source.Transaction begun = cluster.writer(name).begin();
            begun.lockFor(patience);
            return begun;
        });
        part.prepare(settings.prepare());
        part.takeTurns(open.size() == 1);
        return part;
    }

    private static CompletableFuture<TransactionResult> call(
            Job job, io.freshet.source.Transaction transaction, List<Operation> operations, boolean commit) {
        return Futures.<TransactionResult>attempt(() -> {
                    job.checkpoint();
                    // A block may go on from a savepoint, so only a commit is stopped along with its job.
                    CompletableFuture<TransactionResult> answer = commit ? new CompletableFuture<>() : job.newWait();
                    if (commit) {
                        transaction.askedBy(job.requester());
                        transaction.commit(operations, answer::complete);
                        job.onCancel(transaction::cancel);
                    } else {
                        transaction.execute(operations, answer::complete);
                    }
                    return answer;
                })
                .exceptionally(failure -> new TransactionResult.Failed(List.of(), Futures.toError(failure)));
    }

    /** A call of this transaction, whose rows and memory are counted. */
    private CompletableFuture<TransactionResult> call(
            Job job, String source, List<Operation> operations, boolean commit) {
        return call(job, transaction(source), operations, commit).thenCompose(result -> {
            account(operations, result, commit);
            return refusals.explain(job, result);
        });
    }

    private void account(List<Operation> operations, TransactionResult result, boolean ended) {
        if (result instanceof TransactionResult.Done done) {
            for (int i = 0; i < operations.size(); i++) {
                TableDef table = operations.get(i).written();
                if (table != null) {
                    changedRows.merge(table.id(), done.effects().get(i).count(), Long::sum);
                }
            }
        }
        if (!ended) {
            tellOfTie();
            histories.count();
        }
    }

    private static List<Effect> effects(TransactionResult result) {
        return switch (result) {
            case TransactionResult.Done done -> done.effects();
            case TransactionResult.Failed failed -> throw failed.error().toException();
        };
    }
}
