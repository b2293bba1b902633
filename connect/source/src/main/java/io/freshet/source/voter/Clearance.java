package io.freshet.source.voter;

import io.freshet.consensus.client.Permit;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Fates;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The last word on whether a commit may take its place in the log: its writer must hold the lease, and nobody may
 * have been told that the transaction is aborted.
 */
final class Clearance {

    private final Database database;
    private final Proposer proposer;
    private final Runnable onDecided;

    /** How many entries about each transaction have been proposed and not applied. */
    private final Map<TransactionId, Integer> deciding = new HashMap<>();

    Clearance(Database database, Proposer proposer, Runnable onDecided) {
        this.database = database;
        this.proposer = proposer;
        this.onDecided = onDecided;
    }

    Permit check(Submission submission, Runnable retry) {
        if (submission.run().stamp().attempt() == Stamp.Attempt.HARMLESS) {
            return Permit.GRANTED;
        }
        TransactionId known = submission.run().known();
        if (known != null && (isDeciding(submission) || fates().isBarred(known))) {
            submission.fail(List.of(), Fates.BARRED);
            return Permit.REFUSED;
        }
        Permit permit = submission.session().link().admit(submission.run().stamp(), retry);
        if (permit == Permit.REFUSED) {
            submission.refuse();
        }
        return permit;
    }

    /** Whether an entry about the transaction is on its way, so that its receipt can't be looked for yet. */
    boolean isDeciding(Submission submission) {
        return submission.run().known() != null
                && deciding.containsKey(submission.run().known());
    }

    /** Answers with the transaction's fate here. With {@code bars}, that is to be barred unless it has been committed. */
    void decide(TransactionId transaction, boolean bars, Consumer<Fate> answer) {
        Runnable tell = () -> proposer.whenAcknowledged(() -> answer.accept(fateOf(transaction)));
        if (bars && fates().of(transaction) == Fate.UNDECIDED) {
            log(transaction, new LogEntry.Bar(transaction), tell);
        } else {
            tell.run();
        }
    }

    void noteTied(TransactionId transaction) {
        proposer.propose(new LogEntry.Tie(transaction));
    }

    private Fate fateOf(TransactionId transaction) {
        Fate fate = fates().of(transaction);
        return fate == Fate.ABORTED && fates().isTied(transaction) ? Fate.ABORTED_AT_ITS_SOURCE : fate;
    }

    /** Logs an entry that decides a transaction, behind every commit so far. */
    void log(TransactionId transaction, LogEntry entry, Runnable onCommitted) {
        deciding.merge(transaction, 1, Integer::sum);
        proposer.proposeLast(entry, () -> {
            deciding.computeIfPresent(transaction, (_, count) -> count == 1 ? null : count - 1);
            onCommitted.run();
            onDecided.run();
        });
    }

    private Fates fates() {
        return database.receipts().fates();
    }
}
