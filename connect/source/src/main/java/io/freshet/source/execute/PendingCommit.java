package io.freshet.source.execute;

import io.freshet.core.SqlError;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.LastNumber;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A big commit on its way to its seal, and the open transactions that the seal will spoil. Those go on meanwhile, and may commit before it.
 * What they have used already is checked against each change as that is logged, and what they use later against the commit's workspace. So
 * the seal itself has nothing left to compare.
 */
public final class PendingCommit {
    private final Workspace writer;
    private final List<LastNumber> numbers;

    /** Most of them end long before the seal. */
    private final Map<Workspace, SqlError> overtaken = new WeakHashMap<>();

    /** Those that have since looked for rows of its tables other than by key, which only checking its changes again could clear. */
    private final Set<Workspace> suspects = Collections.newSetFromMap(new WeakHashMap<>());

    /** It watches other workspaces until {@link #end}. */
    public PendingCommit(Workspace writer) {
        this.writer = writer;
        this.numbers = writer.lastNumbers();
        writer.context().pending().add(this);
    }

    public void end() {
        writer.context().pending().remove(this);
    }

    /** Whether its changes are yet to be {@linkplain #check checked} against another workspace. */
    public boolean concerns(Workspace other) {
        return !other.equals(writer) && other.usesAny(writer::writes) && !overtaken.containsKey(other);
    }

    /** Checks one of its changes against another workspace, and says whether that is touched. */
    public boolean check(Workspace other, long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        boolean isTouched = other.isTouchedBy(tableId, key, oldRow, newRow);
        if (isTouched) {
            overtaken.put(other, other.conflictWith(tableId, newRow));
        }
        return isTouched;
    }

    public boolean suspects(Workspace other) {
        return suspects.contains(other) && !overtaken.containsKey(other);
    }

    /** All its changes are about to be checked against a suspect again. */
    public void clear(Workspace suspect) {
        suspects.remove(suspect);
    }

    /** Why another transaction can't go on after the seal, once all changes have been checked. */
    public @Nullable SqlError conflictOf(Workspace other) {
        return suspects(other) ? Job.CONFLICT : knownConflictOf(other);
    }

    /** The same, as far as the changes have been checked, and without suspicions. */
    public @Nullable SqlError knownConflictOf(Workspace other) {
        for (LastNumber last : numbers) {
            if (other.usesNumbersOf(last.table())) {
                return Job.CONFLICT;
            }
        }
        return overtaken.get(other);
    }

    /** Another workspace reads or writes the row under a key, or, without one, rows that it doesn't know by their keys. */
    void onUse(Workspace other, long tableId, @Nullable Slice key) {
        TableWork written = writer.find(tableId);
        if (written == null || (written.loggedRows() == 0 && !written.overlay().hidesTable()) || other.equals(writer)) {
            return;
        }
        if (key == null) {
            suspects.add(other);
        } else if (written.overlay().covers(key)) {
            overtaken.computeIfAbsent(other, _ -> other.conflictWith(tableId, written.peek(key)));
        }
    }
}
