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
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The workspaces of long transactions between their requests. Another's commit spoils one rather than wait for it, unless
 * its transaction {@linkplain io.freshet.source.Transaction#lockFor locks}.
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

    private final Map<Submission.Owner, Lock> locking = new LinkedHashMap<>();

    /** @param age see {@link LaneJob#age} */
    private record Lock(long age, Timer endOfPatience) {}

    /** @param onYielded lets the commits that wait try again, later */
    KeptWorkspaces(Env env, Runnable onYielded) {
        this.env = env;
        this.onYielded = onYielded;
    }

    void keep(Submission submission, Workspace workspace, long age) {
        Submission.Owner transaction = submission.transaction();
        valid.put(transaction, workspace);
        if (submission.isLocking()) {
            unlock(transaction);
            lockUntil(transaction, age, env.nanoTime() + submission.run().patienceNanos());
        }
    }

    private void lockUntil(Submission.Owner transaction, long age, long endNanos) {
        long now = env.nanoTime();
        long left = Math.min(
                endNanos - now, transaction.session().heardNanos() + WriterProtocol.LONGEST_SILENCE.toNanos() - now);
        Runnable next = left > 0 ? () -> lockUntil(transaction, age, endNanos) : () -> giveWay(transaction);
        locking.put(transaction, new Lock(age, env.schedule(Duration.ofNanos(Math.max(0, left)), next)));
    }

    /** Lets others' commits go ahead of the transaction, until its next request. */
    void giveWay(Submission.Owner transaction) {
        unlock(transaction);
        onYielded.run();
    }

    void forEach(Consumer<Workspace> visitor) {
        valid.values().forEach(visitor);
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
        unlock(transaction);
        return valid.remove(transaction);
    }

    /** Says, once, why there was no workspace to take. */
    SqlError takeReason(Submission.Owner transaction) {
        return Objects.requireNonNullElse(spoiled.remove(transaction), PRIMARY_CHANGED);
    }

    void spoil(Submission.Owner transaction, SqlError reason) {
        spoiled.put(transaction, reason);
    }

    /** Spoils the workspaces that this change touches. */
    void onChange(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (!valid.isEmpty()) {
            spoil(kept -> kept.isTouchedBy(tableId, key, oldRow, newRow) ? kept.conflictWith(tableId, newRow) : null);
        }
    }

    /** Spoils the workspaces that have counted on from a table's last serial number. */
    void onNumbersUsed(long tableId) {
        spoil(kept -> kept.usesNumbersOf(tableId) ? Job.CONFLICT : null);
    }

    /** Spoils the workspaces for which there is a reason. */
    void spoil(Function<Workspace, @Nullable SqlError> reasons) {
        valid.entrySet().removeIf(kept -> {
            SqlError reason = reasons.apply(kept.getValue());
            if (reason != null) {
                spoil(kept.getKey(), reason);
                if (locking.containsKey(kept.getKey())) {
                    giveWay(kept.getKey());
                }
            }
            return reason != null;
        });
    }

    void forget(Predicate<Submission.Owner> which) {
        valid.keySet().removeIf(which);
        spoiled.keySet().removeIf(which);
        for (Submission.Owner gone : locking.keySet().stream().filter(which).toList()) {
            unlock(gone);
            onYielded.run();
        }
    }

    /** The age of a request that goes on in a kept workspace. */
    long ageOf(Submission next) {
        Lock since = locking.get(next.transaction());
        return since == null ? next.arrival() : since.age;
    }

    boolean isLocking(Workspace workspace) {
        return locking.keySet().stream().anyMatch(transaction -> workspace.equals(valid.get(transaction)));
    }

    /**
     * The workspace of an earlier transaction that locks, if any passes the test. Two that lock and have both begun don't wait for each
     * other.
     */
    @Nullable
    Workspace lockingBefore(@Nullable Submission other, long age, Predicate<Workspace> test) {
        if (locking.isEmpty() || (other != null && other.isLocking() && !other.startsLocking())) {
            return null;
        }
        for (Map.Entry<Submission.Owner, Lock> each : locking.entrySet()) {
            Workspace workspace = valid.get(each.getKey());
            if (workspace != null
                    && each.getValue().age < age
                    && (other == null || !each.getKey().equals(other.transaction()))
                    && test.test(workspace)) {
                return workspace;
            }
        }
        return null;
    }

    private void unlock(Submission.Owner transaction) {
        Lock ended = locking.remove(transaction);
        if (ended != null) {
            ended.endOfPatience.cancel();
        }
    }
}
