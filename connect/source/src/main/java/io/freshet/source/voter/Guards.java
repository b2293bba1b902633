package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.source.execute.Workspace;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides between a commit and the open transactions that it touches. It waits for an earlier job of the {@link Lane}, or an earlier
 * transaction that locks, and spoils any other. So the earliest never conflicts, however long it takes. Whoever waits guards nothing, so
 * there is no deadlock, and nobody waits for a transaction that it doesn't touch.
 */
final class Guards {
    /** @param isLong whether it has been in the lane, and so needn't be tried in one turn again */
    record Waiter(Submission submission, boolean isLong) {}

    private final List<LaneJob> jobs;
    private final KeptWorkspaces kept;
    private final BiConsumer<LaneJob, SqlError> spoil;

    /** By what they wait for, so that none runs again before that has ended. */
    private final Map<Workspace, List<Waiter>> waiters = new LinkedHashMap<>();

    /** @param jobs the lane's, as they change */
    Guards(List<LaneJob> jobs, KeptWorkspaces kept, BiConsumer<LaneJob, SqlError> spoil) {
        this.jobs = jobs;
        this.kept = kept;
        this.spoil = spoil;
    }

    /** What a commit must wait for, if it {@code touches} any such workspace. */
    @Nullable
    Workspace blockerOf(@Nullable Submission commit, long age, Predicate<Workspace> touches) {
        for (LaneJob job : jobs) {
            if (job.age < age && job.guards() && touches.test(job.workspace())) {
                return job.workspace();
            }
        }
        return kept.lockingBefore(commit, age, touches);
    }

    /** What a request must wait for before it starts: DDL on its tables or, if it takes turns, another that has locked them. */
    @Nullable
    Workspace blockerOfStart(Submission request) {
        boolean takesTurns = request.startsLocking();
        for (LaneJob job : jobs) {
            if ((job.fences || (takesTurns && job.submission.isLocking()))
                    && isAwaited(job)
                    && job.sharesTableWith(request, kept.peek(request.transaction()))) {
                return job.workspace();
            }
        }
        return takesTurns ? kept.lockingBefore(request, Long.MAX_VALUE, other -> other.usesAny(request::uses)) : null;
    }

    /** Spoils the other jobs for which a commit that goes ahead has a reason. */
    void spoilJobs(@Nullable Submission commit, long age, Function<Workspace, @Nullable SqlError> reasons) {
        for (int i = jobs.size() - 1; i >= 0; i--) {
            LaneJob job = jobs.get(i);
            boolean isSafe = job.spoiled || (job.age < age && job.guards());
            SqlError reason =
                    isSafe || (commit != null && job.submission.transaction().equals(commit.transaction()))
                            ? null
                            : reasons.apply(job.workspace());
            if (reason != null) {
                spoil.accept(job, reason);
            }
        }
    }

    /** The workspaces of all open transactions that pass a test. */
    List<Workspace> workspaces(Predicate<Workspace> test) {
        List<Workspace> found = new ArrayList<>(0);
        Consumer<Workspace> add = workspace -> {
            if (test.test(workspace)) {
                found.add(workspace);
            }
        };
        jobs.forEach(job -> add.accept(job.workspace()));
        kept.forEach(add);
        return found;
    }

    void await(Workspace blocker, Waiter waiter) {
        waiters.computeIfAbsent(blocker, _ -> new ArrayList<>()).add(waiter);
    }

    /** Ends the waits that are over, and returns the requests that are to run again. */
    List<Waiter> release() {
        for (LaneJob job : jobs) {
            if (job.blocker != null && !isAwaited(job.blocker)) {
                job.blocker = null;
            }
        }
        List<Waiter> released = new ArrayList<>(0);
        waiters.entrySet().removeIf(waiting -> {
            boolean isOver = !isAwaited(waiting.getKey());
            if (isOver) {
                released.addAll(waiting.getValue());
            }
            return isOver;
        });
        return released;
    }

    void forget(Predicate<Submission.Owner> which) {
        waiters.values().forEach(list -> list.removeIf(waiter -> which.test(waiter.submission.transaction())));
    }

    long waitingBytes() {
        return waiters.values().stream()
                .flatMap(List::stream)
                .mapToLong(waiter -> waiter.submission.byteSize())
                .sum();
    }

    private boolean isAwaited(Workspace workspace) {
        return kept.isLocking(workspace)
                || jobs.stream().anyMatch(job -> job.workspace().equals(workspace) && isAwaited(job));
    }

    private static boolean isAwaited(LaneJob job) {
        return job.fences || (job.blocker == null && !job.yields());
    }
}
