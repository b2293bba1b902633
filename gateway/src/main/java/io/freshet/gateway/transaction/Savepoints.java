package io.freshet.gateway.transaction;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.List;

/** One transaction's savepoints. A name may be used again, and then means the latest. */
final class Savepoints {
    private static final int MAX_SAVEPOINTS = 10_000;

    private record Savepoint(String name, Runnable onEnd, Runnable undo) {}

    private final List<Savepoint> oldestFirst = new ArrayList<>(0);

    boolean isEmpty() {
        return oldestFirst.isEmpty();
    }

    /** Sets one. {@code onEnd} runs on a release and on a rollback, and {@code undo} only on a rollback. */
    void add(String name, Runnable onEnd, Runnable undo) {
        if (oldestFirst.size() == MAX_SAVEPOINTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction may have " + MAX_SAVEPOINTS + " savepoints: release those that it no longer needs");
        }
        oldestFirst.add(new Savepoint(name, onEnd, undo));
    }

    /** Forgets the savepoint and all later ones. */
    void release(String name) {
        int place = find(name);
        oldestFirst.get(place).onEnd.run();
        oldestFirst.subList(place, oldestFirst.size()).clear();
    }

    /** Forgets all later savepoints, and gives what undoes all that followed this one. */
    Runnable backTo(String name) {
        oldestFirst.subList(find(name) + 1, oldestFirst.size()).clear();
        oldestFirst.getLast().onEnd.run();
        return oldestFirst.getLast().undo;
    }

    private int find(String name) {
        for (int i = oldestFirst.size() - 1; i >= 0; i--) {
            if (oldestFirst.get(i).name.equals(name)) {
                return i;
            }
        }
        throw new SqlException(SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }
}
