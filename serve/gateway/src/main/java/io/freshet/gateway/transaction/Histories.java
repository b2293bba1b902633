package io.freshet.gateway.transaction;

import io.freshet.gateway.limit.RevocableClaim;
import io.freshet.runtime.Env;
import io.freshet.source.Transaction;
import java.util.Collection;

/** The memory of the statements that one transaction keeps, to run them again. They go to disk when the gateway needs the room. */
final class Histories {
    private final Collection<Transaction> parts;
    private final RevocableClaim memory;

    /** @param parts a live view of the transaction's part at each source */
    Histories(Env env, Collection<Transaction> parts) {
        this.parts = parts;
        this.memory = new RevocableClaim(() -> env.execute(this::forget));
    }

    /** Call it whenever the histories may have changed. */
    void count() {
        if (!tryKeep()) {
            forget();
        }
    }

    boolean canRollBack() {
        return parts.stream().allMatch(Transaction::canRollBack);
    }

    void close() {
        memory.close();
    }

    private void forget() {
        parts.forEach(Transaction::forgetHistory);
        var _ = tryKeep();
    }

    private boolean tryKeep() {
        return memory.tryKeep(
                parts.stream().mapToLong(Transaction::historyBytes).sum(),
                parts.stream().allMatch(Transaction::canForgetNow));
    }
}
