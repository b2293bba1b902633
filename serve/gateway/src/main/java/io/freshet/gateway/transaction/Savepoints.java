package io.freshet.gateway.transaction;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.limit.Claim;
import java.util.ArrayList;
import java.util.List;

/** One transaction's savepoints. A name may be used again, and then means the latest. */
final class Savepoints {
    private static final int MAX_SAVEPOINTS = 10_000;

    private static final int BYTES_PER_SAVEPOINT = 512;

    /** @param bytes what it and those before it keep alive */
    private record Savepoint(String name, long bytes, Runnable onEnd, Runnable onError, Runnable undo) {}

    private final List<Savepoint> oldestFirst = new ArrayList<>(0);
    private final Claim memory = new Claim();

    /** Of the settings' weight that released savepoints had, what the next one may share with them. */
    private long inherited;

    boolean isEmpty() {
        return oldestFirst.isEmpty();
    }

    /**
     * Sets one. {@code onEnd} runs on a release and on a rollback, and {@code undo} only on a rollback.
     * {@code onError} runs when a statement fails while this is the latest.
     *
     * @param newBytes what it keeps alive that the last one to be set did not
     * @param allBytes the most that it can keep alive
     */
    void add(String name, long newBytes, long allBytes, Runnable onEnd, Runnable onError, Runnable undo) {
        if (oldestFirst.size() == MAX_SAVEPOINTS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a transaction may have " + MAX_SAVEPOINTS + " savepoints: release those that it no longer needs");
        }
        long own = Math.min(inherited + newBytes, allBytes);
        long bytes = heldBytes() + BYTES_PER_SAVEPOINT + 2L * name.length() + own;
        inherited = own;
        memory.resize(bytes);
        inherited = 0;
        oldestFirst.add(new Savepoint(name, bytes, onEnd, onError, undo));
    }

    /** Forgets the savepoint and all later ones. */
    void release(String name) {
        int place = find(name);
        oldestFirst.get(place).onEnd.run();
        forgetFrom(place);
    }

    void releaseAll() {
        if (!isEmpty()) {
            oldestFirst.getFirst().onEnd.run();
            forgetFrom(0);
        }
    }

    /** Forgets all later savepoints, and gives what undoes all that followed this one. */
    Runnable backTo(String name) {
        forgetFrom(find(name) + 1);
        oldestFirst.getLast().onEnd.run();
        return oldestFirst.getLast().undo;
    }

    /** Tells the latest that a statement has failed. There must be one. */
    void noteError() {
        oldestFirst.getLast().onError.run();
    }

    void close() {
        memory.close();
    }

    private void forgetFrom(int place) {
        long before = heldBytes();
        oldestFirst.subList(place, oldestFirst.size()).clear();
        inherited += before - heldBytes();
        memory.resize(heldBytes());
    }

    private long heldBytes() {
        return oldestFirst.isEmpty() ? 0 : oldestFirst.getLast().bytes;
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
