package io.freshet.source.voter;

import io.freshet.consensus.client.Permit;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.plan.TableDef;
import io.freshet.plan.TableNotes;
import io.freshet.runtime.Env;
import io.freshet.source.TransactionResult;
import io.freshet.source.execute.ExecutionContext;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.NetChanges;
import io.freshet.source.execute.Workspace;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LastNumber;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.Receipt;
import io.freshet.source.state.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Ends jobs: commits those that are small enough for one entry, and answers each as soon as it may be answered. */
final class Committer {
    private final ExecutionContext context;
    private final Proposer proposer;
    private final Acknowledgements acknowledgements;
    private final KeptWorkspaces kept;
    private final Capacity capacity;
    private final Clearance clearance;
    private final Definitions definitions;
    private final RowBuilder changes = new RowBuilder();

    /** Whoever may have to be committed before a change can be. If it objects, it sees to it that the request is run again. */
    @FunctionalInterface
    interface Guard {
        /** Whether a commit may go ahead now, which would alter what the workspaces that it {@code touches} have read or written. */
        boolean allows(Submission submission, Predicate<Workspace> touches);

        default boolean allowsFence(Submission submission, TableDef table) {
            return true;
        }
    }

    Committer(
            Env env,
            ExecutionContext context,
            Proposer proposer,
            Acknowledgements acknowledgements,
            KeptWorkspaces kept,
            Clearance clearance,
            Definitions definitions,
            ToLongFunction<Workspace> bytesBeside) {
        this.definitions = definitions;
        this.clearance = clearance;
        this.context = context;
        this.proposer = proposer;
        this.acknowledgements = acknowledgements;
        this.kept = kept;
        this.capacity = new Capacity(env, context.database(), bytesBeside, proposer);
    }

    /** Answers a job that failed, or that has written what the source has no room for. Returns false otherwise. */
    boolean refuse(Submission submission, Job job) {
        SqlError refusal = refusalOf(submission, job);
        if (refusal != null) {
            // The refusal is the last statement's error, or the client would hear of it only with its next.
            boolean blamesLast = job.error() == null
                    && !submission.commits()
                    && !job.effects().isEmpty();
            List<TransactionResult.Effect> effects =
                    job.effects().subList(0, job.effects().size() - (blamesLast ? 1 : 0));
            whenAcknowledged(job, () -> submission.fail(effects, refusal));
        }
        return refusal != null;
    }

    /**
     * Answers a job whose transaction goes on. The counts of writes need no quorum, since the commit will run or check
     * them again, so they wait only if they could betray a transaction that is not yet acknowledged.
     */
    void answerOpen(Submission submission, Job job, boolean isKept, long validAt) {
        Runnable answer = () -> submission.answerOpen(job.effects(), isKept, validAt);
        if (!submission.reads() && job.workspace().observed() <= acknowledgements.acknowledged()) {
            answer.run();
        } else {
            whenAcknowledged(job, answer);
        }
    }

    /** Commits a small workspace and answers, unless the guard objects. Then it does nothing, and returns false. */
    boolean commit(Submission submission, Job job, Guard guard) {
        List<TableDef> fences = fencesOf(job.workspace());
        for (TableDef table : fences) {
            if (!guard.allowsFence(submission, table)) {
                return false;
            }
        }
        changes.clear();
        append(job.workspace().changes(), changes);
        List<LastNumber> numbers = job.workspace().lastNumbers();
        if (!guard.allows(submission, other -> touches(other, fences, numbers))) {
            return false;
        }
        defineTables(job.workspace());
        if (changes.length() == 0) {
            commitNothing(submission, job);
            return true;
        }
        place(submission, job, receipt -> {
            new Changes(changes.data(), 0, changes.length()).forEach(this::write);
            answerCommitted(submission, job, proposer.append(changes, receipt));
        });
        return true;
    }

    /**
     * Commits one transaction of a pipeline, and doesn't answer. It does nothing, and returns false, if the transaction would need an
     * answer or an entry of its own, or the guard objects.
     */
    boolean commitPiped(Submission submission, Job job, Guard guard, PipedCommits piped) {
        Workspace workspace = job.workspace();
        List<LastNumber> numbers = workspace.lastNumbers();
        if (!workspace.fences().isEmpty() || job.returnedBytes() > 0 || refusalOf(submission, job) != null) {
            return false;
        }
        changes.clear();
        append(workspace.changes(), changes);
        for (LastNumber last : numbers) {
            if (last.restarted() || changes.length() == 0) {
                return false;
            }
        }
        if (!guard.allows(submission, other -> touches(other, List.of(), numbers))) {
            return false;
        }
        defineTables(workspace);
        if (changes.length() == 0) {
            piped.add(job.effects(), TransactionResult.NO_POSITION);
        } else {
            useNumbers(numbers);
            new Changes(changes.data(), 0, changes.length()).forEach(this::write);
            piped.add(job.effects(), proposer.head() + 1);
            proposer.appendPiped(changes, piped);
        }
        return true;
    }

