package io.freshet.source.wire;

import io.freshet.consensus.client.LeaderWriter;
import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.Stamp;
import io.freshet.consensus.write.TransactionId;
import io.freshet.core.Hashing;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import io.freshet.core.row.RowBatch;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import io.freshet.runtime.net.Protocol;
import io.freshet.source.Operation;
import io.freshet.source.Prepare;
import io.freshet.source.TransactionResult;
import io.freshet.source.Weights;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Between a writer and the primary. A session lasts for one leadership at most. */
public final class WriterProtocol {
    public static final Protocol<Request, Reply> PROTOCOL = Protocol.of("source-writer", 5, Request.class, Reply.class);

    /** How many compiled statements the primary keeps for a session. */
    public static final int SLOTS = 1024;

    /** The slot of a statement that is not worth keeping. */
    public static final int NO_SLOT = -1;

    /** Nobody waits for a transaction whose writer has been silent for this long, as a paused one is. */
    public static final Duration LONGEST_SILENCE = Duration.ofMillis(500);

    private static final String RETURNS_TOO_MUCH = "the statement returns more than the limit of ";

    private WriterProtocol() {}

    /** What a writer sends. */
    public sealed interface Request {}

    /**
     * Runs steps of a transaction. From step 0 they run afresh. Otherwise they go on in the workspace that the primary
     * has kept, or the answer is {@link Lost}.
     *
     * @param known the id that the client knows the transaction by, if this commits it and the client has asked for one
     * @param patienceNanos how long other commits wait for the workspace that is kept, or 0 if they spoil it
     * @param takesTurns whether it waits for others that lock before it starts to
     * @param followers whole transactions to commit after this one, in order, for as long as each can be at once
     */
    @Tag(1)
    public record Run(
            Stamp stamp,
            long transaction,
            long firstStep,
            List<Step> steps,
            Then then,
            @Nullable TransactionId known,
            long patienceNanos,
            boolean takesTurns,
            @Nullable Prepare prepare,
            @Nullable List<Follower> followers)
            implements Request {
        public long id() {
            return stamp.id();
        }
    }

    /** A later transaction of a {@link Run}'s pipeline. */
    public record Follower(List<Step> steps) {}

    /** Asks for the {@link Decided} fate of a transaction, which with {@code bars} can't commit here afterwards. */
    @Tag(2)
    public record Decide(long id, TransactionId transaction, boolean bars) implements Request {}

    /** Stops the transaction if that is still possible, and frees what is kept for it. */
    @Tag(3)
    public record Forget(long transaction) implements Request {}

    /** The writer will never again ask about a request with a lower id than {@code below}, except the {@code open} ones. */
    @Tag(4)
    public record Answered(long below, long[] open) implements Request {}

    /** Shows that the writer of a transaction that locks is still running, or that the transaction locks no more. */
    @Tag(5)
    public record Locking(long transaction, boolean still) implements Request {}

    /** The transaction has written here, and can commit at no other source. */
    @Tag(6)
    public record Tied(TransactionId transaction) implements Request {}

    /** What becomes of the workspace after a {@link Run}'s steps. */
    public enum Then {
        @Tag(1)
        COMMIT,
        @Tag(2)
        KEEP,
        /** The writer will send the steps again, which for a short transaction is cheaper than watching its reads. */
        @Tag(3)
        DISCARD
    }

    /**
     * One operation.
     *
     * @param slot where the session keeps the statement. One that is put in slot 0 empties the others.
     * @param template the statement, unless the slot already has it, or there is no slot and it is the previous step's
     * @param rows what a load inserts
     * @param expected for a step that has been answered before, the {@link #digest} that it must have again
     */
    public record Step(
            int slot,
            @Nullable Template template,
            byte[] parameters,
            long nowMicros,
            @Nullable RowBatch rows,
            @Nullable Long expected,
            @Nullable Undo undo) {}

    /**
     * A step's place in stretches of steps that the writer has rolled back. Such a stretch runs only to check its answers.
     *
     * @param opens how many stretches start with the step
     * @param fails whether the step must fail, with the error whose {@link #digest} is expected
     * @param closes how many stretches end with it, innermost first
     */
    public record Undo(int opens, boolean fails, int closes) {
        public static final Undo NONE = new Undo(0, false, 0);
    }

