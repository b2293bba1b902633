package io.freshet.source.voter;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Slice;
import io.freshet.source.execute.Workspace;
import io.freshet.storage.SpillingMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The workspaces of long transactions between their requests. Another's commit never waits for one: it spoils it. */
final class KeptWorkspaces {
    private static final SqlError PRIMARY_CHANGED = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access because the source's primary changed",
            "The transaction was rolled back. It might succeed if retried.");

    private final Map<Submission.Owner, Workspace> valid = new LinkedHashMap<>();
    private final Map<Submission.Owner, SqlError> spoiled = new LinkedHashMap<>();

    void keep(Submission.Owner transaction, Workspace workspace) {
        valid.put(transaction, workspace);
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
            valid.entrySet().removeIf(kept -> {
                boolean touched = kept.getValue().isTouchedBy(tableId, key, oldRow, newRow);
                if (touched) {
                    spoil(kept.getKey(), kept.getValue().conflictWith(tableId, newRow));
                }
                return touched;
            });
        }
    }

    void forget(Predicate<Submission.Owner> which) {
        valid.keySet().removeIf(which);
        spoiled.keySet().removeIf(which);
    }
}