    /** Commits changes that no writer has asked for. Receipts go to an entry's first transactions, so this one ends its entry. */
    void commitOwn(byte[] own) {
        Changes.of(own).forEach(this::write);
        proposer.append(changes.clear().addEncoded(own, 0, own.length), null);
        proposer.flush();
    }

    /** Whether the {@link #changes}, or the rest of their commit, could alter anything that a workspace has read or written. */
    private boolean touches(Workspace other, List<TableDef> fences, List<LastNumber> numbers) {
        return other.isTouchedBy(new Changes(changes.data(), 0, changes.length()))
                || numbers.stream().anyMatch(last -> other.usesNumbersOf(last.table()))
                || fences.stream()
                        .filter(Committer::isJoint)
                        .anyMatch(fence -> other.isTouchedBy(
                                Changes.of(fence.notes().staged().bytes())));
    }

    /** Logs a commit's fences and serial numbers around the entry that {@code log} gives it, all in this turn. */
    void place(Submission submission, Job job, Consumer<Receipt> log) {
        List<LastNumber> numbers = job.workspace().lastNumbers();
        useNumbers(numbers);
        List<TableDef> fences = fencesOf(job.workspace());
        fences.forEach(definitions::fence);
        if (!fences.isEmpty()) {
            fenceFilledTables(
                    job.workspace(),
                    fences.stream()
                            .filter(Committer::isJoint)
                            .map(TableDef::notes)
                            .toList());
        }
        log.accept(submission.receipt(job.effects(), numbers));
        for (LastNumber last : numbers) {
            if (last.restarted()) {
                definitions.restartNumbers(last.table(), last.number());
            }
        }
    }

    private void useNumbers(List<LastNumber> numbers) {
        for (LastNumber last : numbers) {
            kept.onNumbersUsed(last.table());
            if (!last.restarted()) {
                definitions.useNumbers(last.table(), last.number());
            }
        }
    }

    /** New tables' rows that are not staged are listed with those that are. So nothing else may change them until those have landed. */
    private void fenceFilledTables(Workspace workspace, List<TableNotes> holding) {
        if (unlanded(holding).length() == 0) {
            return;
        }
        TableNotes notes = TableNotes.NONE
                .withJoint(holding.getFirst().joint(), Datum.of(new byte[0]))
                .withFilledAt(proposer.head() + 1);
        workspace.forEachWrittenTable(table -> {
            if (table.isTentative() && workspace.fenceOf(table.id()) == null) {
                definitions.fence(table.with(notes));
            }
        });
    }

    /** The workspace's fences, each with the changes that it is to hold. */
    private static List<TableDef> fencesOf(Workspace workspace) {
        List<TableDef> fences = workspace.fences();
        fences.replaceAll(fence -> {
            if (!isJoint(fence)) {
                return fence;
            }
            RowBuilder staged = new RowBuilder();
            append(workspace.changesOf(fence.id()), staged);
            return fence.with(fence.notes().withJoint(fence.notes().joint(), Datum.of(staged.toBytes())));
        });
        return fences;
    }

    private static void append(NetChanges net, RowBuilder to) {
        while (net.hasMore()) {
            net.nextPage((table, key, oldRow, newRow) -> Changes.append(to, table, key, oldRow, newRow));
        }
    }

    private static boolean isJoint(TableDef fence) {
        return fence.notes().joint() != 0;
    }

    /** Takes a table's definition from the catalog. If that has committed a joint transaction, its rows of every table land first, as one. */
    void learn(TableDef table) {
        long joint = definitions.commits(table);
        if (joint != 0) {
            land(
                    context.database().tables().stream()
                            .filter(each -> !each.isRetired())
                            .map(each -> definitions.notes(each.id()))
                            .filter(notes -> notes.joint() == joint)
                            .toList(),
                    filledAt(joint));
        }
        definitions.learn(table);
    }

    /** Where a joint transaction has logged rows of its new tables, if it has. */
    private @Nullable Long filledAt(long joint) {
        for (Table each : context.database().tables()) {
            TableNotes notes = definitions.notes(each.id());
            if (notes.joint() == joint && notes.filledAt() != null && definitions.latest(each.id()) == null) {
                return notes.filledAt();
            }
        }
        return null;
    }

