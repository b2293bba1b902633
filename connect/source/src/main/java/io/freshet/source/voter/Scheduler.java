package io.freshet.source.voter;

import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.client.Permit;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Stamp;
import io.freshet.core.Heap;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.source.ExpiryOrder;
import io.freshet.source.execute.ExecutionContext;
import io.freshet.source.execute.IndexAdvisor;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.RecentWrites;
import io.freshet.source.execute.ReturnedRows;
import io.freshet.source.execute.Turn;
import io.freshet.source.execute.Workspace;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import io.freshet.source.state.Housekeeper;
import io.freshet.source.state.Receipts;
import io.freshet.source.state.Table;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.EarlyRead;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Orders writers' requests. Nearly all run and commit at once, within a turn of the loop. Those that can't go to the
 * {@link Lane}, and those that would change what a job there has read or written wait until it has ended.
 */
final class Scheduler {
    private static final SqlError RESULT_LOST = new SqlError(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the transaction was committed, but its results were lost when the source's primary changed");
    private static final SqlError RECEIPTS_LOST = new SqlError(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the source's primary changed, and it is unknown whether the transaction was committed");

    private static final long MAX_WAITING_BYTES = Heap.BYTES / 32;
    private static final Duration ROOM_POLL = Duration.ofMillis(2);

    private final Env env;
    private final ExecutionContext context;
    private final Proposer proposer;
    private final KeptWorkspaces kept;
    private final Clearance clearance;
    private final Continuity continuity;
    private final Fences fences;
    private final RoomForRows roomForRows;
    private final Definitions definitions;
    private final Committer committer;
    private final Preparations preparations;
    private final PiecePace pace;
    private final Lane lane;
    private final Pipelines pipelines;
    private final Archiver archiver;
    private final ExpiryCommits expiry;
    private final EarlyReads earlyReads;
    private final TimeSlice slice;
    private List<Submission> parked = new ArrayList<>();

    /** Repeats and inquiries, until whatever an earlier copy did here has been committed. */
    private final Set<Submission> repeats = Collections.newSetFromMap(new IdentityHashMap<>());

    /** One object, so that a session waits with it once however many of its commits are parked. */
    private final Runnable retryParked = this::runParked;

    private long arrivals;
    private boolean awaitingDisks;
    private boolean awaitingTurn;

    Scheduler(
            Env env,
            Storage storage,
            Housekeeper housekeeper,
            Database database,
            Proposer proposer,
            Acknowledgements acknowledgements,
            Continuity continuity,
            TimeSlice slice) {
        RecentWrites recentWrites = new RecentWrites(database.point().head());
        recentWrites.landings().addAll(database.landings());
        IndexAdvisor advisor = new IndexAdvisor(
                index -> {
                    // Earlier changes were not recorded under the values of this column.
                    recentWrites.recordAllValues(proposer.head());
                    proposer.propose(index);
                },
                housekeeper::wake);
        long maxTransactionBytes = env.config().get(ClusterSetting.SOURCE_TRANSACTION_BYTES);
        this.kept = new KeptWorkspaces(env, this::releaseWaiters);
        this.fences = new Fences(env, database, this::isCommitting, this::runParked);
        this.definitions = new Definitions(database, proposer, fences::follow);
        this.context = new ExecutionContext(
                database,
                definitions::latest,
                definitions::lastNumber,
                recentWrites,
                advisor,
                new ReturnedRows(maxTransactionBytes),
                new ArrayList<>(),
                this::offload,
                maxTransactionBytes);
        this.roomForRows = new RoomForRows(env, context.returned(), this::releaseWaiters);
        this.env = env;
        this.proposer = proposer;
        this.slice = slice;
        this.continuity = continuity;
        this.clearance = new Clearance(database, proposer, this::runParked);
        this.committer = new Committer(
                env, context, proposer, acknowledgements, kept, clearance, definitions, this::bytesBeside);
        this.pace = new PiecePace(env);
        this.preparations = new Preparations(env);
        PrimaryParts parts =
                new PrimaryParts(context, proposer, committer, kept, preparations, pace, roomForRows, slice);
        this.lane = new Lane(env, storage, parts, this::parkBeforeLane, this::retry);
        this.expiry = new ExpiryCommits(env, housekeeper, parts, lane, continuity::takesRequests);
        this.pipelines = new Pipelines(context, proposer, committer, fences, preparations, lane::allowsAtOnce);
        this.archiver = new Archiver(env, database, proposer, definitions, lane::isCommitting);
        this.earlyReads = new EarlyReads(env, database, this::run);
    }

    /** Finishes the drops that an earlier primary began. */
    void purgeDropped() {
        for (Table table : context.database().tables()) {
            if (table.isRetired() && table.rowCount() > 0) {
                purge(table);
            }
        }
    }

    /**
     * Finishes a drop that its gateway may have left undone, and calls back once that is committed. An entry is logged
     * even if the table looks freed, since that may be this primary's uncommitted doing.
     */
    void free(long tableId, Runnable done) {
        Table table = context.database().table(tableId);
        retire(table);
        // A table that was emptied through the log keeps its past, which a backup may be reading.
        if (table.rowCount() > 0) {
            table.purge();
        }
        proposer.proposeLast(table.isPurged() ? new LogEntry.Purge(tableId) : new LogEntry.Retire(tableId), done);
    }

    /** Takes a table's definition from the catalog, which lifts any fence of an earlier generation. */
    void learn(TableDef table) {
        // Staged rows need a position. The controller is asked until the fence is gone.
        if (!definitions.decides(table) || (continuity.takesRequests() && !lane.isSealing())) {
            committer.learn(table);
        } else if (lane.isSealing()) {
            env.schedule(ROOM_POLL, () -> learn(table));
        }
    }

    void expire(ExpiryOrder order) {
        expiry.take(order);
    }

    /** See {@link Fences#watch}. */
    Runnable watchFences(Consumer<TableDef> watcher) {
        return fences.watch(watcher);
    }

    long nextArrival() {
        return ++arrivals;
    }

    PiecePace pace() {
        return pace;
    }

    Preparations preparations() {
        return preparations;
    }

    void submit(Submission submission) {
        Stamp stamp = submission.run().stamp();
        if (stamp.attempt() == Stamp.Attempt.INQUIRY) {
            forget(submission.transaction()::equals);
        }
        if (stamp.mayHaveReceipt()) {
            repeats.add(submission);
            proposer.whenAcknowledged(() -> {
                if (repeats.remove(submission)) {
                    earlyReads.prepare(submission);
                }
            });
        } else {
            earlyReads.prepare(submission);
        }
    }

    /** Whether requests queue for their rows to be read. */
    boolean awaitsFiles() {
        return earlyReads.isFull();
    }

    void giveWay(Submission.Owner transaction) {
        kept.giveWay(transaction);
    }

    long nanoTime() {
        return env.nanoTime();
    }

    ReturnedRows returnedRows() {
        return context.returned();
    }

    void dropReceipts(long writer, WriterProtocol.Answered answered) {
        proposer.propose(new LogEntry.Answered(writer, answered.below(), answered.open()));
    }

    void decide(WriterProtocol.Decide question, Consumer<Fate> answer) {
        if (continuity.takesRequests()) {
            clearance.decide(question.transaction(), question.bars(), answer);
        } else {
            continuity.await(() -> decide(question, answer));
        }
    }

    /** Drops whatever waits, runs or is kept for these transactions. A commit that has been proposed goes ahead. */
    void forget(Predicate<Submission.Owner> which) {
        Predicate<Submission> dropped = submission -> which.test(submission.transaction());
        parked.removeIf(dropped);
        repeats.removeIf(dropped);
        earlyReads.forget(dropped);
        kept.forget(which);
        lane.forget(which);
    }

    /** Calls back as soon as the requests that are waiting are few and small enough for another to be read. */
    void whenRoom(Runnable then) {
        if (!awaitsFiles()
                && lane.queuedBytes()
                                + parked.stream()
                                        .mapToLong(Submission::byteSize)
                                        .sum()
                        <= MAX_WAITING_BYTES) {
            then.run();
        } else {
            env.schedule(ROOM_POLL, () -> whenRoom(then));
        }
    }

    void noteTied(WriterProtocol.Tied tied) {
        clearance.noteTied(tied.transaction());
    }

    long quietSince(Table table) {
        return context.recentWrites().ofTable(table);
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        kept.forEachMap(visitor);
        lane.forEachMap(visitor);
    }

    void stop() {
        parked.clear();
        earlyReads.forget(_ -> true);
        lane.stop();
        preparations.stop();
        fences.stop();
        archiver.stop();
        expiry.stop();
        roomForRows.stop();
        kept.forget(_ -> true);
    }

    private void run(Submission submission) {
        if (submission.session().isClosed()) {
            return;
        }
        if (!continuity.takesRequests()) {
            parkInDoubt(submission);
        } else if (lane.isSealing() || clearance.isDeciding(submission)) {
            parked.add(submission);
        } else if (proposer.isBacklogged()) {
            parked.add(submission);
            awaitDisks();
        } else if (slice.isSpent()) {
            parked.add(submission);
            awaitTurn();
        } else if (!submission.run().stamp().mayHaveReceipt() || !answerFromReceipt(submission)) {
            followCatalog(submission);
            if (parkAtFence(submission)) {
                return;
            }
            submission.earlyReads().forEach(EarlyRead::offer);
            if (submission.run().firstStep() > 0 || submission.run().then() == WriterProtocol.Then.KEEP) {
                lane.add(submission);
            } else {
                runAtOnce(submission);
            }
        }
    }

    private void parkInDoubt(Submission submission) {
        SqlError refusal = continuity.refusal();
        if (refusal == null) {
            parked.add(submission);
            continuity.await(retryParked);
        } else {
            // The receipt of an earlier copy may be among what is lost.
            boolean isRepeat = submission.run().stamp().mayHaveReceipt();
            submission.fail(List.of(), isRepeat ? LeaderWriter.unknown(refusal) : refusal);
        }
    }

    private boolean parkBeforeLane(Submission submission) {
        if (parkAtFence(submission)) {
            return true;
        }
        boolean waits = submission.returnsRows() && roomForRows.mustWait();
        if (waits) {
            parked.add(submission);
        }
        return waits;
    }

    /** Parks or fails a request that must wait for a fence. Returns false if there is none in its way. */
    private boolean parkAtFence(Submission submission) {
        Fences.Fence fence = fences.isEmpty() ? null : fences.before(submission, kept.peek(submission.transaction()));
        if (fence == null) {
            return false;
        }
        SqlError refusal = fence.await();
        if (refusal == null) {
            parked.add(submission);
        } else {
            kept.forget(submission.transaction()::equals);
            proposer.whenAcknowledged(() -> submission.fail(List.of(), refusal));
        }
        return true;
    }

    private void runAtOnce(Submission submission) {
        Job job = new Job(new Workspace(context, false), submission.calls());
        Turn turn = new Turn(Turn.Kind.ONLY);
        boolean ended = job.advance(turn);
        SqlError error = job.error();
        // On its way into the lane, a request waits for the room that others hold.
        if (!ended || (error != null && error.state() == SqlState.OUT_OF_MEMORY)) {
            lane.add(submission);
        } else if (!committer.refuse(submission, job)) {
            if (!submission.commits()) {
                committer.answerOpen(submission, job, false, proposer.head());
            } else if (!job.workspace().isSmall() || preparations.isWanted(submission, job.workspace())) {
                lane.add(submission);
            } else {
                commitAtOnce(submission, job, turn);
            }
        }
    }

    private void commitAtOnce(Submission submission, Job job, Turn turn) {
        Permit verdict = committer.clear(submission, retryParked);
        if (verdict == Permit.PENDING) {
            parked.add(submission);
        } else if (verdict == Permit.GRANTED && !pipelines.commit(submission, job, turn)) {
            committer.commit(submission, job, lane);
        }
    }

    private boolean answerFromReceipt(Submission submission) {
        Receipts receipts = context.database().receipts();
        long writer = submission.session().writer();
        Receipts.Issued issued = receipts.find(writer, submission.run().id());
        if (issued == null && receipts.isComplete(writer)) {
            boolean takenBack = submission.run().stamp().attempt() == Stamp.Attempt.INQUIRY;
            if (takenBack) {
                submission.refuse();
            }
            return takenBack;
        }
        proposer.whenAcknowledged(() -> {
            if (issued != null && issued.receipt().effects() != null) {
                submission.succeed(issued.receipt(), issued.position());
            } else {
                submission.fail(List.of(), issued == null ? RECEIPTS_LOST : RESULT_LOST);
            }
        });
        return true;
    }

    /** The catalog has already dropped or altered the tables, so this needs no undoing if the transaction or the leadership fails. */
    private void followCatalog(Submission submission) {
        for (Job.Call call : submission.calls()) {
            TableDef announced = call.statement().announced();
            if (announced != null) {
                committer.learn(announced);
            } else if (call.statement().isDiscard()) {
                free(call.statement().tableId(), () -> {});
            } else if (call.statement().isDrop()) {
                retire(context.database().table(call.statement().tableId()));
                proposer.propose(new LogEntry.Retire(call.statement().tableId()));
                if (!proposer.hasDiskRoom()) {
                    purge(context.database().table(call.statement().tableId()));
                }
            }
        }
    }

    private void offload(Runnable work, Runnable done) {
        env.offloadBulk(
                () -> {
                    work.run();
                    return true;
                },
                _ -> {
                    done.run();
                    lane.wake();
                });
    }

    private void releaseWaiters() {
        lane.release();
    }

    private void retry(List<Submission> released) {
        parked.addAll(0, released);
        runParked();
    }

    private long bytesBeside(Workspace workspace) {
        return lane.bytesBeside(workspace);
    }

    private boolean isCommitting(long table) {
        return lane.isCommitting(table);
    }

    private void retire(Table table) {
        table.retire();
        fences.lift(table.id());
    }

    private void purge(Table table) {
        table.purge();
        proposer.propose(new LogEntry.Purge(table.id()));
    }

    private void awaitDisks() {
        if (!awaitingDisks) {
            awaitingDisks = true;
            proposer.whenAcknowledged(() -> {
                awaitingDisks = false;
                runParked();
            });
        }
    }

    private void awaitTurn() {
        if (!awaitingTurn) {
            awaitingTurn = true;
            slice.postpone(() -> {
                awaitingTurn = false;
                runParked();
            });
        }
    }

    private void runParked() {
        if (!parked.isEmpty()) {
            List<Submission> waiting = parked;
            parked = new ArrayList<>();
            int done = 0;
            while (done < waiting.size() && !slice.isSpent()) {
                run(waiting.get(done++));
            }
            // Parking each of them again would take more of every turn the more there are.
            if (done < waiting.size()) {
                parked.addAll(waiting.subList(done, waiting.size()));
                awaitTurn();
            }
        }
    }
}
