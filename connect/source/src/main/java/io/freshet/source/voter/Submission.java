package io.freshet.source.voter;

import io.freshet.consensus.write.Stamp;
import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.source.TransactionResult;
import io.freshet.source.execute.Job;
import io.freshet.source.execute.Statement;
import io.freshet.source.log.LastNumber;
import io.freshet.source.log.Receipt;
import io.freshet.source.wire.WriterProtocol;
import io.freshet.storage.EarlyRead;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;

/**
 * A writer's request, with its statements looked up.
 *
 * @param followers the statements of its pipeline's later transactions
 * @param arrival its place among this leadership's requests
 * @param earlyReads which {@link EarlyReads} adds
 */
record Submission(
        WriterSession session,
        WriterProtocol.Run run,
        List<Job.Call> calls,
        List<List<Job.Call>> followers,
        long arrival,
        List<EarlyRead> earlyReads) {
    private static final long BIG_BYTES = 64 << 10;
    private static final long MAX_RECEIPT_BYTES = 256 << 10;

    /** Names one transaction among those of all sessions. */
    record Owner(WriterSession session, long number) {}

    Owner transaction() {
        return new Owner(session, run.transaction());
    }

    /** One of its followers, as a request by itself. */
    Submission follower(int index) {
        return new Submission(session, run, followers.get(index), List.of(), arrival, List.of());
    }

    /** The size of the values and statements that came with it. */
    long byteSize() {
        long bytes = byteSize(calls);
        for (List<Job.Call> follower : followers) {
            bytes += byteSize(follower);
        }
        return bytes;
    }

    boolean isBig() {
        return byteSize() > BIG_BYTES;
    }

    private static long byteSize(List<Job.Call> calls) {
        long bytes = 0;
        for (Job.Call call : calls) {
            WriterProtocol.Step step = call.step();
            bytes += step.parameters().length
                    + (step.template() == null ? 0L : step.template().byteSize())
                    + (step.rows() == null ? 0L : step.rows().byteSize());
        }
        return bytes;
    }

    boolean commits() {
        return run.then() == WriterProtocol.Then.COMMIT;
    }

    /** Whether it commits a transaction that has asked for any write, whatever came of that. */
    boolean commitsWrites() {
        return run.stamp().attempt() != Stamp.Attempt.HARMLESS;
    }

    boolean isLocking() {
        return run.patienceNanos() > 0;
    }

    /** Whether it locks, and holds nothing yet that another could be waiting for. */
    boolean startsLocking() {
        return isLocking() && run.takesTurns() && run.firstStep() == 0;
    }

    boolean uses(long table) {
        return calls.stream().anyMatch(call -> call.statement().tableId() == table);
    }

    boolean usesAny(LongPredicate tables) {
        return calls.stream().anyMatch(call -> tables.test(call.statement().tableId()));
    }

    boolean fences() {
        return calls.stream().anyMatch(call -> call.statement().fencesFor() != null);
    }

    boolean fencesFor(long joint) {
        return calls.stream().anyMatch(call -> Objects.equals(call.statement().fencesFor(), joint));
    }

    /** Its statements about one table. */
    List<Statement> statementsOn(long table) {
        return calls.stream()
                .map(Job.Call::statement)
                .filter(statement -> statement.tableId() == table)
                .toList();
    }

    /** Whether it asks for rows that the client hasn't seen. */
    boolean reads() {
        return calls.stream()
                .anyMatch(call -> call.statement().isRead() && call.step().expected() == null);
    }

    /** Whether its answer may have rows. */
    boolean returnsRows() {
        return calls.stream()
                .anyMatch(call -> call.statement().returnsRows() && call.step().expected() == null);
    }

    Receipt receipt(List<TransactionResult.Effect> effects, List<LastNumber> numbers) {
        List<LastNumber> restarts = numbers.isEmpty()
                ? numbers
                : numbers.stream().filter(LastNumber::restarted).toList();
        boolean small = TransactionResult.rowBytes(effects) <= MAX_RECEIPT_BYTES;
        return new Receipt(
                session.writer(),
                run.id(),
                run.stamp().answeredBelow(),
                small ? effects : null,
                run.known(),
                restarts.isEmpty() ? null : restarts,
                null);
    }

    void succeed(List<TransactionResult.Effect> effects, long position) {
        session.send(new WriterProtocol.Done(run.id(), effects, position, false, null, null));
    }

    /** Answers with all that a receipt covers, the last of which has this position. */
    void succeed(Receipt receipt, long position) {
        List<TransactionResult.Effect> effects = Check.notNull(receipt.effects(), "a receipt's effects");
        session.send(new WriterProtocol.Done(run.id(), effects, position, false, null, receipt.positions()));
    }

    void answerOpen(List<TransactionResult.Effect> effects, boolean kept, long validAt) {
        session.send(new WriterProtocol.Done(run.id(), effects, TransactionResult.NO_POSITION, kept, validAt, null));
    }

    void refuse() {
        session.send(new WriterProtocol.NotCommitted(run.id()));
    }

    void fail(List<TransactionResult.Effect> effects, SqlError error) {
        session.send(new WriterProtocol.Failed(run.id(), effects, error));
    }
}