    /** An operation without its arguments. */
    public sealed interface Template {
        TableDef table();

        default long byteSize() {
            return switch (this) {
                case WriteTemplate write -> Weights.of(write.write());
                case ScanTemplate scan -> Weights.of(scan.scan());
                default -> Weights.of(table());
            };
        }
    }

    @Tag(1)
    public record WriteTemplate(Write write) implements Template {
        @Override
        public TableDef table() {
            return write.table();
        }
    }

    @Tag(2)
    public record ScanTemplate(Operation.Scan scan, boolean digested) implements Template {
        @Override
        public TableDef table() {
            return scan.table();
        }
    }

    @Tag(3)
    public record LoadTemplate(TableDef table, boolean restored) implements Template {}

    @Tag(4)
    public record DropTemplate(TableDef table) implements Template {}

    @Tag(5)
    public record AlterTemplate(TableDef table, @Nullable Long joint) implements Template {}

    @Tag(6)
    public record FenceTemplate(
            TableDef table,
            @Nullable SqlError unlessEmpty,
            @Nullable Long joint) implements Template {}

    @Tag(7)
    public record UnchangedTemplate(TableDef table, long since) implements Template {}

    /** What the primary sends about a {@link Run}: any number of {@link Rows}, and then one of the others. */
    public sealed interface Reply extends LeaderWriter.Reply {}

    /** Rows of an effect that was too big for one message. The effect itself then has none. */
    @Tag(1)
    public record Rows(long id, int effect, RowBatch rows) implements Reply {
        @Override
        public Kind kind() {
            return Kind.PART;
        }
    }

    /**
     * Every step ran.
     *
     * @param effects those of the steps that had no expectation
     * @param kept whether the primary keeps the workspace
     * @param validAt for an open transaction, a position at which all its answers so far held
     * @param positions if given, those of the transactions of a pipeline that were committed. The effects are theirs in turn.
     */
    @Tag(2)
    public record Done(
            long id,
            List<TransactionResult.Effect> effects,
            long position,
            boolean kept,
            @Nullable Long validAt,
            long @Nullable [] positions)
            implements Reply {}

    /** The transaction has ended. The effects are those before the step that failed. */
    @Tag(3)
    public record Failed(long id, List<TransactionResult.Effect> effects, SqlError error) implements Reply {}

    /** Nothing ran, because the workspace is gone. The error is for a writer that can't send the steps again. */
    @Tag(4)
    public record Lost(long id, SqlError error) implements Reply {
        @Override
        public Kind kind() {
            return Kind.TRY_AGAIN;
        }
    }

    /** The commit was taken back in time, or came without its writer's lease. */
    @Tag(5)
    public record NotCommitted(long id) implements Reply {
        @Override
        public Kind kind() {
            return Kind.NOT_COMMITTED;
        }
    }

    @Tag(6)
    public record Decided(long id, Fate fate) implements Reply {}

    /** The refusal of a request whose rows a primary can't hold at once. */
    public static SqlError returnsTooMuch(long maxBytes) {
        return new SqlError(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                RETURNS_TOO_MUCH + (maxBytes >> 20) + " MB (source.transaction_bytes)");
    }

    /** Whether a step's error tells of the rows, so that it comes again for as long as they stay. Others tell of the request, the nodes or DDL. */
    public static boolean isAnAnswer(SqlError error) {
        return error.mayComeFromARow() && !error.message().startsWith(RETURNS_TOO_MUCH);
    }

    /** A hash of an error's SQLSTATE, which is what a program acts on. */
    public static long digest(SqlError error) {
        return error.state().code().hashCode();
    }

    /** A hash of all that a client learns from an effect, whatever the order of its rows. */
    public static long digest(TransactionResult.Effect effect) {
        long sum = 0;
        for (RowBatch batch : effect.rows()) {
            sum += sumOfHashes(batch);
        }
        return digest(sum, effect.count());
    }

    /** The digest of an effect with this count, and with rows whose batches' {@link #sumOfHashes} add up to this. */
    public static long digest(long sumOfHashes, long count) {
        return Hashing.combine(sumOfHashes, count);
    }

    public static long sumOfHashes(RowBatch rows) {
        long sum = 0;
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            sum += Hashing.hash(row.data(), row.offset(), row.length());
        }
        return sum;
    }
}
