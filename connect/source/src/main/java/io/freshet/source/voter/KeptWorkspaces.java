package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.Workspace;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The workspaces of long transactions between their requests. Another's commit spoils one rather than wait for it, unless
 * its transaction {@linkplain io.freshet.source.Transaction#insist insists}.
 */
final class KeptWorkspaces {
    private static final SqlError PRIMARY_CHANGED = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access because the source's primary changed",
            "The transaction was rolled back. It might succeed if retried.");

    private final Env env;
    private final Runnable onYielded;
    private final Map<Submission.Owner, Workspace> valid = new LinkedHashMap<>();
    private final Map<Submission.Owner, SqlError> spoiled = new LinkedHashMap<>();

    /** The transactions that insist, each with the end of its patience. */
    private final Map<Submission.Owner, Timer> insisting = new LinkedHashMap<>();

    /** @param onYielded lets the commits that wait try again */
    KeptWorkspaces(Env env, Runnable onYielded) {
        this.env = env;
        this.onYielded = onYielded;
    }

    void keep(Submission submission, Workspace workspace) {
        Submission.Owner transaction = submission.transaction();
        valid.put(transaction, workspace);
        if (submission.insists()) {
            endInsisting(transaction);
            insistUntil(transaction, env.nanoTime() + submission.run().patienceNanos());
        }
    }

    private void insistUntil(Submission.Owner transaction, long endNanos) {
        long now = env.nanoTime();
        long left = Math.min(
                endNanos - now, transaction.session().heardNanos() + WriterProtocol.LONGEST_SILENCE.toNanos() - now);
        Runnable next = left > 0 ? () -> insistUntil(transaction, endNanos) : () -> giveWay(transaction);
        insisting.put(transaction, env.schedule(Duration.ofNanos(Math.max(0, left)), next));
    }

    /** Lets others' commits go ahead of the transaction, until its next request. */
    void giveWay(Submission.Owner transaction) {
        endInsisting(transaction);
        onYielded.run();
    }

    long byteSize() {
        return valid.values().stream().mapToLong(Workspace::byteSize).sum();
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        valid.values().forEach(workspace -> workspace.forEachMap(visitor));
    }

    @Nullable
    Workspace peek(Submission.Owner transaction) {
        return valid.get(transaction);
    }

    /** Hands back the workspace, if it is still valid. */
    @Nullable
    Workspace take(Submission.Owner transaction) {
        endInsisting(transaction);
        return valid.remove(transaction);
    }

    /** Says, once, why there was no workspace to take. */
    SqlError takeReason(Submission.Owner transaction) {
        return Objects.requireNonNullElse(spoiled.remove(transaction), PRIMARY_CHANGED);
    }

    void spoil(Submission.Owner transaction, SqlError reason) {
        spoiled.put(transaction, reason);
    }

    /**
     * Whether a commit must wait before it takes the lane, where it can't. Only its tables are known by then. So must one more
     * that insists, or the two would spoil each other.
     */
    boolean holdsUp(Submission submission) {
        Workspace own = valid.get(submission.transaction());
        return (submission.commitsWrites() || submission.startsInsisting())
                && anyInsists(
                        submission,
                        workspace ->
                                workspace.usesAny(table -> submission.uses(table) || (own != null && own.uses(table))));
    }

    /** Spoils the workspaces that this change touches. */
    void onChange(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (!valid.isEmpty()) {
            valid.entrySet().removeIf(kept -> {
                boolean touched = kept.getValue().isTouchedBy(tableId, key, oldRow, newRow);
                if (touched) {
                    spoil(kept.getKey(), kept.getValue().conflictWith(tableId, newRow));
                }
                return touched;
            });
        }
    }

    /** Spoils the workspaces that have counted on from a table's last serial number. */
    void onNumbersUsed(long tableId) {
        valid.entrySet().removeIf(kept -> {
            boolean touched = kept.getValue().usesNumbersOf(tableId);
            if (touched) {
                spoil(kept.getKey(), Job.CONFLICT);
            }
            return touched;
        });
    }

    void forget(Predicate<Submission.Owner> which) {
        valid.keySet().removeIf(which);
        spoiled.keySet().removeIf(which);
        for (Submission.Owner gone : insisting.keySet().stream().filter(which).toList()) {
            endInsisting(gone);
            env.execute(onYielded);
        }
    }

    /** Whether a request must wait for a transaction that insists, and whose workspace passes the test. Two that insist and have both begun don't wait for each other. */
    boolean anyInsists(Submission other, Predicate<Workspace> test) {
        if (insisting.isEmpty() || (other.insists() && !other.startsInsisting())) {
            return false;
        }
        for (Submission.Owner transaction : insisting.keySet()) {
            Workspace workspace = valid.get(transaction);
            if (workspace != null && !transaction.equals(other.transaction()) && test.test(workspace)) {
                return true;
            }
        }
        return false;
    }

    private void endInsisting(Submission.Owner transaction) {
        Timer patience = insisting.remove(transaction);
        if (patience != null) {
            patience.cancel();
        }
    }
}