    private void land(List<TableNotes> holding, @Nullable Long completed) {
        RowBuilder landing = unlanded(holding);
        if (landing.length() == 0) {
            return;
        }
        Changes.of(landing.toBytes()).forEach(this::write);
        // New tables whose changes cancel each other have taken no position.
        boolean isAll = completed == null || completed > proposer.head();
        long joint = holding.getFirst().joint();
        proposer.appendStaged(landing, joint, isAll ? null : completed);
        context.recentWrites().landings().add(joint, proposer.head());
        proposer.whenAcknowledged(() -> {});
    }

    /** Nothing else can have changed staged rows, so they have either all landed, with the news of another table, or none has. */
    private RowBuilder unlanded(List<TableNotes> holding) {
        Map<Map.Entry<Long, Slice>, Optional<Slice>> outcome = new LinkedHashMap<>();
        for (TableNotes notes : holding) {
            Changes.of(notes.staged().bytes())
                    .forEach((table, key, _, row) -> outcome.put(Map.entry(table, key), Optional.ofNullable(row)));
        }
        RowBuilder landing = new RowBuilder();
        outcome.forEach((place, row) -> {
            Slice present = context.database().table(place.getKey()).get(place.getValue());
            if (!Objects.equals(present, row.orElse(null))) {
                Changes.append(landing, place.getKey(), place.getValue(), present, row.orElse(null));
            }
        });
        return landing;
    }

    /** Asks whether a commit may take its place now. It is the caller's last step before it gives it one. */
    Permit clear(Submission submission, Runnable retry) {
        return clearance.check(submission, retry);
    }

    /** Ends a transaction that changed no rows. It needs an entry only for a fence, serial numbers, or a fate that may be asked for. */
    void commitNothing(Submission submission, Job job) {
        TransactionId known = submission.run().known();
        Runnable answer = () -> answerCommitted(submission, job, TransactionResult.NO_POSITION);
        if (known != null) {
            place(submission, job, receipt -> clearance.log(known, new LogEntry.EmptyCommit(receipt), answer));
        } else if (job.workspace().fences().isEmpty()
                && job.workspace().lastNumbers().isEmpty()) {
            answer.run();
        } else {
            place(submission, job, receipt -> proposer.proposeLast(new LogEntry.EmptyCommit(receipt), answer));
        }
    }

    private void answerCommitted(Submission submission, Job job, long position) {
        List<TransactionResult.Effect> effects = job.effects();
        whenAcknowledged(job, () -> submission.succeed(effects, position));
    }

    private void whenAcknowledged(Job job, Runnable answer) {
        long bytes = job.returnedBytes();
        context.returned().hold(bytes);
        proposer.whenAcknowledged(() -> {
            context.returned().release(bytes);
            answer.run();
        });
    }

    /** See {@link Capacity#hasRoomForExpiry}. */
    boolean hasRoomForExpiry() {
        return capacity.hasRoomForExpiry();
    }

    /** See {@link Capacity#diskRefusalOf}. */
    @Nullable
    SqlError diskRefusalOf(Workspace workspace) {
        return capacity.diskRefusalOf(workspace);
    }

    /** Logs the definitions of the tables that the workspace is the first to write. */
    void defineTables(Workspace workspace) {
        workspace.forEachLastingDefinition(this::learn);
    }

    private @Nullable SqlError refusalOf(Submission submission, Job job) {
        SqlError error = job.error() == null ? capacity.refusalOf(job.workspace()) : job.error();
        // A source that is only read gets no commit, so a read's answer must validate the earlier ones too.
        boolean validates = submission.commitsWrites() || submission.reads();
        error = error == null ? job.workspace().refusalAfterDdl(validates) : error;
        return error == null ? refusalOfFences(job.workspace()) : error;
    }

    private static @Nullable SqlError refusalOfFences(Workspace workspace) {
        if (workspace.holdsRestart()) {
            return SqlException.unsupported(
                            "RESTART IDENTITY of an older table in a transaction that changes the catalog")
                    .error();
        }
        return !workspace.holdsTooMuch()
                ? null
                : new SqlError(
                        SqlState.PROGRAM_LIMIT_EXCEEDED,
                        "a transaction that changes the catalog can write only a few rows to older tables",
                        "Write them in a transaction of their own.");
    }

    private void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        Table table = context.database().table(tableId);
        table.write(key, oldRow, newRow);
        context.recentWrites().record(table, key, oldRow, newRow, proposer.head() + 1);
        kept.onChange(tableId, key, oldRow, newRow);
    }
}
