package io.freshet.gateway.transaction;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayList;
import java.util.List;

/** One transaction's savepoints. A name may be used again, and then means the latest. */
final class Savepoints {
    private static final int MAX_SAVEPOINTS = 10_000;

    private record Savepoint(String name, Runnable undo) {}

    private final List<Savepoint> oldestFirst = new ArrayList<>(0);

    boolean isEmpty() {
        return oldestFirst.isEmpty();
    }

    void add(String name, Runnable undo) {
        if (oldestFirst.size() == MAX_SAVEPOINTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction may have " + MAX_SAVEPOINTS + " savepoints: release those that it no longer needs");
        }
        oldestFirst.add(new Savepoint(name, undo));
    }

    /** Forgets the savepoint and all later ones. */
    void release(String name) {
        oldestFirst.subList(find(name), oldestFirst.size()).clear();
    }

    /** Undoes all that followed the savepoint, which stays. */
    void rollBackTo(String name) {
        oldestFirst.subList(find(name) + 1, oldestFirst.size()).clear();
        oldestFirst.getLast().undo.run();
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
